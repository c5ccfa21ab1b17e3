package skycube.wire.codec;

import java.util.List;
import skycube.cube.Span;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;

/**
 * The encoder's choice of a {@link Lane} for a block. One view sends blocks that predict one another badly: every key,
 * or only the watched ones of some window, or a whole window's remainder at once.
 *
 * @param isComplete see {@link Rates#beginBlock}
 */
record Regime(int number, boolean isComplete) {
    static final int LIMIT = 8;

    private static final int WHOLE = 0;
    private static final int REMAINDER = 1;
    private static final int WATCHED = 2;

    static Regime of(Views.Known view, Block block, List<Status> statuses, Memory memory) {
        Status status = statuses.stream()
                .filter(candidate -> block.windows().contains(candidate.window()))
                .findFirst()
                .orElse(null);
        if (status == null) {
            return new Regime(WHOLE, true);
        }
        boolean isComplete = status.withheld() == null;
        int watched = watched(view, status.window());
        if (status.sealedAt() != Status.OPEN) {
            float live = Math.max(peakCells(view, WHOLE, memory), 3 * peakCells(view, watched, memory));
            if (block.totals().groups().size() > 1.2f * live + 16) {
                return new Regime(REMAINDER, isComplete);
            }
        }
        return new Regime(isComplete ? WHOLE : watched, isComplete);
    }

    /** Each series has its own watched keys. */
    private static int watched(Views.Known view, Span window) {
        int series = 0;
        while (series < view.series.size() && view.series.get(series).length() != window.length()) {
            series++;
        }
        return Math.min(LIMIT - 1, WATCHED + series);
    }

    private static float peakCells(Views.Known view, int regime, Memory memory) {
        Lane lane = memory.find(new Lane.Id(view.number, regime, Lane.GROUPS));
        return lane == null ? 0 : lane.peakCells();
    }
}
