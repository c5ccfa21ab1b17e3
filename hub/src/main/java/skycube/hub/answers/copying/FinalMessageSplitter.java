package skycube.hub.answers.copying;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;

/**
 * Cuts a part of a final answer into messages for the other hub, and joins them there. Most parts fit one. Those that an
 * earlier version stored have 2,048 rows however long these are, and can be larger than any message may be.
 */
final class FinalMessageSplitter {
    private static final int PIECE_BYTES = 1 << 20;

    private @Nullable FinalWanted joining;
    private ByteWriter joined = new ByteWriter();

    /** No bytes give one empty message, which denies the part. */
    static List<FinalPart> split(FinalWanted request, byte[] bytes) {
        int count = Math.max(1, Math.ceilDiv(bytes.length, PIECE_BYTES));
        return IntStream.range(0, count)
                .mapToObj(piece -> new FinalPart(
                        request.plan(),
                        request.window(),
                        request.part(),
                        piece * PIECE_BYTES,
                        piece == count - 1,
                        Arrays.copyOfRange(
                                bytes, piece * PIECE_BYTES, Math.min(bytes.length, (piece + 1) * PIECE_BYTES))))
                .toList();
    }

    /** Returns the whole part once its last piece has come. A part of which a piece was lost is dropped. */
    Optional<byte[]> join(FinalPart piece) {
        var part = new FinalWanted(piece.plan(), piece.window(), piece.part());
        if (piece.offset() == 0) {
            restartWith(part);
        }
        if (!part.equals(joining) || piece.offset() != joined.size()) {
            restartWith(null);
            return Optional.empty();
        }
        joined.raw(piece.bytes(), 0, piece.bytes().length);
        if (!piece.isLast()) {
            return Optional.empty();
        }
        byte[] whole = joined.toArray();
        restartWith(null);
        return Optional.of(whole);
    }

    private void restartWith(@Nullable FinalWanted part) {
        joining = part;
        joined = new ByteWriter();
    }
}
