package skycube.wire.codec;

import java.util.List;
import skycube.cube.Span;

/**
 * Says which of a refresh's new records a block stands for. A window's end cuts them in two, and a longer window of the same view has
 * both parts. Both ends work this out from the report's outline. It only guides guesses, so no choice is wrong.
 */
enum BlockPortion {
    /** All of them, in a report that is not cut. */
    ALL,
    BEFORE_END,
    AFTER_END,
    /** All of them, in a report that also has the two parts. */
    BOTH;

    static final long NOT_CUT = Long.MIN_VALUE;

    /** Returns the time at which one block's window ends and another's begins, or {@link #NOT_CUT}. */
    static long cutOf(List<ReportOutline.Part> blocks) {
        long firstEnd = Long.MAX_VALUE;
        long lastStart = Long.MIN_VALUE;
        for (int index = 0; blocks.size() > 1 && index < blocks.size(); index++) {
            for (Span window : blocks.get(index).windows()) {
                firstEnd = Math.min(firstEnd, window.end());
                lastStart = Math.max(lastStart, window.start());
            }
        }
        return firstEnd == lastStart ? firstEnd : NOT_CUT;
    }

    static BlockPortion of(List<Span> windows, long cut) {
        if (cut == NOT_CUT) {
            return ALL;
        }
        for (Span window : windows) {
            if (window.end() == cut || window.start() == cut) {
                return window.end() == cut ? BEFORE_END : AFTER_END;
            }
        }
        return BOTH;
    }

    boolean isPart() {
        return this == BEFORE_END || this == AFTER_END;
    }
}
