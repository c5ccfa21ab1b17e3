package skycube.hub.answers;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Fold;
import skycube.cube.Place;
import skycube.cube.aggregate.ExactValues;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.ExternalSort;
import skycube.hub.ledger.GroupReader;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.sql.Groups;
import skycube.sql.LargeSums;
import skycube.sql.ListedRows;
import skycube.sql.Listing;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * A plan's rows in their order, merged from a window's totals and tails. Unless the rows are the view's groups as they come, a
 * first pass puts each lot through HAVING and LIMIT, and sorts what is left on disk.
 *
 * <pre>
 * key in the sort   the bytes of ORDER BY, the group's key, the length of the former
 * </pre>
 */
final class MergedRows implements FinalRows {
    private record Panel(Place place, GroupReader groups) {}

    private final Plan plan;
    private final boolean groupsByLocation;
    private final List<Fold> slots;
    private final Deque<Panel> unsorted = new ArrayDeque<>();
    private final ExternalSort sort;
    private @Nullable GroupReader sorted;

    /**
     * @param windowTotals for a plan with percentiles, those of the {@link ExactValues}
     * @param sortSpace a number that no other merge under way has
     */
    MergedRows(
            SharedPlan sharedPlan,
            WindowStore windowStore,
            WindowTotals windowTotals,
            List<SiteContribution> contributions,
            int sortSpace) {
        plan = sharedPlan.plan();
        groupsByLocation = sharedPlan.groupsByLocation();
        slots = PercentileReader.slotsOf(plan);
        sort = windowStore.sortOf(windowTotals, sortSpace, slots);
        for (List<SiteContribution> panel : BoundsMerger.panels(plan, contributions)) {
            GroupReader groups = windowStore.sorted(windowTotals, panel);
            unsorted.add(new Panel(
                    panel.getFirst().place(),
                    sharedPlan.hasPercentiles() ? new PercentileReader(plan, groups) : groups));
        }
        if (plan.listsAll() && !plan.hasOrderBy() && !groupsByLocation) {
            sorted = unsorted.remove().groups;
        }
    }

    @Override
    public Optional<Runnable> prepareSome() {
        for (; !unsorted.isEmpty(); unsorted.remove()) {
            Panel panel = unsorted.element();
            Cells lot = panel.groups.next();
            if (lot.size() > 0) {
                Cells groups = groupsByLocation ? rekeyed(lot, key -> BoundsMerger.keyOf(plan, key, panel.place)) : lot;
                return Optional.of(sort.add(underSortKeys(groups)));
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean writeSome(FinalParts.Writer writer) {
        if (sorted == null) {
            GroupReader merged = sort.merged();
            sorted = () -> rekeyed(merged.next(), MergedRows::withoutSortKey);
        }
        Cells lot = sorted.next();
        int wanted = Math.min(lot.size(), plan.limit().orElse(Integer.MAX_VALUE) - writer.rows());
        if (wanted > 0) {
            Listing rows = rowsOf(lot);
            writer.add(
                    new ListedRows(wanted < rows.count() ? rows.sorted().part(0, wanted) : rows), 0, Integer.MAX_VALUE);
        }
        return wanted > 0;
    }

    /** Those of the groups that HAVING and LIMIT leave. */
    private Cells underSortKeys(Cells groups) {
        var placed = new Cells(slots);
        rowsOf(groups).forEachSortKey((place, row) -> {
            byte[] key = ByteBuffer.allocate(place.length + groups.keys().length(row) + Integer.BYTES)
                    .put(place)
                    .put(groups.keys().get(row))
                    .putInt(place.length)
                    .array();
            placed.merge(placed.row(key, 0, key.length), groups, row);
        });
        return placed;
    }

    private static byte[] withoutSortKey(byte[] key) {
        int end = key.length - Integer.BYTES;
        return Arrays.copyOfRange(key, ByteBuffer.wrap(key).getInt(end), end);
    }

    private Cells rekeyed(Cells lot, UnaryOperator<byte[]> newKey) {
        var groups = new Cells(slots);
        for (int row = 0; row < lot.size(); row++) {
            byte[] key = newKey.apply(lot.keys().get(row));
            groups.merge(groups.row(key, 0, key.length), lot, row);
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
