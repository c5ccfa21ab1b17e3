package skycube.wire.codec;

import java.util.stream.IntStream;

/**
 * Codes the small counts of large lanes, which are most of a hub's cells. Such a count is its own symbol, with no steps and no raw bits,
 * and crosses in the frame's {@link SymbolStreamDecoder symbol stream}. Its context is its expected mean, to a quarter of a doubling, its
 * variance over that mean, and its hint. A count that is large, or is expected to be large or nearly certain, is left to the caller.
 */
final class SmallCountCoder {
    /** Counts that are expected to reach this are not small. */
    static final float MEAN_LIMIT = 32;

    private static final int LEAST_MEAN = ForecastCoder.grade(0x1p-10f);
    private static final int MEANS = ForecastCoder.grade(MEAN_LIMIT) - LEAST_MEAN;

    /** From this mean on, the hint says too little to be worth the tables. */
    private static final int HINTLESS_MEAN = ForecastCoder.grade(3) - LEAST_MEAN;

    /** Each is half a doubling of the variance. The first is of counts that vary less than independent records would. */
    private static final int DISPERSIONS = 8;

    private static final int HINTS = 8;

    /** The last row is of the means that are too large. */
    private static final float[][] PRIORS = IntStream.range(0, (MEANS + 1) * DISPERSIONS)
            .mapToObj(shape -> priorOf(shape / DISPERSIONS, shape % DISPERSIONS))
            .toArray(float[][]::new);

    private static final char[][] PRIOR_TABLES = IntStream.range(0, PRIORS.length)
            .mapToObj(shape -> SymbolFrequencies.table(PRIORS[shape]))
            .toArray(char[][]::new);

    /** Of so many symbols, one teaches its table. A large lane has plenty. */
    private static final int TEACHING_STRIDE = 8;

    /** By context. One that has taught nothing shares its prior's table with all chains. */
    private final char[][] tables = IntStream.range(0, PRIORS.length * HINTS)
            .mapToObj(context -> PRIOR_TABLES[context / HINTS])
            .toArray(char[][]::new);

    /** Codes what it can of the batch's first values. It notes the others in {@link ValueBatch#rest}, and returns how many they are. */
    int code(RangeCoder coder, ValueBatch batch, int size) {
        int[] contexts = batch.contexts;
        int[] symbols = batch.symbols;
        for (int at = 0; at < size; at++) {
            int grade = ForecastCoder.grade(batch.means[at]);
            int mean = Math.max(0, Math.min(MEANS, grade - LEAST_MEAN));
            int dispersion =
                    Math.max(0, Math.min(DISPERSIONS - 1, (ForecastCoder.grade(batch.variances[at]) - grade + 4) >> 1));
            contexts[at] = (mean * DISPERSIONS + dispersion) * HINTS + (batch.hints[at] & (mean - HINTLESS_MEAN) >> 31);
        }
        for (int at = 0; coder instanceof RangeEncoder && at < size; at++) {
            int shape = contexts[at] / HINTS;
            long value = batch.values[at];
            boolean isSmall =
                    value >= 0 && value < ForecastCoder.ESCAPE && !escapes(shape / DISPERSIONS, shape % DISPERSIONS);
            symbols[at] = isSmall ? (int) value : ForecastCoder.ESCAPE;
        }
        coder.symbols(tables, contexts, symbols, size);
        for (int at = 0; at < size; at += TEACHING_STRIDE) {
            learn(contexts[at], symbols[at]);
        }
        int rest = 0;
        for (int at = 0; at < size; at++) {
            if (symbols[at] == ForecastCoder.ESCAPE) {
                batch.rest[rest++] = at;
            } else {
                batch.values[at] = symbols[at];
            }
        }
        return rest;
    }

    @SuppressWarnings("ReferenceEquality")
    private void learn(int context, int symbol) {
        if (tables[context] == PRIOR_TABLES[context / HINTS]) {
            tables[context] = tables[context].clone();
        }
        if (SymbolFrequencies.count(tables[context], symbol)) {
            SymbolFrequencies.update(tables[context], PRIORS[context / HINTS]);
        }
    }

    /** A count that most of its cell's records pass lies close to its mean, which a quarter of a doubling tells too roughly. */
    private static boolean escapes(int mean, int dispersion) {
        return mean == MEANS || (mean >= HINTLESS_MEAN && dispersion == 0);
    }

    private static float[] priorOf(int mean, int dispersion) {
        if (escapes(mean, dispersion)) {
            float[] certain = new float[SymbolFrequencies.SYMBOLS];
            certain[ForecastCoder.ESCAPE] = 1;
            return certain;
        }
        return SymbolPriors.ofSmallCounts(
                ScaleChooser.middleOf(mean + LEAST_MEAN),
                ScaleChooser.middleOf(mean + LEAST_MEAN + 2 * dispersion - 4));
    }
}
