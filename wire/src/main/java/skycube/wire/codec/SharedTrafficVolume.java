package skycube.wire.codec;

/**
 * The mean {@link TrafficVolume} of the tables so far that cover the same records of a site, each for another view. A small table takes
 * that for its own, which spares it the bits to say so.
 */
final class SharedTrafficVolume {
    /** In records, like all weights here. */
    private static final float FALLBACK_WEIGHT = 5;

    /** No table counts for more, since a busy key drifts by itself. */
    private static final float MAX_WEIGHT = 300;

    private static final float TRUSTED_WEIGHT = 1_000;

    private float sum;
    private float weight;

    /** For a table whose exposure is known from another's. */
    static SharedTrafficVolume of(float exposure) {
        var peers = new SharedTrafficVolume();
        peers.weight = 10 * TRUSTED_WEIGHT;
        peers.sum = peers.weight * exposure;
        return peers;
    }

    float meanOr(float fallback) {
        return (sum + FALLBACK_WEIGHT * fallback) / (weight + FALLBACK_WEIGHT);
    }

    /** From 0 to 1. */
    float trust() {
        return weight / (weight + TRUSTED_WEIGHT);
    }

    /** Once there are a few, a surge in one view does not carry the others along. */
    void add(float exposure, float records) {
        float mean = meanOr(exposure);
        float say = Math.min(records, MAX_WEIGHT);
        sum += say
                * (weight < MAX_WEIGHT
                        ? exposure
                        : Math.min(exposure, mean * (1.2f + 6 / ForecastCoder.root(say + 1))));
        weight += say;
    }
}
