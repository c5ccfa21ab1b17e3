package skycube.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.View;

/** Totals worked out from raw records, and ways to know less of them. */
final class Knowledge {
    private Knowledge() {}

    static BoundedGroups exact(Plan plan, List<Request> requests) {
        var keys = new NumberedKeySet();
        var members = new ArrayList<List<Request>>();
        for (Request request : requests) {
            if (plan.covers(request.place()) && request.passes(plan.view().filter())) {
                int row = keys.add(key(plan, request));
                if (row == members.size()) {
                    members.add(new ArrayList<>());
                }
                members.get(row).add(request);
            }
        }
        long[][] totals = Stream.concat(
                        plan.view().measures().stream()
                                .map(measure -> members.stream().mapToLong(group -> total(measure, group))),
                        plan.percentiles().stream()
                                .map(percentile -> members.stream().mapToLong(group -> value(plan, percentile, group))))
                .map(LongStream::toArray)
                .toArray(long[][]::new);
        return new BoundedGroups(keys, totals, totals, null);
    }

    /** Widens some intervals, and leaves some groups to {@code unseen}. */
    static BoundedGroups blurred(Plan plan, BoundedGroups groups, SplittableRandom random) {
        long[][] low = Stream.of(groups.low()).map(long[]::clone).toArray(long[][]::new);
        long[][] high = Stream.of(groups.high()).map(long[]::clone).toArray(long[][]::new);
        BoundedGroups.Bounds unseen = groups.unseen();
        double share = random.nextDouble() * random.nextDouble();
        for (int row = 0; row < groups.keys().size(); row++) {
            for (int slot = 0; slot < low.length; slot++) {
                if (random.nextDouble() < share) {
                    low[slot][row] = Math.max(floor(plan, slot), low[slot][row] - slack(random));
                    high[slot][row] = Math.max(high[slot][row], Fold.add(Math.max(0, high[slot][row]), slack(random)));
                }
            }
            if (low[0][row] == 0) {
                unseen = hull(unseen, low, high, row);
            }
        }
        return new BoundedGroups(groups.keys(), low, high, unseen);
    }

    private static long floor(Plan plan, int slot) {
        List<Fold> folds = plan.view().shape().folds();
        return slot < folds.size() && folds.get(slot) == Fold.MAX ? -1 : 0;
    }

    private static long slack(SplittableRandom random) {
        return new long[] {0, 0, 1, 1, 2, 5, 300, Fold.UNBOUNDED}[random.nextInt(8)];
    }

    private static BoundedGroups.Bounds hull(BoundedGroups.Bounds bounds, long[][] low, long[][] high, int row) {
        var hull = new BoundedGroups.Bounds(new long[low.length], new long[low.length]);
        Arrays.setAll(
                hull.low(), slot -> Math.min(low[slot][row], bounds == null ? Long.MAX_VALUE : bounds.low()[slot]));
        Arrays.setAll(hull.high(), slot -> Math.max(high[slot][row], bounds == null ? -1 : bounds.high()[slot]));
        return hull;
    }

    private static byte[] key(Plan plan, Request request) {
        var key = new GroupKeyBuilder();
        for (Column column : plan.groupBy()) {
            key = column.type() == Column.Type.TEXT
                    ? key.text(request.text(column))
                    : key.integer(request.integer(column));
        }
        return key.toArray();
    }

    private static long total(View.Measure measure, List<Request> group) {
        return group.stream()
                .filter(request -> request.passes(measure.filter()))
                .mapToLong(request -> measure.column() == null ? 1 : request.integer(measure.column()))
                .filter(value -> (value == Column.NULL) == (measure.fold() == Fold.NULLS))
                .map(Math::abs)
                .reduce(measure.fold().identity(), measure.fold()::merge);
    }

    private static long value(Plan plan, Plan.Percentile percentile, List<Request> group) {
        View.Distribution distribution = plan.view().distributions().get(percentile.distribution());
        long count =
                percentile.values().of(measure -> total(plan.view().measures().get(measure), group));
        return group.stream()
                .filter(request -> request.passes(distribution.filter()))
                .mapToLong(request -> request.integer(distribution.column()))
                .filter(value -> value != Column.NULL)
                .sorted()
                .skip(percentile.rank(count) - 1)
                .findFirst()
                .orElse(0);
    }
}
