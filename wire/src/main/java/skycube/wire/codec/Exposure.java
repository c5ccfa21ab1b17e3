package skycube.wire.codec;

import java.util.function.DoubleSupplier;

/**
 * How much traffic a lane's table stands for, in units that its first table sets. Time would not do, since a window's
 * end cuts it unevenly and the load varies. The encoder states it as a logarithm, no more finely than the cells can
 * tell it.
 */
final class Exposure {
    private static final int CHANGE = Odds.of(0, 501);
    private static final int LEVELS_PER_OCTAVE = 64;
    private static final int LIMIT = 20 * LEVELS_PER_OCTAVE;

    private final Odds odds;
    private final int own;
    private final MovingAverage usual = new MovingAverage(1, 16);
    private Occasion occasion = new Occasion(false, -1, -1);
    private boolean beginsWindow;
    private boolean isRepeat;
    /** The level of a table that no window's end has cut. */
    private int usualLevel;

    private boolean wasCut;
    private float ofTable;
    private float elapsed;
    private float ofWindow;
    private float ofAllCompleteTables;

    Exposure(Odds odds, int own) {
        this.odds = odds;
        this.own = own;
    }

    /**
     * Moves on to the next table.
     *
     * @param records about how many the lane's tables have; 0 if it knows no keys, and nothing is coded
     * @param fit the encoder's estimate
     */
    void code(Coder coder, Occasion next, float records, DoubleSupplier fit) {
        ofAllCompleteTables = occasion.isComplete() ? ofAllCompleteTables / (1 + elapsed / 32) + ofTable : 0;
        beginsWindow = next.window() != occasion.window();
        isRepeat = !next.isComplete() && !beginsWindow && next.position() == occasion.position();
        occasion = next;
        if (isRepeat) {
            ofTable = usual() / 64;
        } else {
            int level = records == 0 ? usualLevel : level(coder, records, fit.getAsDouble());
            ofTable = (float) StrictMath.pow(2, (double) level / LEVELS_PER_OCTAVE);
            usual.add(ofTable);
        }
        elapsed = ofTable / usual();
        ofWindow = (beginsWindow ? 0 : ofWindow) + ofTable;
    }

    boolean isComplete() {
        return occasion.isComplete();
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

    /** Of this table and the earlier ones of its window. */
    float ofWindow() {
        return ofWindow;
    }

    /** How long a key that is new to the lane is known to have had no records. */
    float ofAllCompleteTables() {
        return ofAllCompleteTables;
    }

    private int level(Coder coder, float records, double fit) {
        int grain = 1 << Math.clamp(7 - Forecast.grade(records) / 8, 0, 6);
        long wanted = Math.round((Math.log(fit) / Math.log(2) * LEVELS_PER_OCTAVE - usualLevel) / grain);
        int context = Odds.of(CHANGE, grain << 2 | (wasCut ? 2 : 0) | (beginsWindow ? 1 : 0));
        long change = odds.signed(coder, context, Odds.of(own, context), Math.clamp(wanted, -LIMIT, LIMIT));
        int level = Math.clamp(usualLevel + change * grain, -LIMIT, LIMIT);
        wasCut = level < usualLevel - LEVELS_PER_OCTAVE / 4;
        usualLevel += (level - usualLevel) / (level > usualLevel + LEVELS_PER_OCTAVE / 4 ? 2 : 16);
        return level;
    }
}
