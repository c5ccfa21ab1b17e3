package skycube.site.uplink;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.wire.Bundle;
import skycube.wire.KeyBloomFilter;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** Keeps what the hubs want of one window and have not been sent, and takes that out of its withheld totals, the largest groups first. */
final class WantedGroups {
    /** A listing is owed its groups by their counts, and a ranking by a sum needs only far larger shares than those. */
    private static final double SUM_WEIGHT = 0.125;

    /** The most that a brief report takes, beside those that were asked for by name. */
    private static final int BRIEF_GROUPS = 5_000;

    /** What one report has of the window. */
    record Taken(PartialTotals totals, @Nullable Withheld withheld, List<RangeSplit> splits) {}

    private final SendPolicy policy;
    private final WindowThresholds thresholds;
    private final Supplier<GroupSelector> selectors;
    private final Set<GroupKey> names = new LinkedHashSet<>();
    private final BloomFilterAskHandler filters = new BloomFilterAskHandler();
    private final Deque<RangeSplit> splits = new ArrayDeque<>(0);

    /** Whether the thresholds may pass groups, or the bounds be tighter, although the window has no new records. */
    private boolean isPassDue;

    /** Wanted groups that the link had no room for; null if there are none. */
    private @Nullable RowsByWeight leftOver;

    /** The watched groups that the next report must name, if a shared block names the others. */
    private @Nullable List<GroupKey> unnamedWatched;

    /** @param selectors gives a selector over the window as it is at that moment */
    WantedGroups(SendPolicy policy, WindowThresholds thresholds, Supplier<GroupSelector> selectors) {
        this.policy = policy;
        this.thresholds = thresholds;
        this.selectors = selectors;
    }

    boolean isPressed() {
        return leftOver != null;
    }

    /** Call it when the window's table has lost its rows. */
    void forgetLeftOver() {
        leftOver = null;
    }

    /** Has a top-up look at the window again, if that is true. */
    void requirePassIf(boolean isNeeded) {
        isPassDue |= isNeeded;
    }

    void addNames(List<GroupKey> more) {
        names.addAll(more);
    }

    void addFilters(List<KeyBloomFilter> more) {
        filters.add(more);
    }

    void addSplits(List<RangeSplit> more) {
        splits.addAll(more);
    }

    /** A shared block of the next report names the other watched groups. */
    void nameOnly(List<GroupKey> watched) {
        unnamedWatched = watched;
    }

    /** A report has gone with caps alone, so all that is wanted is still owed. */
    void onCapsReported() {
        isPassDue = true;
        unnamedWatched = null;
    }

    /** About how many cells the names, filters and splits take, with so many further groups. */
    long cellsWith(int groups) {
        long cells = splits.size() + filters.backlog();
        if (groups > 0 || !names.isEmpty()) {
            WithheldTotals withheld = withheld();
            cells += (long) (names.stream().mapToDouble(withheld::cellsOf).sum() + groups * withheld.cellsPerGroup());
        }
        return Math.max(cells, isPassDue ? 1 : 0);
    }

    long cells() {
        return cellsWith(leftOver == null ? 0 : leftOver.size());
    }

    /** Those of what was asked for by name, or else of the heavy groups. */
    long urgentCells() {
        return cellsWith(leftOver == null || !names.isEmpty() ? 0 : leftOver.heavierThan(WindowOutbox.HEAVY_SHARE));
    }

    /**
     * Takes up to about that many cells. If there is no time for a pass over a large table, the report is <em>brief</em>: it looks
     * only at the groups that have grown, and a top-up follows.
     *
     * @param isChanged whether the window has changed since its last report
     */
    Taken take(int maxCells, boolean isChanged, boolean hasTime) {
        WithheldTotals withholding = withheld();
        boolean isLarge = withholding.mergedGroups() > WindowOutbox.MANY_GROUPS;
        boolean isBrief = !hasTime && isLarge;
        boolean isQuiet = !isChanged && !isPassDue;
        boolean isLongBacklog = isQuiet && leftOver != null && leftOver.heavierThan(WindowOutbox.HEAVY_SHARE) == 0;
        boolean isFewOfMany = isQuiet && leftOver == null && isLarge;
        List<SendThreshold> inForce = thresholds.inForce();
        filters.read(withholding, names::add);
        List<GroupKey> named = takeNames(maxCells, isChanged);
        int groups = groupsWithin(
                maxCells - named.stream().mapToDouble(withholding::cellsOf).sum() / 2);
        PartialTotals taken =
                withholding.take(isBrief ? takeGrownRows(groups, isChanged) : takeRows(groups, isChanged), named);
        if (withholding.groups() == 0) {
            names.clear();
            leftOver = null;
        }
        Withheld withheld = withholding.withRelativeCaps(
                isBrief
                        ? withholding.quickBounds()
                        : withholding.bounds(isPressed(), isFewOfMany || (isLongBacklog && isPressed())),
                inForce);
        if (withheld != null && names.isEmpty() && !withholding.isSummarized()) {
            withheld = withheld.within(filters.takeReply());
        }
        isPassDue = isBrief;
        return new Taken(taken, withheld, takeSplits(1 + maxCells / RangeSplit.WAYS));
    }

    private WithheldTotals withheld() {
        return selectors.get().withholding();
    }

    private int groupsWithin(double cells) {
        return (int) Math.max(
                policy.isShortListing() ? Bundle.MAX_CONSTANTS : 1,
                cells / withheld().cellsPerGroup());
    }

    private int[] takeGrownRows(int most, boolean isChanged) {
        leftOver = null;
        return RowsByWeight.largest(
                thresholds.wantedOf(withheld()::grownRows, isChanged), Math.min(most, BRIEF_GROUPS), weights());
    }

    private int[] takeRows(int most, boolean isChanged) {
        if (isChanged || isPassDue) {
            BitSet wanted = thresholds.wantedOf(() -> withheld().cells().allRows(), isChanged || isPressed());
            leftOver = wanted.cardinality() > most ? new RowsByWeight(wanted, weights()) : null;
            if (leftOver == null) {
                return wanted.stream().toArray();
            }
        }
        int[] rows = leftOver == null ? new int[0] : leftOver.take(most);
        leftOver = leftOver == null || leftOver.size() == 0 ? null : leftOver;
        return rows;
    }

    /** Each name is counted by its own length: a flood's long names must not ration the short ones that readers watch. */
    private List<GroupKey> takeNames(int maxCells, boolean isChanged) {
        if (isChanged && (selectors.get().isSealed() || !policy.holdsBackOpenWindows())) {
            names.addAll(requireNonNullElse(unnamedWatched, policy.watched()));
        }
        unnamedWatched = null;
        WithheldTotals withheld = withheld();
        var taken = new ArrayList<GroupKey>();
        double cells = 0;
        for (var queue = names.iterator(); queue.hasNext() && cells < maxCells; queue.remove()) {
            taken.add(queue.next());
            cells += withheld.cellsOf(taken.getLast());
        }
        return taken;
    }

    private List<RangeSplit> takeSplits(int most) {
        var taken = new ArrayList<RangeSplit>();
        for (long bytes = 0; !splits.isEmpty() && taken.size() < most && bytes < Status.MAX_DETAIL_BYTES / 2; ) {
            taken.add(splits.remove());
            bytes += taken.getLast().bytes();
        }
        return taken;
    }

    /** By row, how much sending a group would tighten the answer: its greatest share of the window's records or of any sum. */
    private IntToDoubleFunction weights() {
        long[] totals = selectors.get().totals();
        KeyedTotals cells = withheld().cells();
        return row -> {
            double weight = 0;
            for (int measure = 0; measure < totals.length; measure++) {
                if (measure == 0 || cells.fold(measure) == Fold.SUM) {
                    double share = cells.get(row, measure) / (1.0 + totals[measure]);
                    weight = Math.max(weight, measure == 0 ? share : SUM_WEIGHT * share);
                }
            }
            return weight;
        };
    }
}
