package skycube.wire.codec;

import org.jspecify.annotations.Nullable;

/** Learns by what factor values stray further from their means than Poisson counts would, for each size of mean. */
final class Spread {
    private static final int CLASSES = 12;
    /** A normal distribution's standard deviation over its mean absolute one. */
    private static final float STANDARD = 1.25f;

    private final @Nullable MovingAverage[] factors = new MovingAverage[CLASSES];
    private float latest = 1;

    float factor(float mean) {
        return averageFor(mean).get();
    }

    /** @param miss how far a value was from its mean, in Poisson deviations */
    void learn(float mean, float miss) {
        MovingAverage factor = averageFor(mean);
        float size = STANDARD * Math.abs(miss);
        float most = 6 * factor.get();
        // Written so that a miss that has overflowed to NaN counts as the most.
        factor.add(size < most ? Math.max(0.01f, size) : most);
        latest = mean < 4 ? latest : factor.get();
    }

    private MovingAverage averageFor(float mean) {
        int size = Math.clamp(Forecast.grade(mean) / 6, 0, CLASSES - 1);
        MovingAverage factor = factors[size];
        if (factor == null) {
            factor = new MovingAverage(latest, 512);
            factors[size] = factor;
        }
        return factor;
    }
}
