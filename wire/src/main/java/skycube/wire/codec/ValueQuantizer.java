package skycube.wire.codec;

import java.util.stream.IntStream;

/**
 * Divides the whole numbers into <em>steps</em>: one for each of the first eight, and then four for each doubling. A value crosses as its
 * step, which is a symbol with learned odds, and as raw bits for its place within the step.
 */
final class ValueQuantizer {
    private static final int[] BITS = IntStream.rangeClosed(0, SymbolFrequencies.SYMBOLS)
            .map(step -> Math.max(0, step / 4 - 1))
            .toArray();

    private ValueQuantizer() {}

    /** The value counts as unsigned. */
    static int of(long value) {
        int bits = Math.max(0, 61 - Long.numberOfLeadingZeros(value));
        return 4 * bits + (int) (value >>> bits);
    }

    /** The step holds two to the power of this many values. */
    static int bits(int step) {
        return BITS[step];
    }

    static long first(int step) {
        return (long) (step - 4 * BITS[step]) << BITS[step];
    }
}
