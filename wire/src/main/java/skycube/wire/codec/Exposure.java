package skycube.wire.codec;

/**
 * Estimates and codes how much traffic a block stands for, relative to its lane's {@link Rates}. It is sent as a
 * logarithm, no more finely than the lane's cells can tell it.
 */
final class Exposure {
    private static final int CHANGE = Odds.of(0, 501);
    private static final int STEPS_PER_OCTAVE = 64;
    private static final int LIMIT = 20 * STEPS_PER_OCTAVE;

    private final Odds odds;
    private final int own;
    /** The level of a block that no window's end has cut. */
    private int usual;

    private int last;

    Exposure(Odds odds, int own) {
        this.odds = odds;
        this.own = own;
    }

    /** Only the encoder's estimate is used. A decoder's listing is empty. */
    float code(Coder coder, Listing listing, Rates rates, Roster roster, int known, boolean isComplete) {
        int grain = rates.grain();
        int wanted = level(estimate(listing, rates, roster, known, isComplete));
        int context = Odds.of(CHANGE, grain << 1 | (last < usual - STEPS_PER_OCTAVE / 4 ? 1 : 0));
        long change = odds.signed(coder, context, Odds.of(own, context), Math.round((wanted - usual) / (float) grain));
        last = Math.clamp(usual + change * grain, -LIMIT, LIMIT);
        usual += last > usual + STEPS_PER_OCTAVE / 4 ? (last - usual) / 2 : (last - usual) / 16;
        return (float) StrictMath.pow(2, (double) last / STEPS_PER_OCTAVE);
    }

    private static int level(double exposure) {
        return Math.clamp(Math.round(Math.log(exposure) / Math.log(2) * STEPS_PER_OCTAVE), -LIMIT, LIMIT);
    }

    /** Counts over rates, where a busy key has less say than its size, since it drifts on its own. */
    private double estimate(Listing listing, Rates rates, Roster roster, int known, boolean isComplete) {
        double unit = Math.pow(2, (double) usual / STEPS_PER_OCTAVE);
        double counted = 0;
        double expected = 0;
        for (int cell = 0; cell < listing.size() && listing.slot(cell) < known; cell++) {
            int slot = listing.slot(cell);
            double say = 1 / (1 + rates.rate(slot) * unit / 500);
            if (isComplete || (roster.history(slot) & 3) != 0) {
                counted += say * Math.max(0, listing.records(cell));
                expected += say * rates.rate(slot);
            }
        }
        return expected > 0 ? Math.max(counted, 0.5) / expected : unit;
    }
}
