package skycube.hub.links;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import skycube.cube.Now;

/** Counts the bytes of each view as a {@link ByteMeter} would, but in a few arrays, since a hub has a million pairs of a site and a view. */
final class ViewMeters {
    private static final int STEPS = (int) (ByteMeter.MEMORY_MILLIS / ByteMeter.STEP_MILLIS);

    private Long2IntOpenHashMap columns = new Long2IntOpenHashMap();
    /** By step, then by the view's column. */
    private int[][] bytes = new int[STEPS][0];

    private long newestStep;
    private long prunedAtStep;
    private long addedBeforeStep = Long.MIN_VALUE;

    long perMinute(long view, Now now) {
        advance(now);
        int column = columns.getOrDefault(view, -1);
        return column < 0 ? 0 : sumOf(bytes, column) - bytes[Math.floorMod(newestStep, STEPS)][column];
    }

    void add(long view, int more, Now now) {
        advance(now);
        int column = columnOf(view);
        bytes[Math.floorMod(newestStep, STEPS)][column] += more;
    }

    /** Adds the steps that have ended since the last call to the meters of all sites. Several sites may do so at the same time. */
    void addEndedStepsTo(ViewMeters all, Now now) {
        advance(now);
        for (long step = Math.max(addedBeforeStep, newestStep - STEPS + 1); step < newestStep; step++) {
            int slot = Math.floorMod(step, STEPS);
            synchronized (all) {
                all.advance(now);
                columns.long2IntEntrySet().fastForEach(view -> {
                    int column = all.columnOf(view.getLongKey());
                    all.bytes[slot][column] = Math.clamp(
                            (long) all.bytes[slot][column] + bytes[slot][view.getIntValue()], 0, Integer.MAX_VALUE);
                });
            }
        }
        addedBeforeStep = newestStep;
    }

    private int columnOf(long view) {
        int column = columns.getOrDefault(view, columns.size());
        if (column == columns.size()) {
            columns.put(view, column);
            if (column == bytes[0].length) {
                Arrays.setAll(bytes, step -> Arrays.copyOf(bytes[step], column + column / 2 + 4));
            }
        }
        return column;
    }

    private void advance(Now now) {
        long step = Math.floorDiv(now.elapsed(), ByteMeter.STEP_MILLIS);
        for (long next = Math.max(newestStep + 1, step - STEPS); next <= step; next++) {
            Arrays.fill(bytes[Math.floorMod(next, STEPS)], 0);
        }
        newestStep = step;
        if (step - prunedAtStep >= STEPS) {
            prunedAtStep = step;
            forgetIdleViews();
        }
    }

    private void forgetIdleViews() {
        Long2IntOpenHashMap oldColumns = columns;
        int[][] oldBytes = bytes;
        columns = new Long2IntOpenHashMap();
        bytes = new int[STEPS][oldColumns.size()];
        oldColumns.forEach((view, old) -> {
            if (sumOf(oldBytes, old) > 0) {
                int column = columnOf(view);
                for (int step = 0; step < STEPS; step++) {
                    bytes[step][column] = oldBytes[step][old];
                }
            }
        });
    }

    private static long sumOf(int[][] bytes, int column) {
        long sum = 0;
        for (int[] step : bytes) {
            sum += step[column];
        }
        return sum;
    }
}
