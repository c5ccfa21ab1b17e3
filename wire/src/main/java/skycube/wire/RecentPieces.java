package skycube.wire;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import skycube.cube.CorruptException;

/**
 * The last small pieces of the catalog that have gone one way in a session. Both ends have them, so the next is compressed against them, and
 * costs little more than its signatures. It is immutable, so sessions that have sent the same can share it.
 */
final class RecentPieces {
    static final RecentPieces NONE = new RecentPieces(new byte[0]);

    /** A larger piece compresses well by itself. */
    static final int MAX_PIECE_BYTES = 4 << 10;

    /** Each piece has its signer's certificate, so this holds some twenty. */
    private static final int KEPT_BYTES = 16 << 10;

    private final byte[] bytes;

    private RecentPieces(byte[] bytes) {
        this.bytes = bytes;
    }

    boolean isSameAs(RecentPieces other) {
        return Arrays.equals(bytes, other.bytes);
    }

    RecentPieces with(byte[] piece) {
        int kept = Math.min(bytes.length, KEPT_BYTES - piece.length);
        byte[] next = Arrays.copyOfRange(bytes, bytes.length - kept, bytes.length + piece.length);
        System.arraycopy(piece, 0, next, kept, piece.length);
        return new RecentPieces(next);
    }

    /** Raw DEFLATE has no heading, where one of Zstandard's would add a tenth. */
    byte[] compress(byte[] piece) {
        try (var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            deflater.setDictionary(bytes);
            deflater.setInput(piece);
            deflater.finish();
            byte[] packed = new byte[2 * piece.length + 64];
            return Arrays.copyOf(packed, deflater.deflate(packed));
        }
    }

    /** @throws CorruptException unless those bytes hold one piece of at most {@link #MAX_PIECE_BYTES} */
    byte[] expand(byte[] packed) {
        try (var inflater = new Inflater(true)) {
            inflater.setDictionary(bytes);
            inflater.setInput(packed);
            byte[] piece = new byte[MAX_PIECE_BYTES + 1];
            int length = inflater.inflate(piece);
            if (!inflater.finished() || length > MAX_PIECE_BYTES) {
                throw new CorruptException("a piece of the catalog is cut short, or too long");
            }
            return Arrays.copyOf(piece, length);
        } catch (DataFormatException e) {
            throw new CorruptException("cannot expand a piece of the catalog", e);
        }
    }
}
