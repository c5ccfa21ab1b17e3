package skycube.hub.model;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import skycube.cube.Now;

/** Counts what each view has cost in the last twelve whole steps, be it bytes or microseconds. It uses a few arrays, since a hub has a million pairs of a site and a view. */
public final class ViewMeters {
    public static final long STEP_MILLIS = 5_000;

    /** Those of a minute, and the present one. */
    public static final int STEPS = 13;

    private Long2IntOpenHashMap columns = new Long2IntOpenHashMap();
    /** By step, then by the view's column. */
    private int[][] bytes = new int[STEPS][0];

    private long newestStep;
    private long prunedAtStep;
    private long addedBeforeStep = Long.MIN_VALUE;

    public long perMinute(long view, Now now) {
        advance(now);
        int column = columns.getOrDefault(view, -1);
        return column < 0 ? 0 : sumOf(bytes, column) - bytes[Math.floorMod(newestStep, STEPS)][column];
    }

    public void add(long view, int more, Now now) {
        advance(now);
        int column = columnOf(view);
        bytes[Math.floorMod(newestStep, STEPS)][column] += more;
    }

    /** Divides the whole among those views by their weights. Nothing is lost by rounding. */
    public void divide(long whole, long[] weights, IntToLongFunction views, Now now) {
        double each = whole / (double) Math.max(1, LongStream.of(weights).sum());
        long weight = 0;
        long given = 0;
        for (int index = 0; index < weights.length; index++) {
            weight += weights[index];
            int share = Math.clamp(Math.round(weight * each) - given, 0, Integer.MAX_VALUE);
            add(views.applyAsLong(index), share, now);
            given += share;
        }
    }

    /** Adds the steps that have ended since the last call to the meters of all sites. Several sites may do so at the same time. */
    public void addEndedStepsTo(ViewMeters all, Now now) {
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
        long step = Math.floorDiv(now.elapsed(), STEP_MILLIS);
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
