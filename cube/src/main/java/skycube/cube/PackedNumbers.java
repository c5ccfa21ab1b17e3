package skycube.cube;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A run of numbers whose count is known from elsewhere, each stored as its distance from the least.
 *
 * <pre>
 * least      signed varint
 * width      one byte: the bits of the largest distance, 0 to 56, or else 64
 * distances  (count * width + 7) / 8 bytes, lowest bit first
 * </pre>
 */
final class PackedNumbers {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** A number may begin at any bit of a byte, and must still fit in one word. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    private final long least;
    private final int width;
    private final long mask;
    private final byte[] bits;
    private final int from;

    private PackedNumbers(long least, int width, byte[] bits, int from) {
        this.least = least;
        this.width = width;
        this.mask = width == 64 ? -1 : (1L << width) - 1;
        this.bits = bits;
        this.from = from;
    }

    static void write(long[] values, int count, ByteWriter out) {
        long least = count == 0 ? 0 : values[0];
        long most = least;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
            most = Math.max(most, values[i]);
        }
        int needed = 64 - Long.numberOfLeadingZeros(most - least);
        int width = needed > MAX_UNALIGNED_WIDTH ? 64 : needed;
        out.signed(least).oneByte(width).raw(pack(values, count, least, width), 0, byteCount(count, width));
    }

    /** @param source what {@code in} reads, which is not copied unless it ends within a word of these numbers */
    static PackedNumbers read(int count, ByteReader in, byte[] source) {
        long least = in.signed();
        int width = in.oneByte();
        if (width > MAX_UNALIGNED_WIDTH && width != 64) {
            throw new CorruptException("expected a width of up to 56 bits or of 64, found " + width);
        }
        int length = byteCount(count, width);
        int from = in.skip(length);
        return in.remaining() >= Long.BYTES
                ? new PackedNumbers(least, width, source, from)
                : new PackedNumbers(least, width, Arrays.copyOfRange(source, from, from + length + Long.BYTES), 0);
    }

    long get(int index) {
        long bit = (long) index * width;
        return least + ((long) WORDS.get(bits, from + (int) (bit >>> 3)) >>> (bit & 7) & mask);
    }

    private static byte[] pack(long[] values, int count, long least, int width) {
        byte[] bits = new byte[byteCount(count, width) + Long.BYTES];
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0, at = 0; i < count; i++) {
            pending |= (values[i] - least) << pendingBits;
            WORDS.set(bits, at, pending);
            int full = (pendingBits + width) & ~7;
            at += full >>> 3;
            pending = full == 64 ? 0 : pending >>> full;
            pendingBits = (pendingBits + width) & 7;
        }
        return bits;
    }

    private static int byteCount(int count, int width) {
        return (int) (((long) count * width + 7) / 8);
    }
}
