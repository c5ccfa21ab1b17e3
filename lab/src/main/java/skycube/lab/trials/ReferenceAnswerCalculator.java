package skycube.lab.trials;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.SiteLocation;
import skycube.hub.model.Answer;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.sql.Row;
import skycube.wire.ClusterLayout;

/**
 * Works out an answer from the sites' totals, with nothing withheld and no link between. It shares the aggregation and
 * the SQL with the system, which other tests judge, and knows a percentile only to its bucket.
 */
final class ReferenceAnswerCalculator {
    private static final int ROWS = 2_000;

    private final Plan plan;
    private final int count;
    private final List<Row> rows;

    ReferenceAnswerCalculator(Plan plan, Answer answer, Setup setup) {
        this.plan = plan;
        PartialTotals all = PartialTotals.empty(plan.view().shape());
        for (Answer.Coverage coverage : answer.sites()) {
            ClusterLayout.Site site = setup.layout().site(coverage.site()).orElseThrow();
            PartialTotals part =
                    setup.cube(site, Runnable::run, () -> 0).totals(plan.view(), answer.window(), coverage.through());
            add(part.groups(), site.place(), all.groups());
            for (int index = 0; index < part.histograms().size(); index++) {
                add(part.histograms().get(index), site.place(), all.histograms().get(index));
            }
        }
        Result truth = plan.evaluate(groups(all));
        count = truth.count();
        rows = truth.page(0, ROWS);
    }

    /** What is wrong with the answer's first rows, if anything. */
    Optional<String> objection(Answer answer) {
        List<Row> shown = answer.rows().page(0, ROWS);
        if (answer.exact()) {
            return answer.rows().count() != count
                    ? Optional.of(
                            "it has %d rows, not %d".formatted(answer.rows().count(), count))
                    : IntStream.range(0, rows.size())
                            .filter(row -> !agree(shown.get(row), rows.get(row)))
                            .mapToObj(row -> shown.get(row) + " should be " + rows.get(row))
                            .findFirst();
        }
        Map<List<Row.Value>, Row> byKey = rows.stream().collect(Collectors.toMap(this::keyOf, row -> row));
        return shown.stream()
                .filter(row ->
                        byKey.get(keyOf(row)) instanceof Row real ? !agree(row, real) : !row.maybe() && count <= ROWS)
                .map(row -> row + " should be " + byKey.get(keyOf(row)))
                .findFirst();
    }

    /** The share of a ranking's true rows that the answer lists. */
    double recall(Answer answer) {
        Set<List<Row.Value>> listed =
                answer.rows().page(0, ROWS).stream().map(this::keyOf).collect(Collectors.toSet());
        return rows.stream()
                .mapToInt(row -> listed.contains(keyOf(row)) ? 1 : 0)
                .average()
                .orElse(1);
    }

    private List<Row.Value> keyOf(Row row) {
        return plan.keyOutputs().stream()
                .map(name -> row.values().get(plan.outputs().indexOf(name)))
                .toList();
    }

    /** Puts the site's location into each key, where GROUP BY has it. A histogram's bucket stays at the end. */
    private void add(KeyedTotals cells, SiteLocation place, KeyedTotals into) {
        var key = new GroupKeyBuilder();
        for (int row = 0; row < cells.size(); row++) {
            byte[] source = cells.keys().get(row);
            key.clear();
            for (Column column : plan.groupBy()) {
                if (column instanceof Column.Location location) {
                    key.text(location.of(place));
                } else {
                    int index = plan.view().keys().indexOf(column);
                    key.encoded(source, offset(source, index), offset(source, index + 1));
                }
            }
            key.encoded(source, offset(source, plan.view().keys().size()), source.length);
            into.merge(into.row(key), cells, row);
        }
    }

    private int offset(byte[] key, int columns) {
        int offset = 0;
        for (Column column : plan.view().keys().subList(0, columns)) {
            offset = GroupKeyBuilder.skip(column.type(), key, offset);
        }
        return offset;
    }

    private BoundedGroups groups(PartialTotals all) {
        KeyedTotals cells = all.groups();
        int measures = plan.view().measures().size();
        long[][] low = new long[measures + plan.percentiles().size()][];
        long[][] high = new long[low.length][];
        for (int slot = 0; slot < low.length; slot++) {
            int at = slot;
            if (slot < measures) {
                low[slot] = IntStream.range(0, cells.size())
                        .mapToLong(row -> cells.get(row, at))
                        .toArray();
                high[slot] = low[slot];
            } else {
                int[] buckets = IntStream.range(0, cells.size())
                        .map(row -> bucket(all, row, plan.percentiles().get(at - measures)))
                        .toArray();
                low[slot] =
                        Arrays.stream(buckets).mapToLong(HistogramBuckets::low).toArray();
                high[slot] =
                        Arrays.stream(buckets).mapToLong(HistogramBuckets::high).toArray();
            }
        }
        return new BoundedGroups(cells.keys(), low, high, LargeSumBounds.between(cells, cells), null);
    }

    private static int bucket(PartialTotals all, int row, Plan.Percentile percentile) {
        KeyedTotals histogram = all.histograms().get(percentile.distribution());
        long left =
                percentile.rank(percentile.values().of(measure -> all.groups().get(row, measure)));
        int bucket = -1;
        while (left > 0 && bucket < HistogramBuckets.COUNT - 1) {
            int cell = histogram
                    .keys()
                    .find(new GroupKeyBuilder()
                            .encoded(all.groups().keys(), row)
                            .integer(++bucket)
                            .toArray());
            left -= cell == NumberedKeySet.ABSENT ? 0 : histogram.get(cell, 0);
        }
        return bucket;
    }

    private static boolean agree(Row shown, Row real) {
        return IntStream.range(0, real.values().size()).allMatch(index -> {
            Row.Value one = shown.values().get(index);
            Row.Value other = real.values().get(index);
            return one instanceof Row.Exact && other instanceof Row.Exact
                    ? one.equals(other)
                    : !(low(one) > high(other) || low(other) > high(one));
        });
    }

    private static double low(Row.Value value) {
        return number(value instanceof Row.Bounded bounded ? bounded.low() : ((Row.Exact) value).value());
    }

    private static double high(Row.Value value) {
        return number(value instanceof Row.Bounded bounded ? bounded.high() : ((Row.Exact) value).value());
    }

    /** No comparison holds for a null, or for an end that is no limit. */
    private static double number(@Nullable Object value) {
        return value instanceof Number number ? number.doubleValue() : Double.NaN;
    }
}
