package skycube.wire.codec;

import java.util.stream.IntStream;

/**
 * Chooses how a value is cut into the steps of the {@link ValueQuantizer}, from its expected mean and variance. A
 * <em>scale</em> counts the steps either from zero or to both sides of the mean. Its <em>shape</em> says how the values
 * spread over them, and its <em>shift</em> how many of a value's lowest bits are left out of that.
 */
final class ScaleChooser {
    /** The grades of a mean from zero. From the greatest on, the steps widen with the mean, and the same few shapes serve all. */
    private static final int LEAST_MEAN = -44;

    private static final int GREATEST_MEAN = 28;
    private static final int DISPERSIONS = 8;

    /** The grades of a deviation around the mean, likewise. */
    private static final int LEAST_DEVIATION = -8;

    private static final int GREATEST_DEVIATION = 8;
    private static final int SKEWS = 4;

    /** The shapes below this count from zero. */
    static final int FIRST_AROUND = (GREATEST_MEAN + 4 - LEAST_MEAN) * DISPERSIONS;

    static final int SHAPES = FIRST_AROUND + (GREATEST_DEVIATION + 4 - LEAST_DEVIATION) * SKEWS;

    private static final int GRADES = 256;
    private static final int SHIFT_BITS = 6;

    /** By the grades of the mean and of the deviation. */
    private static final char[] SCALES = new char[GRADES * GRADES];

    private static final float[][] PRIORS =
            IntStream.range(0, SHAPES).mapToObj(ScaleChooser::priorOf).toArray(float[][]::new);

    static {
        for (int index = 0; index < SCALES.length; index++) {
            SCALES[index] = (char) choose(index / GRADES + LEAST_MEAN, index % GRADES + LEAST_MEAN);
        }
    }

    private ScaleChooser() {}

    static int of(float mean, float variance) {
        int row = clamp(ForecastCoder.grade(mean) - LEAST_MEAN, 0, GRADES - 1);
        return SCALES[row * GRADES + clamp((ForecastCoder.grade(variance) >> 1) - LEAST_MEAN, 0, GRADES - 1)];
    }

    static int shape(int scale) {
        return scale >> SHIFT_BITS;
    }

    static int shift(int scale) {
        return scale & ((1 << SHIFT_BITS) - 1);
    }

    /** Each symbol's chance before any has been seen. */
    static float[] prior(int shape) {
        return PRIORS[shape];
    }

    /** Zero is near if the mean is under 3, or under two deviations. */
    private static int choose(int mean, int deviation) {
        if (mean < 6 || mean - deviation < 4) {
            int dispersion = clamp((2 * deviation - mean - Math.max(0, mean - 8) + 5) / 3, 0, DISPERSIONS - 1);
            int shape = (Math.min(mean, GREATEST_MEAN + (mean & 2)) - LEAST_MEAN) * DISPERSIONS + dispersion;
            return shape << SHIFT_BITS | Math.max(0, (mean - GREATEST_MEAN + 4) >> 2);
        }
        int width = clamp(deviation, LEAST_DEVIATION, GREATEST_DEVIATION + (deviation & 3)) - LEAST_DEVIATION;
        int shape = FIRST_AROUND + width * SKEWS + clamp((mean - deviation - 4) / 3, 0, SKEWS - 1);
        return shape << SHIFT_BITS | Math.max(0, (deviation - GREATEST_DEVIATION + 4) >> 2);
    }

    private static int clamp(int value, int least, int most) {
        return Math.max(least, Math.min(most, value));
    }

    /** Undoes the arithmetic by which a shape was chosen. */
    private static float[] priorOf(int shape) {
        if (shape >= FIRST_AROUND) {
            int deviation = (shape - FIRST_AROUND) / SKEWS + LEAST_DEVIATION;
            return SymbolPriors.around(middleOf(deviation < GREATEST_DEVIATION ? deviation : deviation - 4));
        }
        int grade = shape / DISPERSIONS + LEAST_MEAN;
        double mean = middleOf(grade < GREATEST_MEAN ? grade : grade - 4);
        return SymbolPriors.fromZero(mean, mean * Math.max(1, mean / 4) * middleOf(3 * (shape % DISPERSIONS) - 4));
    }

    static double middleOf(int grade) {
        return Float.intBitsToFloat((grade + (127 << 2)) << 21 | 1 << 20);
    }
}
