package skycube.wire.codec;

/**
 * Predicts each key's count of records as its <em>rate</em> times the block's <em>exposure</em>: a measure of how much
 * traffic the block stands for, which the encoder states. Time would not do, since a window's end cuts it unevenly.
 *
 * <p>A rate is kept by a Kalman filter. Its weight is the exposure that it rests on, and wears off by the
 * <em>drift</em>, so busy keys follow their latest counts while rare ones average over long. The drift is learned too:
 * a filter that is too slow errs twice in a row to the same side, and one that is too quick to opposite sides.
 */
final class Rates {
    static final int FLOATS = 3;

    private static final int RATE = 0;
    private static final int WEIGHT = 1;
    private static final int LAST_MISS = 2;
    private static final int LISTED = Odds.of(0, 201);
    private static final float LONGEST_MEMORY_BLOCKS = 300;

    private final Roster roster;
    private final Odds odds;
    private final int kind;
    private final int own;
    private final Spread spread = new Spread();
    private final Average usualExposure = new Average(1, 16);
    private final Average usualRecords = new Average(0, 4);
    /** The weight of a key that has been absent from every block. */
    private float silence;

    private float drift = 0.001f;
    private float exposure;
    private float elapsed;
    private boolean isComplete;
    private float records;
    private float agreement;
    private int witnesses;
    private int lastNewGrade;

    Rates(Roster roster, Odds odds, int kind, int own) {
        this.roster = roster;
        this.odds = odds;
        this.kind = kind;
        this.own = own;
    }

    float rate(int slot) {
        return roster.floats()[slot * roster.floatsPerKey + RATE];
    }

    /** How many 64ths of an octave the exposure may be off without harm: the fewer records, the more. */
    int grain() {
        return 1 << Math.clamp((36 - Forecast.grade(usualRecords.get()) / 2) / 4 - 1, 0, 6);
    }

    /** @param isComplete whether a key that is not listed had no records, rather than having them withheld */
    void beginBlock(float exposure, boolean isComplete) {
        this.exposure = exposure;
        this.isComplete = isComplete;
        usualExposure.add(exposure);
        elapsed = exposure / usualExposure.get();
    }

    void endBlock() {
        float correlation = agreement / (witnesses + 40);
        drift = Math.clamp(drift * (1 + Math.clamp(6 * correlation, -0.5f, 1f)), 1e-6f, 1f);
        usualRecords.add(records);
        records = 0;
        agreement = 0;
        witnesses = 0;
        silence = isComplete ? silence / (1 + elapsed / 32) + exposure : silence;
    }

    /** Codes whether the block lists a key, and learns from it if not. */
    boolean listed(Coder coder, int slot, boolean value) {
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        int grade = Math.clamp(Forecast.grade(floats[at + RATE] * exposure), -40, 28);
        int history = roster.history(slot);
        int context = isComplete
                ? grade << 8 | (history & 1) << 4 | doubt(slot, floats[at + WEIGHT])
                : 1 << 20 | (history & 7) << 1 | (history > 7 ? 1 : 0);
        int kindContext = Odds.of(LISTED + kind, isComplete ? grade : context);
        boolean listed = odds.bit(coder, kindContext, Odds.of(LISTED + own, context), value);
        if (!listed && isComplete) {
            learn(floats, at, worn(floats, at), 0);
        }
        return listed;
    }

    long count(Coder coder, int slot, long value) {
        if (roster.listings(slot) == 0) {
            return odds.number(coder, Odds.of(kind, -1000), Odds.of(own, -1000 - lastNewGrade), value);
        }
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        float mean = floats[at + RATE] * exposure;
        float deviation = poisson(mean, worn(floats, at)) * spread.factor(mean);
        return Forecast.code(coder, odds, kind, own, mean, deviation, doubt(slot, floats[at + WEIGHT]), value);
    }

    void learn(int slot, float count) {
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        records += Math.min(count, 2000);
        if (roster.listings(slot) == 0) {
            lastNewGrade = count > 1 ? 1 : 0;
            learn(floats, at, isComplete ? silence : 0, count);
            return;
        }
        float weight = worn(floats, at);
        float mean = floats[at + RATE] * exposure;
        if (mean >= 3) {
            float miss = (count - mean) / poisson(mean, weight);
            float score = Math.clamp(miss / spread.factor(mean), -2f, 2f);
            spread.learn(mean, miss);
            agreement += score * floats[at + LAST_MISS];
            witnesses++;
            floats[at + LAST_MISS] = score;
        }
        learn(floats, at, weight, count);
    }

    private void learn(float[] floats, int at, float weight, float count) {
        floats[at + RATE] = (floats[at + RATE] * weight + count) / (weight + exposure);
        floats[at + WEIGHT] = weight + exposure;
    }

    private float worn(float[] floats, int at) {
        float weight = floats[at + WEIGHT];
        return weight / (1 + (drift * floats[at + RATE] * weight + 1 / LONGEST_MEMORY_BLOCKS) * elapsed);
    }

    /** The deviation of a Poisson count whose rate is itself an estimate. */
    private float poisson(float mean, float weight) {
        return Forecast.root(mean + mean * Math.min(1e6f, exposure / weight));
    }

    private int doubt(int slot, float weight) {
        return roster.listings(slot) == 1 ? 3 : weight < 2.5f * exposure ? 2 : weight < 7 * exposure ? 1 : 0;
    }
}
