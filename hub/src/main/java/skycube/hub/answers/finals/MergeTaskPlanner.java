package skycube.hub.answers.finals;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.ViewShape;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.tails.GroupReader;
import skycube.hub.tails.KeyRangeMerger;
import skycube.hub.tails.PageRun;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.ListedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * Divides the merging of a plan's rows into tasks, one for each range of keys. Rows that need another order than the
 * view's groups take two passes. The first applies HAVING and LIMIT to each batch of groups and sorts what is left, and
 * the second merges those sorted runs.
 *
 * <pre>
 * key in the sort   the bytes of ORDER BY, the group's key, the length of the former
 * </pre>
 */
final class MergeTaskPlanner {
    /** A quarter of a million groups, which take about a tenth of a second. */
    private static final int LEAST_RANGE_PAGES = 64;

    private final Plan plan;
    private final boolean groupsByLocation;
    private final ViewShape mergedShape;
    private final ViewShape sortedShape;
    private final MergeInput input;
    private final long outputBytes;
    private final int rangePages;

    /** @param outputBytes about the most that one task's output may hold */
    MergeTaskPlanner(SharedPlan sharedPlan, MergeInput input, long outputBytes) {
        this.input = input;
        this.outputBytes = outputBytes;
        plan = sharedPlan.plan();
        groupsByLocation = sharedPlan.groupsByLocation();
        mergedShape = sharedPlan.mergedShape();
        sortedShape = new ViewShape(List.of(), PercentileReader.slotsOf(plan), 0);
        // The second pass holds a page of each range of the first, so the ranges must not be too many.
        rangePages = (int) Math.max(LEAST_RANGE_PAGES, 2 * Math.sqrt(input.pages()));
    }

    LargeFinalTask firstPass() {
        return LargeFinalTask.planning(() -> input.panels().stream()
                .flatMap(panel -> rangesOf(panel).map(groups -> taskFor(panel.place(), groups)))
                .toList());
    }

    /**
     * A range cannot know how many rows of the LIMIT the earlier ranges have used, so a plan with a limit has a single
     * range.
     */
    LargeFinalTask secondPass(List<PageRun> sortedRuns) {
        int pages = plan.limit().isPresent() ? Integer.MAX_VALUE : rangePages;
        return LargeFinalTask.planning(() ->
                KeyRangeMerger.split(sortedShape, sortedRuns, Optional.empty(), pages).stream()
                        .map(sorted -> writing(() -> rekeyed(sorted.next(), MergeTaskPlanner::withoutSortKey)))
                        .toList());
    }

    private Stream<GroupReader> rangesOf(MergeInput.Panel panel) {
        return KeyRangeMerger.split(
                        mergedShape,
                        panel.runs().get(),
                        Optional.of(plan.view().shape().keys()),
                        rangePages)
                .stream()
                .map(groups -> plan.percentiles().isEmpty() ? groups : new PercentileReader(plan, groups));
    }

    private LargeFinalTask taskFor(SiteLocation place, GroupReader groups) {
        if (plan.limit().isEmpty() && !plan.hasOrderBy() && !groupsByLocation) {
            return writing(groups);
        }
        GroupReader located =
                groupsByLocation ? () -> rekeyed(groups.next(), key -> BoundsMerger.keyOf(plan, key, place)) : groups;
        return new GroupSortingTask(located, this::underSortKeys, sortedShape, outputBytes);
    }

    private LargeFinalTask writing(GroupReader inOrder) {
        return new FinalPartsWritingTask(cutter -> addRows(inOrder.next(), cutter), outputBytes);
    }

    private boolean addRows(KeyedTotals lot, FinalStorageFormat.Cutter cutter) {
        int wanted = Math.min(lot.size(), plan.limit().orElse(Integer.MAX_VALUE) - cutter.rows());
        if (wanted > 0) {
            rowsOf(lot).inOrderOfGroups().page(0, wanted).forEach(cutter::add);
        }
        return wanted > 0;
    }

    /** Those of the groups that HAVING and LIMIT leave. */
    private KeyedTotals underSortKeys(KeyedTotals groups) {
        var placed = new KeyedTotals(sortedShape.folds(), NumberedKeySet.unindexed());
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

    private KeyedTotals rekeyed(KeyedTotals lot, UnaryOperator<byte[]> newKey) {
        var groups = new KeyedTotals(sortedShape.folds(), NumberedKeySet.unindexed());
        for (int row = 0; row < lot.size(); row++) {
            byte[] key = newKey.apply(lot.keys().get(row));
            groups.append(key, key.length, lot, row);
        }
        return groups;
    }

    private ListedGroups rowsOf(KeyedTotals groups) {
        long[][] totals = new long[groups.width()][groups.size()];
        for (int row = 0; row < groups.size(); row++) {
            for (int slot = 0; slot < totals.length; slot++) {
                totals[slot][row] = groups.get(row, slot);
            }
        }
        Result rows = plan.evaluate(
                new BoundedGroups(groups.keys(), totals, totals, LargeSumBounds.between(groups, groups), null));
        if (!rows.exact()) {
            throw new IllegalStateException("the totals of complete sites did not give exact rows");
        }
        return rows.listing().orElseThrow();
    }
}
