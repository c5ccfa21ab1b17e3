package skycube.wire.codec;

/**
 * Predicts each key's count of records as its <em>rate</em> times the {@link Exposure} that it has had since it was
 * last accounted for.
 *
 * <p>A rate is kept by a Kalman filter. Its weight is the exposure that it rests on, and wears off by the
 * <em>drift</em>, so busy keys follow their latest counts while rare ones average over long. The drift is learned too:
 * a filter that is too slow errs twice in a row to the same side, and one that is too quick to opposite sides.
 */
final class Rates {
    static final int FLOATS = 4;

    private static final int RATE = 0;
    private static final int WEIGHT = 1;
    private static final int LAST_MISS = 2;
    /** The exposure of its window when the key was last listed. */
    private static final int SETTLED = 3;

    private static final int LISTED = Odds.of(0, 201);
    private static final int FIRST_COUNT = Odds.of(0, 202);
    private static final float LONGEST_MEMORY_BLOCKS = 300;

    private final Roster roster;
    private final Odds odds;
    private final int kind;
    private final int own;
    private final Exposure exposure;
    private final Spread spread = new Spread();
    private float drift = 0.001f;
    private float agreement;
    private int witnesses;
    private int lastFirstCount;

    Rates(Roster roster, Exposure exposure, Odds odds, int kind, int own) {
        this.roster = roster;
        this.exposure = exposure;
        this.odds = odds;
        this.kind = kind;
        this.own = own;
    }

    /** The exposure that best explains a table's counts. A busy key has less say than its size, as it drifts alone. */
    double fit(CellListing listing, int known, boolean isComplete) {
        double counted = 0;
        double expected = 0;
        for (int cell = 0; cell < listing.size() && listing.slot(cell) < known; cell++) {
            int slot = listing.slot(cell);
            double say = 1 / (1 + rate(slot) * exposure.usual() / 500);
            if (isComplete || (roster.history(slot) & 1) != 0) {
                counted += say * Math.max(0, listing.records(cell));
                expected += isComplete ? 0 : say * rate(slot);
            }
        }
        for (int slot = 0; isComplete && listing.size() > 0 && slot < known; slot++) {
            expected += rate(slot) / (1 + rate(slot) * exposure.usual() / 500);
        }
        return expected > 0 ? Math.max(counted, 0.5) / expected : exposure.usual();
    }

    /** Codes whether the table lists a key, and learns from it if not. */
    boolean listed(Coder coder, int slot, boolean value) {
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        if (!exposure.isComplete()) {
            floats[at + SETTLED] = exposure.beginsWindow() ? 0 : floats[at + SETTLED];
            return released(coder, slot, floats[at + RATE] * owed(floats, at), value);
        }
        int grade = Math.clamp(Forecast.grade(floats[at + RATE] * exposure.ofTable()), -40, 28);
        int context = grade << 8 | (roster.history(slot) & 1) << 4 | doubt(slot, floats, at);
        boolean listed = odds.bit(coder, Odds.of(LISTED + kind, grade), Odds.of(LISTED + own, context), value);
        if (!listed) {
            update(floats, at, worn(floats, at), Forecast.NEXT_TO_NOTHING);
        }
        return listed;
    }

    long count(Coder coder, int slot, long value) {
        if (roster.listings(slot) == 0) {
            return odds.number(coder, Odds.of(kind, FIRST_COUNT), Odds.of(own + lastFirstCount, FIRST_COUNT), value);
        }
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        float mean = floats[at + RATE] * owed(floats, at);
        float deviation = poisson(floats, at, worn(floats, at)) * spread.factor(mean);
        return Forecast.code(coder, odds, kind, own, mean, deviation, doubt(slot, floats, at), value);
    }

    void learn(int slot, float count) {
        float[] floats = roster.floats();
        int at = slot * roster.floatsPerKey;
        float weight = exposure.ofAllCompleteTables();
        if (roster.listings(slot) == 0) {
            lastFirstCount = count > 1 ? 1 : 0;
        } else {
            weight = worn(floats, at);
            learnFromMiss(floats, at, weight, count);
        }
        update(floats, at, weight, count);
        floats[at + SETTLED] = exposure.ofWindow();
    }

    void endTable() {
        float correlation = agreement / (witnesses + 40);
        drift = Math.clamp(drift * (1 + Math.clamp(6 * correlation, -0.5f, 1f)), 1e-6f, 1f);
        agreement = 0;
        witnesses = 0;
    }

    /** A watched key is listed every time, and another when it has gathered enough of its window's records. */
    private boolean released(Coder coder, int slot, float expected, boolean value) {
        int history = roster.history(slot);
        int habit = (history & 7) << 1 | (history >> 3 & 7) / 7;
        int context = habit << 2 | (exposure.isRepeat() ? 2 : exposure.beginsWindow() ? 1 : 0);
        int grade = habit == 15 ? 0 : Forecast.grade(expected / exposure.ofWindow() * exposure.usual() + 0.1f) >> 2;
        return odds.bit(coder, Odds.of(LISTED - kind, context), Odds.of(LISTED - own, grade << 8 | context), value);
    }

    private void learnFromMiss(float[] floats, int at, float weight, float count) {
        float mean = floats[at + RATE] * owed(floats, at);
        if (mean >= 3) {
            float miss = (count - mean) / poisson(floats, at, weight);
            float score = Math.clamp(miss / spread.factor(mean), -2f, 2f);
            spread.learn(mean, miss);
            agreement += score * floats[at + LAST_MISS];
            witnesses++;
            floats[at + LAST_MISS] = score;
        }
    }

    private void update(float[] floats, int at, float weight, float count) {
        float owed = owed(floats, at);
        floats[at + RATE] = (floats[at + RATE] * weight + count) / (weight + owed);
        floats[at + WEIGHT] = weight + owed;
    }

    private float rate(int slot) {
        return roster.floats()[slot * roster.floatsPerKey + RATE];
    }

    private float owed(float[] floats, int at) {
        return exposure.isComplete()
                ? exposure.ofTable()
                : Math.max(exposure.ofTable(), exposure.ofWindow() - floats[at + SETTLED]);
    }

    private float worn(float[] floats, int at) {
        float weight = floats[at + WEIGHT];
        return weight / (1 + (drift * floats[at + RATE] * weight + 1 / LONGEST_MEMORY_BLOCKS) * exposure.elapsed());
    }

    /** The deviation of a Poisson count whose rate is itself an estimate. */
    private float poisson(float[] floats, int at, float weight) {
        float owed = owed(floats, at);
        return Forecast.root(floats[at + RATE] * owed * (1 + Math.min(1e6f, owed / weight)));
    }

    private int doubt(int slot, float[] floats, int at) {
        float weight = floats[at + WEIGHT];
        float owed = owed(floats, at);
        return roster.listings(slot) == 1 ? 3 : weight < 2.5f * owed ? 2 : weight < 7 * owed ? 1 : 0;
    }
}
