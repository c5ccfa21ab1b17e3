package skycube.wire.codec;

/** Learns by what factor values stray further from their means than independent records would, for each size of mean. */
final class VarianceCorrection {
    private static final int CLASSES = 8;
    /** A normal distribution's standard deviation over its mean absolute one. */
    private static final float STANDARD = 1.25f;

    private static final float FIRST_WEIGHT = 8;
    private static final float MOST_WEIGHT = 512;

    /** For each class its factor, and how many values that rests on. */
    private final float[] floats = new float[2 * CLASSES];

    private final MovingAverage usual;

    /** @param usual the factor in all lanes of this kind, with which a new lane begins */
    VarianceCorrection(MovingAverage usual) {
        this.usual = usual;
        for (int at = 0; at < floats.length; at += 2) {
            floats[at] = usual.get();
        }
    }

    float factor(float mean) {
        return floats[at(mean)];
    }

    /** @param miss how far a value was from its mean, in the deviations of independent records */
    void learn(float mean, float miss) {
        int at = at(mean);
        float factor = factor(mean);
        float size = STANDARD * Math.abs(miss) + 0.01f;
        // Written so that a miss that has overflowed to NaN counts as the most.
        size = size < 6 * factor ? size : Math.min(1e6f, 6 * factor);
        if (floats[at + 1] < FIRST_WEIGHT) {
            usual.add(Math.min(size, 3 * usual.get()));
        }
        floats[at + 1] += floats[at + 1] < MOST_WEIGHT ? 1 : 0;
        floats[at] = factor + (size - factor) / (floats[at + 1] + FIRST_WEIGHT);
    }

    private static int at(float mean) {
        return 2 * Math.max(0, Math.min(CLASSES - 1, ForecastCoder.grade(mean) >> 3));
    }
}
