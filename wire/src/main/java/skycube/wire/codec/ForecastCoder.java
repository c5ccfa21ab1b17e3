package skycube.wire.codec;

import java.util.stream.IntStream;

/**
 * Codes values of one kind, each with one symbol, given its expected mean and variance. From those the {@link
 * ScaleChooser} picks a scale, whose shape is the context. A context begins with one of the {@link SymbolPriors}, and
 * learns how the values really fall. All tables of a chain share the contexts, so a small view has nothing to learn by
 * itself, and a hub has few tables to keep in its cache.
 */
final class ForecastCoder {
    /** Stands for zero in what is learned: floats that decay towards zero itself get very slow. */
    static final float NEXT_TO_NOTHING = 1e-12f;

    /** The symbol of a value beyond all steps, which is then spelled out. */
    static final int ESCAPE = SymbolFrequencies.SYMBOLS - 1;

    private static final int HINTS = 8;

    private static final char[][] PRIOR_TABLES = IntStream.range(0, ScaleChooser.SHAPES)
            .mapToObj(shape -> SymbolFrequencies.table(ScaleChooser.prior(shape)))
            .toArray(char[][]::new);

    private final FrequencyTables tables = new FrequencyTables(ScaleChooser.SHAPES * HINTS);

    /** About four times the binary logarithm of the size. It reads a float's bits, but not those in which machines' NaNs differ. */
    static int grade(float value) {
        return (Float.floatToRawIntBits(value) >> 21 & 0x3ff) - (127 << 2);
    }

    static float root(float value) {
        return (float) Math.sqrt(value);
    }

    /** Codes that part of the batch's {@link ValueBatch#rest}. */
    void code(RangeCoder coder, ValueBatch batch, int from, int to) {
        for (int place = from; place < to; place++) {
            int at = batch.rest[place];
            batch.values[at] = code(coder, batch.means[at], batch.variances[at], batch.hints[at], batch.values[at]);
        }
    }

    /**
     * Around a mean, the symbol is twice the step of the distance, and one more below the mean. From zero it is the step. The two cases
     * share their arithmetic, because the processor could not guess which comes next.
     */
    long code(RangeCoder coder, float mean, float variance, int hint, long wanted) {
        int scale = ScaleChooser.of(mean, variance);
        int shape = ScaleChooser.shape(scale);
        int shift = ScaleChooser.shift(scale);
        int sideBits = (ScaleChooser.FIRST_AROUND - 1 - shape) >>> 31;
        long centre = (long) (mean + 0.5f) & -sideBits;
        long below = (wanted - centre) >> 63 & -sideBits;
        long distance = (wanted - centre) ^ below;
        int symbol = symbol(
                coder, shape, hint & (sideBits - 1), ValueQuantizer.of(distance >>> shift) << sideBits | (int) -below);
        if (symbol == ESCAPE) {
            return spell(coder, wanted);
        }
        int step = symbol >> sideBits;
        return centre
                + ((ValueQuantizer.first(step) << shift | coder.bits(ValueQuantizer.bits(step) + shift, distance))
                        ^ -(symbol & sideBits));
    }

    private int symbol(RangeCoder coder, int shape, int hint, int wanted) {
        int symbol = coder.symbol(tables.get(shape * HINTS + hint, PRIOR_TABLES[shape]), Math.min(ESCAPE, wanted));
        tables.learn(shape * HINTS + hint, symbol, ScaleChooser.prior(shape));
        return symbol;
    }

    private static long spell(RangeCoder coder, long value) {
        int length = 1 + (int) coder.bits(6, 63 - Long.numberOfLeadingZeros(value | 1));
        return coder.bits(length, value);
    }
}
