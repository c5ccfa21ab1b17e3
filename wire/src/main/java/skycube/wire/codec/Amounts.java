package skycube.wire.codec;

/**
 * A sum, as the count times the key's past mean, with a deviation that grows by the root of the count. A least or
 * greatest value is treated as the sum of one record.
 */
final class Amounts implements Measure {
    private static final int MEAN = 0;
    private static final int RECORDS = 1;
    private static final int DEVIATION = 2;
    private static final float KEPT = 0.95f;

    private final Odds odds;
    private final int kind;
    private final int own;
    private final boolean isSum;
    /** Of means, the bits of their floats: averaging those gives about the geometric mean. */
    private final MovingAverage usualMean = new MovingAverage(Float.floatToIntBits(1000), 64);

    private final MovingAverage usualVariation = new MovingAverage(1, 64);

    Amounts(Odds odds, int kind, int own, boolean isSum) {
        this.odds = odds;
        this.kind = kind;
        this.own = own;
        this.isSum = isSum;
    }

    @Override
    public long code(Coder coder, float[] floats, int at, float records, long value) {
        float terms = isSum ? records : 1;
        if (floats[at + RECORDS] == 0) {
            float mean = terms * Float.intBitsToFloat((int) usualMean.get());
            return Forecast.fromZero(coder, odds, kind + 1, own + 1, mean, 0, value);
        }
        float deviation = floats[at + DEVIATION] * scale(floats, at, terms);
        int doubt = Math.min(3, Forecast.grade(terms) >> 3);
        return Forecast.code(coder, odds, kind, own, terms * floats[at + MEAN], deviation, doubt, value);
    }

    @Override
    public void learn(float[] floats, int at, float records, float value) {
        float terms = isSum ? records : 1;
        float mean = floats[at + MEAN];
        if (floats[at + RECORDS] == 0) {
            usualMean.add(Float.floatToIntBits(value / terms));
            floats[at + DEVIATION] = usualVariation.get() * value / terms;
        } else {
            float miss = 1.25f * Math.abs(value - terms * mean) / scale(floats, at, terms);
            float gain = Math.max(0.1f, terms / (floats[at + RECORDS] + 2 * terms));
            floats[at + DEVIATION] += (miss - floats[at + DEVIATION]) * gain;
            usualVariation.add(Math.min(16, miss / (mean + 1)));
        }
        floats[at + RECORDS] = floats[at + RECORDS] * KEPT + terms;
        floats[at + MEAN] += (value - terms * mean) / floats[at + RECORDS];
    }

    private static float scale(float[] floats, int at, float terms) {
        return Forecast.root(terms + terms * (terms / floats[at + RECORDS]));
    }
}
