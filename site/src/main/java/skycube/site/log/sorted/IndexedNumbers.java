package skycube.site.log.sorted;

import skycube.cube.ByteReader;

/**
 * Numbers of {@link NumberCodec} that are read one at a time, in any order. It notes how the decoding stands at every 32nd. That takes a
 * fraction of the time of decoding them all if most equal the one before, as a log's times do.
 */
public final class IndexedNumbers {
    private static final int STRIDE = 32;

    private final NumberCodec.Unpacked coded;
    /** By stride: where its low bits begin, and the number before its first. */
    private final int[] bits;

    private final long[] befores;

    public IndexedNumbers(int count, ByteReader in) {
        coded = NumberCodec.unpack(count, in);
        bits = new int[Math.ceilDiv(count, STRIDE)];
        befores = new long[bits.length];
        long value = coded.predictor().least();
        for (int stride = 0, bit = 0, index = coded.nextNonZero(0); stride < bits.length; stride++) {
            // A residual of 0 has no low bits, and changes nothing on which later numbers depend.
            for (; index < stride * STRIDE; index = coded.nextNonZero(index + 1)) {
                value = coded.predictor().next(value, coded.residual(index, bit));
                bit += coded.width(index);
            }
            bits[stride] = bit;
            befores[stride] = value;
        }
    }

    public long get(int index) {
        long value = befores[index / STRIDE];
        for (int at = index - index % STRIDE, bit = bits[index / STRIDE]; at <= index; at++) {
            value = coded.predictor().next(value, coded.residual(at, bit));
            bit += coded.width(at);
        }
        return value;
    }
}
