package skycube.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import skycube.cube.ByteWriter;
import skycube.wire.CatalogMessage.Definitions;
import skycube.wire.CatalogMessage.Differences;

/** Encodes the pieces of a catalog. A hub sends the same ones to hundreds of sites in a row, so it remembers the last few. */
public final class CatalogPieceEncoder {
    private static final int REMEMBERED = 8;

    /** @param after what the session has sent once it has sent this */
    record Encoded(Message piece, RecentPieces before, byte[] bytes, RecentPieces after) {}

    private final Deque<Encoded> latest = new ArrayDeque<>();

    /** @param mayDiffer whether the peer can read {@link Differences} */
    Encoded encode(Message piece, RecentPieces sent, boolean mayDiffer) {
        boolean isSmall = mayDiffer && piece instanceof Definitions some && isSmall(some);
        for (Encoded known : latest) {
            if (known.piece.equals(piece) && (!isSmall || known.before.isSameAs(sent))) {
                return isSmall ? known : new Encoded(piece, sent, known.bytes, sent);
            }
        }
        if (latest.size() == REMEMBERED) {
            latest.removeLast();
        }
        latest.addFirst(
                isSmall
                        ? asDifferences((Definitions) piece, sent)
                        : new Encoded(piece, sent, MessageCodec.encode(piece), sent));
        return latest.getFirst();
    }

    /** A fleet must be readable without a session. */
    private static boolean isSmall(Definitions piece) {
        return !piece.entries().isEmpty()
                && piece.entries().size() < 64
                && piece.entries().stream().noneMatch(signed -> signed.entry() instanceof Fleet)
                && SignedEntry.bytesOf(piece.entries()) <= RecentPieces.MAX_PIECE_BYTES / 2;
    }

    private static Encoded asDifferences(Definitions piece, RecentPieces sent) {
        byte[] plain = SignedEntry.write(piece.entries(), new ByteWriter())
                .flag(piece.isLast())
                .toArray();
        return new Encoded(piece, sent, MessageCodec.encode(new Differences(sent.compress(plain))), sent.with(plain));
    }
}
