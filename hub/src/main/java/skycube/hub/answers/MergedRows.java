package skycube.hub.answers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Place;
import skycube.cube.Shape;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.tails.GroupReader;
import skycube.hub.tails.PageRun;
import skycube.hub.tails.RangeReader;
import skycube.sql.Groups;
import skycube.sql.LargeSums;
import skycube.sql.Listing;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * Divides the merging of a plan's rows into tasks, one for each range of keys. Unless the rows keep the order of the view's
 * groups, a first pass puts each lot through HAVING and LIMIT and sorts what is left, and a second merges those runs.
 *
 * <pre>
 * key in the sort   the bytes of ORDER BY, the group's key, the length of the former
 * </pre>
 */
final class MergedRows {
    /** A quarter of a million groups, which take about a tenth of a second. */
    private static final int LEAST_RANGE_PAGES = 64;

    private final Plan plan;
    private final boolean groupsByLocation;
    private final Shape mergedShape;
    private final Shape sortedShape;
    private final MergeInput input;
    private final long outputBytes;
    private final int rangePages;

    /** @param outputBytes about the most that one task's output may hold */
    MergedRows(SharedPlan sharedPlan, MergeInput input, long outputBytes) {
        this.input = input;
        this.outputBytes = outputBytes;
        plan = sharedPlan.plan();
        groupsByLocation = sharedPlan.groupsByLocation();
        mergedShape = sharedPlan.mergedShape();
        sortedShape = new Shape(List.of(), PercentileReader.slotsOf(plan), 0);
        // The second pass holds a page of each range of the first, so the ranges must not be too many.
        rangePages = (int) Math.max(LEAST_RANGE_PAGES, 2 * Math.sqrt(input.pages()));
    }

    FinalTask firstPass() {
        return FinalTask.planning(() -> input.panels().stream()
                .flatMap(panel -> rangesOf(panel).map(groups -> taskFor(panel.place(), groups)))
                .toList());
    }

    /** Only the ranges before it could tell one how many rows LIMIT leaves it, so a plan with a limit has a single range. */
    FinalTask secondPass(List<PageRun> sortedRuns) {
        int pages = plan.limit().isPresent() ? Integer.MAX_VALUE : rangePages;
        return FinalTask.planning(() -> RangeReader.split(sortedShape, sortedRuns, Optional.empty(), pages).stream()
                .map(sorted -> writing(() -> rekeyed(sorted.next(), MergedRows::withoutSortKey)))
                .toList());
    }

    private Stream<GroupReader> rangesOf(MergeInput.Panel panel) {
        return RangeReader.split(
                        mergedShape,
                        panel.runs().get(),
                        Optional.of(plan.view().shape().keys()),
                        rangePages)
                .stream()
                .map(groups -> plan.percentiles().isEmpty() ? groups : new PercentileReader(plan, groups));
    }

    private FinalTask taskFor(Place place, GroupReader groups) {
        if (plan.limit().isEmpty() && !plan.hasOrderBy() && !groupsByLocation) {
            return writing(groups);
        }
        GroupReader located =
                groupsByLocation ? () -> rekeyed(groups.next(), key -> BoundsMerger.keyOf(plan, key, place)) : groups;
        return new SortingTask(located, this::underSortKeys, sortedShape, outputBytes);
    }

    private FinalTask writing(GroupReader inOrder) {
        return new WritingTask(cutter -> addRows(inOrder.next(), cutter), outputBytes);
    }

    private boolean addRows(Cells lot, FinalParts.Cutter cutter) {
        int wanted = Math.min(lot.size(), plan.limit().orElse(Integer.MAX_VALUE) - cutter.rows());
        if (wanted > 0) {
            rowsOf(lot).inOrderOfGroups().page(0, wanted).forEach(cutter::add);
        }
        return wanted > 0;
    }

    /** Those of the groups that HAVING and LIMIT leave. */
    private Cells underSortKeys(Cells groups) {
        var placed = new Cells(sortedShape.folds(), Keys.unindexed());
        rowsOf(groups).forEachSortKey((place, row) -> {
            byte[] key = ByteBuffer.allocate(place.length + groups.keys().length(row) + Integer.BYTES)
                    .put(place)
                    .put(groups.keys().get(row))
                    .putInt(place.length)
                    .array();
            placed.append(key, key.length, groups, row);
        });
        return placed;
    }

    private static byte[] withoutSortKey(byte[] key) {
        int end = key.length - Integer.BYTES;
        return Arrays.copyOfRange(key, ByteBuffer.wrap(key).getInt(end), end);
    }

    private Cells rekeyed(Cells lot, UnaryOperator<byte[]> newKey) {
        var groups = new Cells(sortedShape.folds(), Keys.unindexed());
        for (int row = 0; row < lot.size(); row++) {
            byte[] key = newKey.apply(lot.keys().get(row));
            groups.append(key, key.length, lot, row);
        }
        return groups;
    }

    private Listing rowsOf(Cells groups) {
        long[][] totals = new long[groups.width()][groups.size()];
        for (int row = 0; row < groups.size(); row++) {
            for (int slot = 0; slot < totals.length; slot++) {
                totals[slot][row] = groups.get(row, slot);
            }
        }
        Result rows = plan.evaluate(new Groups(groups.keys(), totals, totals, LargeSums.between(groups, groups), null));
        if (!rows.exact()) {
            throw new IllegalStateException("the totals of complete sites did not give exact rows");
        }
        return rows.listing().orElseThrow();
    }
}
