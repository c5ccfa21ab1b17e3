package skycube.wire.codec;

/** A filtered count: the key's past share of such records, drawn towards that of all keys while it rests on few. */
final class Shares implements Measure {
    private static final int PASSED = 0;
    private static final int RECORDS = 1;
    /** The share of all keys counts as much as this many records that passed. */
    private static final float PRIOR = 0.75f;
    /** In variances. */
    private static final float SURPRISE = 30;

    private static final float KEPT = 0.995f;

    private final Odds odds;
    private final int kind;
    private final int own;
    private final Spread spread = new Spread();
    /** New keys have a share of their own, or else a flood would change what is expected of everyone. */
    private final float[] usual = {0.5f, 1, 0.5f, 1};

    Shares(Odds odds, int kind, int own) {
        this.odds = odds;
        this.kind = kind;
        this.own = own;
    }

    @Override
    public long code(Coder coder, float[] floats, int at, float records, long value) {
        float mean = mean(floats, at, records);
        float passed = floats[at + PASSED];
        int doubt = records == 1 ? 3 : passed < 0.5f ? 2 : passed < 4 ? 1 : 0;
        return Forecast.code(coder, odds, kind, own, mean, Forecast.root(mean) * spread.factor(mean), doubt, value);
    }

    @Override
    public void learn(float[] floats, int at, float records, float value) {
        float mean = mean(floats, at, records);
        float miss = value - mean;
        float kept = KEPT;
        float variance = mean + 0.5f;
        if (mean >= 3) {
            float factor = spread.factor(mean);
            spread.learn(mean, miss / Forecast.root(mean));
            variance *= factor * factor;
        }
        if (miss * miss > SURPRISE * variance) {
            // An incident has begun or ended, and the past says little.
            kept = Math.min(kept, records / (floats[at + RECORDS] + records) / 2);
        }
        int group = floats[at + RECORDS] == 0 ? 0 : 2;
        float say = 1 / (1 + mean);
        usual[group + PASSED] = usual[group + PASSED] * 0.9999f + Math.min(value, 3 * mean + 2) * say;
        usual[group + RECORDS] = usual[group + RECORDS] * 0.9999f + records * say;
        floats[at + PASSED] = floats[at + PASSED] * kept + value;
        floats[at + RECORDS] = floats[at + RECORDS] * kept + records;
    }

    private float mean(float[] floats, int at, float records) {
        int group = floats[at + RECORDS] == 0 ? 0 : 2;
        float recordsPerPass = usual[group + RECORDS] / (usual[group + PASSED] + 0.01f);
        return records * (floats[at + PASSED] + PRIOR) / (floats[at + RECORDS] + PRIOR * recordsPerPass);
    }
}
