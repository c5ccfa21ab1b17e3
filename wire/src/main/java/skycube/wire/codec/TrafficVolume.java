package skycube.wire.codec;

import java.util.function.DoubleSupplier;

/**
 * How much traffic a table stands for. Time would not do, since a window's end cuts it unevenly and the load varies.
 * Both ends guess it from the {@link SharedTrafficVolume}. The encoder corrects that guess where this pays, no more
 * finely than the cells can tell.
 */
final class TrafficVolume {
    private static final int CHANGE = HashedBitModel.of(0, 501);
    private static final int LEVELS_PER_OCTAVE = 64;
    private static final int LIMIT = 20 * LEVELS_PER_OCTAVE;

    private static final float LEAST = 0x1p-20f;
    private static final float MOST = 0x1p20f;

    /** A guess is corrected if it is off by more than the root of this, in the deviations of independent records. */
    private static final float WORTH_CORRECTING = 40;

    private final HashedBitModel odds;
    private final MovingAverage usual = new MovingAverage(1, 16);
    private boolean isComplete;
    private long window = -1;
    private long position = -1;
    private boolean beginsWindow;
    private boolean isRepeat;
    /** How many of this lane's units make one of its peers'. */
    private float scale = 1;

    private int wasCorrected;
    private float ofTable;
    private float elapsed;
    private float ofWindow;
    private float ofAllCompleteTables;

    TrafficVolume(HashedBitModel odds) {
        this.odds = odds;
    }

    /**
     * Moves on to the next table.
     *
     * @param records about how many the lane's tables have; 0 if it knows no keys, and nothing is coded
     * @param fit the encoder's estimate, and 0 at a decoder
     */
    void code(RangeCoder coder, TableContext next, float records, DoubleSupplier fit) {
        ofAllCompleteTables = isComplete ? ofAllCompleteTables / (1 + elapsed / 32) + ofTable : 0;
        beginsWindow = next.window() != window;
        isRepeat = !next.isComplete() && !beginsWindow && next.position() == position;
        isComplete = next.isComplete();
        window = next.window();
        position = next.position();
        if (isRepeat) {
            ofTable = usual() / 64;
        } else {
            ofTable = bounded(scale * next.peers().meanOr(usual() / scale));
            if (records > 0) {
                correct(coder, records, fit.getAsDouble(), next.peers().trust());
            }
            usual.add(ofTable);
        }
        elapsed = ofTable / usual();
        ofWindow = (beginsWindow ? 0 : ofWindow) + ofTable;
    }

    boolean isComplete() {
        return isComplete;
    }

    boolean beginsWindow() {
        return beginsWindow;
    }

    /** Whether the table only adds to the last one, with no new records. */
    boolean isRepeat() {
        return isRepeat;
    }

    float usual() {
        return usual.get();
    }

    float ofTable() {
        return ofTable;
    }

    /** In usual tables. */
    float elapsed() {
        return elapsed;
    }

    /** The volume of this table and of the earlier ones of its window. */
    float ofWindow() {
        return ofWindow;
    }

    /** How long a key that is new to the lane is known to have had no records. */
    float ofAllCompleteTables() {
        return ofAllCompleteTables;
    }

    /** Tells the peers how many records a complete table had, and how many were expected. Returns its exposure in their units. */
    float report(SharedTrafficVolume peers, float counted, float expected) {
        float found = bounded(ofTable / scale * (counted + 0.1f) / (expected + 0.1f));
        peers.add(found, bounded(expected / ofTable * usual()));
        return found;
    }

    private void correct(RangeCoder coder, float records, double fit, float trustInPeers) {
        int grain = 1 << Math.clamp(7 - ForecastCoder.grade(records) / 8, 0, 6);
        double miss = Math.sqrt(fit) - Math.sqrt(ofTable);
        long wanted = fit > 0 && 4 * miss * miss * records > WORTH_CORRECTING * usual()
                ? Math.round(Math.log(fit / ofTable) / Math.log(2) * LEVELS_PER_OCTAVE / grain)
                : 0;
        int context = HashedBitModel.of(CHANGE, grain << 2 | wasCorrected << 1 | (trustInPeers > 0.2f ? 1 : 0));
        long change = odds.signed(coder, CHANGE, context, Math.clamp(wanted, -LIMIT, LIMIT));
        wasCorrected = change == 0 ? 0 : 1;
        if (change != 0) {
            double octaves = (double) Math.clamp(change * grain, -LIMIT, LIMIT) / LEVELS_PER_OCTAVE;
            ofTable = bounded(ofTable * (float) StrictMath.pow(2, octaves));
            scale = bounded(scale * (float) StrictMath.pow(2, octaves * trustInPeers / 2));
        }
    }

    /** NaN counts as the most. */
    private static float bounded(float value) {
        return value < LEAST ? LEAST : value < MOST ? value : MOST;
    }
}
