package skycube.site.log.sorted;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.PooledZstd;

/**
 * Codes a run of numbers whose count is known from elsewhere. A {@link Predictor} turns each into a residual. The residual's length
 * and three highest bits make a symbol, which compresses well. Its lower bits are noise, and are stored as they are.
 *
 * <pre>
 * predictor  see {@link Predictor#write}
 * symbols    length, and one zstd frame with a byte for each number
 * low bits   length, and the bits, lowest first
 * </pre>
 */
public final class NumberCodec {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SYMBOL_BITS = 3;

    /** By symbol, how many low bits follow. */
    private static final int[] WIDTHS = IntStream.range(0, 256)
            .map(symbol -> Math.max(0, (symbol >>> (SYMBOL_BITS - 1)) - 1))
            .toArray();

    private static final long[] HIGH_BITS = IntStream.range(0, 256)
            .mapToLong(symbol -> (long) (symbol - (WIDTHS[symbol] << (SYMBOL_BITS - 1))) << WIDTHS[symbol])
            .toArray();

    /** Numbers whose symbols have been decompressed. The low bits have a spare word at their end. */
    record Unpacked(Predictor predictor, byte[] symbols, byte[] lowBits) {
        int width(int index) {
            return WIDTHS[symbols[index] & 0xff];
        }

        /** @param bit the sum of the widths before it */
        long residual(int index, int bit) {
            long low = (long) WORDS.get(lowBits, bit >>> 3) >>> (bit & 7);
            return HIGH_BITS[symbols[index] & 0xff] | (low & ~(-1L << width(index)));
        }

        /** The first index from that one on whose residual is not 0, or the count of numbers. */
        int nextNonZero(int from) {
            int at = from;
            for (; at + Long.BYTES <= symbols.length; at += Long.BYTES) {
                long word = (long) WORDS.get(symbols, at);
                if (word != 0) {
                    return at + Long.numberOfTrailingZeros(word) / Byte.SIZE;
                }
            }
            while (at < symbols.length && symbols[at] == 0) {
                at++;
            }
            return at;
        }
    }

    private NumberCodec() {}

    /** There must be at least one, and no two may differ by 2^56 or more. */
    public static void write(long[] values, int count, ByteWriter out) {
        var predictor = Predictor.bestFor(values, count);
        long[] residuals = predictor.residualsOf(values, count);
        byte[] symbols = new byte[count];
        byte[] lowBits = new byte[Long.BYTES * (count + 1)];
        long pending = 0;
        int pendingBits = 0;
        int at = 0;
        for (int i = 0; i < count; i++) {
            int width = Math.max(0, Long.SIZE - SYMBOL_BITS - Long.numberOfLeadingZeros(residuals[i]));
            symbols[i] = (byte) ((width << (SYMBOL_BITS - 1)) + (residuals[i] >>> width));
            pending |= (residuals[i] & ~(-1L << width)) << pendingBits;
            WORDS.set(lowBits, at, pending);
            pendingBits += width;
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        int length = at + (pendingBits + 7) / 8;
        predictor.write(out);
        out.bytes(PooledZstd.compress(symbols, 0, count)).varint(length).raw(lowBits, 0, length);
    }

    public static long[] read(int count, ByteReader in) {
        Unpacked coded = unpack(count, in);
        long[] values = residualsOf(coded);
        coded.predictor.restore(values);
        return values;
    }

    static Unpacked unpack(int count, ByteReader in) {
        var predictor = Predictor.read(in);
        byte[] frame = in.bytes();
        byte[] symbols = PooledZstd.decompress(frame, 0, frame.length, count);
        int length = in.count();
        byte[] lowBits = new byte[length + Long.BYTES];
        in.copyTo(lowBits, 0, length);
        return new Unpacked(predictor, symbols, lowBits);
    }

    private static long[] residualsOf(Unpacked coded) {
        long[] residuals = new long[coded.symbols.length];
        for (int i = 0, bit = 0; i < residuals.length; i++) {
            residuals[i] = coded.residual(i, bit);
            bit += coded.width(i);
        }
        return residuals;
    }
}
