package skycube.app.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.SiteLocation;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * One site's totals, in the form that a plan evaluates. Measures are exact from the start. A percentile starts as the
 * bucket that holds its rank, and narrows split by split, but only in the rows that the answer may show.
 */
public final class LocalQueryTotals {
    /** Bounds the memory of one round. */
    private static final int MAX_RANGES = 20_000;

    private final Plan plan;
    private final KeyedTotals cells;
    private final NumberedKeySet keys;
    private final long[][] low;
    private final long[][] high;
    /** By percentile, then by row: which of the values from its low to its high end it is, from 1. */
    private final long[][] ranks;

    private final Map<DistributionValueRange, List<Target>> asked = new LinkedHashMap<>();

    private record Target(int percentile, int row) {}

    public LocalQueryTotals(Plan plan, SiteLocation place, PartialTotals totals) {
        this.plan = plan;
        cells = totals.groups();
        ranks = new long[plan.percentiles().size()][cells.size()];
        low = new long[cells.width() + ranks.length][cells.size()];
        high = low.clone();
        boolean isLocated = plan.groupBy().stream().anyMatch(Column.Location.class::isInstance);
        keys = isLocated ? new NumberedKeySet() : cells.keys();
        var key = new GroupKeyBuilder();
        for (int row = 0; row < cells.size(); row++) {
            if (isLocated) {
                locate(cells.keys().get(row), place, key.clear());
                keys.add(key.bytes(), 0, key.length());
            }
            for (int measure = 0; measure < cells.width(); measure++) {
                low[measure][row] = cells.get(row, measure);
            }
        }
        for (int percentile = 0; percentile < ranks.length; percentile++) {
            high[slotOf(percentile)] = new long[cells.size()];
            findBuckets(
                    percentile,
                    totals.histograms().get(plan.percentiles().get(percentile).distribution()));
        }
    }

    /** Those of some whole groups that may be in the answer, whatever other groups there are. */
    static PartialTotals contenders(Plan plan, SiteLocation place, PartialTotals totals) {
        PartialTotals kept = PartialTotals.empty(plan.view().shape());
        for (int row : new LocalQueryTotals(plan, place, totals).evaluate().contenders()) {
            kept.groups().add(totals.groups(), row);
        }
        List<Column.Type> types = plan.view().shape().keys();
        for (int distribution = 0; distribution < totals.histograms().size(); distribution++) {
            KeyedTotals histogram = totals.histograms().get(distribution);
            for (int cell = 0; cell < histogram.size(); cell++) {
                byte[] key = histogram.keys().get(cell);
                if (kept.groups().keys().find(key, 0, GroupKeyBuilder.skip(types, key)) != NumberedKeySet.ABSENT) {
                    kept.histograms().get(distribution).add(histogram, cell);
                }
            }
        }
        return kept;
    }

    /** The result is void after the next {@link #narrow}. */
    public Result evaluate() {
        return plan.evaluate(new BoundedGroups(keys, low, high, LargeSumBounds.between(cells, cells), null));
    }

    /** Empty once the result is exact. */
    List<DistributionValueRange> rangesToSplit(Result result) {
        asked.clear();
        int[] rows = result.undecided();
        for (int i = 0; i < rows.length && asked.size() < MAX_RANGES; i++) {
            for (int percentile = 0; percentile < ranks.length; percentile++) {
                askIfInexact(new Target(percentile, rows[i]));
            }
        }
        return List.copyOf(asked.keySet());
    }

    /** Takes the splits of the latest {@link #rangesToSplit}. */
    void narrow(List<RangeSplit> splits) {
        for (RangeSplit split : splits) {
            for (Target target : requireNonNull(asked.get(split.range()))) {
                if (split.pieces().stream().noneMatch(piece -> settle(target, piece))) {
                    throw new IllegalStateException("fewer values than were counted lie in " + split.range());
                }
            }
        }
    }

    /** Puts the site's name and region among the key's columns, where GROUP BY has them. */
    private void locate(byte[] viewKey, SiteLocation place, GroupKeyBuilder into) {
        int at = 0;
        for (Column column : plan.groupBy()) {
            if (column instanceof Column.Location location) {
                into.text(location.of(place));
            } else {
                int end = GroupKeyBuilder.skip(column.type(), viewKey, at);
                into.encoded(viewKey, at, end);
                at = end;
            }
        }
    }

    private void findBuckets(int percentile, KeyedTotals histogram) {
        Plan.Percentile wanted = plan.percentiles().get(percentile);
        Arrays.setAll(ranks[percentile], row -> wanted.rank(wanted.values().of(measure -> cells.get(row, measure))));
        int[] ascending = IntStream.range(0, histogram.size()).toArray();
        IntArrays.quickSort(ascending, histogram.keys()::compare);
        List<Column.Type> types = plan.view().keys().stream().map(Column::type).toList();
        var settled = new BitSet();
        for (int cell : ascending) {
            byte[] key = histogram.keys().get(cell);
            int groupEnd = GroupKeyBuilder.skip(types, key);
            int row = cells.keys().find(key, 0, groupEnd);
            int bucket = (int) GroupKeyBuilder.integerAt(key, groupEnd);
            var piece = new RangeSplit.Piece(
                    HistogramBuckets.low(bucket), HistogramBuckets.high(bucket), histogram.get(cell, 0));
            if (!settled.get(row) && settle(new Target(percentile, row), piece)) {
                settled.set(row);
            }
        }
    }

    /** Takes a group's pieces in ascending order, and says whether this is the one that holds the rank. */
    private boolean settle(Target target, RangeSplit.Piece piece) {
        if (ranks[target.percentile()][target.row()] > piece.count()) {
            ranks[target.percentile()][target.row()] -= piece.count();
            return false;
        }
        low[slotOf(target.percentile())][target.row()] = piece.low();
        high[slotOf(target.percentile())][target.row()] = piece.high();
        return true;
    }

    private void askIfInexact(Target target) {
        long least = low[slotOf(target.percentile())][target.row()];
        long most = high[slotOf(target.percentile())][target.row()];
        if (least < most) {
            int distribution = plan.percentiles().get(target.percentile()).distribution();
            var range = new DistributionValueRange(
                    distribution, new GroupKey(cells.keys().get(target.row())), least, most);
            asked.computeIfAbsent(range, _ -> new ArrayList<>()).add(target);
        }
    }

    private int slotOf(int percentile) {
        return cells.width() + percentile;
    }
}
