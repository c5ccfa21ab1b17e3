package skycube.wire;

import java.util.ArrayDeque;
import java.util.Deque;

/** Encodes the pieces of a catalog. A hub sends the same ones to hundreds of sites in a row, so it remembers the last few. */
public final class CatalogPieceEncoder {
    private static final int REMEMBERED = 8;

    private record Encoded(Message piece, byte[] bytes) {}

    private final Deque<Encoded> latest = new ArrayDeque<>();

    byte[] encode(Message piece) {
        for (Encoded known : latest) {
            if (known.piece.equals(piece)) {
                return known.bytes;
            }
        }
        if (latest.size() == REMEMBERED) {
            latest.removeLast();
        }
        latest.addFirst(new Encoded(piece, MessageCodec.encode(piece)));
        return latest.getFirst().bytes;
    }
}
