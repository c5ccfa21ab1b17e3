package skycube.hub.ledger;

import java.util.Arrays;
import skycube.cube.Fold;
import skycube.cube.HistogramBuckets;
import skycube.hub.ledger.Histograms.End;
import skycube.hub.ledger.Histograms.Placing;
import skycube.wire.BucketRangeNumbering;

/**
 * Places the values of one site's runs, which may overlap. It walks the buckets towards one end, and finds at each step the most values that
 * the runs behind it prove: the heaviest set of them that lie apart. Its tables are by step, so nothing is sorted.
 */
final class RunPlacer {
    private static final ThreadLocal<RunPlacer> PLACERS = ThreadLocal.withInitial(RunPlacer::new);
    private static final int STEPS = HistogramBuckets.COUNT + 1;
    private static final int NONE = -1;

    /** The steps at which a run ends, or after which one begins. The two tables mean nothing at any other. */
    private final long[] marks = new long[Math.ceilDiv(STEPS, Long.SIZE)];

    private final long[] proved = new long[STEPS];
    /** One of the cells whose runs end at that step. */
    private final int[] ending = new int[STEPS];
    /** By cell, from the first on: another whose run ends at the same step. */
    private int[] next = new int[STEPS];

    static RunPlacer ofThisThread() {
        return PLACERS.get();
    }

    void place(int[] runs, long[] counts, int from, int to, End end, Placing placing) {
        index(runs, from, to, end);
        long most = 0;
        for (int word = 0; word < marks.length; word++) {
            for (long left = marks[word]; left != 0; left &= left - 1) {
                int step = word * Long.SIZE + Long.numberOfTrailingZeros(left);
                long before = most;
                for (int cell = ending[step]; cell != NONE; cell = next[cell - from]) {
                    most = Math.max(most, Fold.add(proved[step - lengthOf(runs[cell])], counts[cell]));
                }
                proved[step] = most;
                if (most > before) {
                    placing.add(end == End.LOWEST ? HistogramBuckets.COUNT - step : step - 1, most - before);
                }
            }
        }
    }

    private void index(int[] runs, int from, int to, End end) {
        Arrays.fill(marks, 0);
        next = next.length < to - from ? new int[to - from] : next;
        for (int cell = from; cell < to; cell++) {
            int step = end == End.LOWEST
                    ? HistogramBuckets.COUNT - BucketRangeNumbering.first(runs[cell])
                    : BucketRangeNumbering.last(runs[cell]) + 1;
            mark(step - lengthOf(runs[cell]));
            mark(step);
            next[cell - from] = ending[step];
            ending[step] = cell;
        }
    }

    private void mark(int step) {
        ending[step] = (marks[step >> 6] >>> step & 1) == 0 ? NONE : ending[step];
        marks[step >> 6] |= 1L << step;
    }

    private static int lengthOf(int run) {
        return BucketRangeNumbering.last(run) - BucketRangeNumbering.first(run) + 1;
    }
}
