package skycube.hub.evidence;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.hub.ledger.MergedTotals;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * Merges the sites' totals into bounds on one plan's groups in one window. A site knows nothing of GROUP BY site or
 * region. So sites are merged in <em>panels</em>, one for each such location, and only then are the locations put into
 * the keys.
 */
public final class BoundsMerger {
    private static final SiteLocation NOWHERE = new SiteLocation("", "");

    /** Thousands of sites' totals below this add up without overflow. */
    private static final long SAFE_TOTAL = 1L << 50;

    private final Plan plan;
    private final NumberedKeySet windowKeys;
    private final List<List<SiteContribution>> panels;
    private final JoinedBounds joined;
    private final RatioPruning pruning;
    private BoundedGroups groups;

    /** Reads the window's totals, which must not change meanwhile. Afterwards {@link #groups} no longer depends on it. */
    public BoundsMerger(Plan plan, NumberedKeySet windowKeys, List<SiteContribution> contributions) {
        this.plan = plan;
        this.windowKeys = windowKeys.snapshot();
        panels = panels(plan, contributions);
        joined = JoinedBounds.of(
                plan.groupBy(), plan.view().keys(), this.windowKeys, mergePanels(this::merge), unseen());
        groups = joined.groups();
        pruning = new RatioPruning(plan, panels, this.windowKeys.size());
    }

    /** For a member of a bundle. Only its {@link #groups} and {@link #panels} are of use: its rows have no numbers or names at the sites. */
    public BoundsMerger(Plan plan, BundleSlice slice, List<SiteContribution> contributions) {
        this.plan = plan;
        windowKeys = slice.keys();
        panels = panels(plan, contributions);
        List<GroupBounds> merged = mergePanels(slice::merge);
        long[] caps = slice.capsOfUnseen(merged);
        joined = JoinedBounds.of(
                plan.groupBy(), plan.view().keys(), windowKeys, merged, caps[0] == 0 ? null : within(plan, caps));
        groups = joined.groups();
        pruning = new RatioPruning(plan, List.of(), 0);
    }

    private List<GroupBounds> mergePanels(BiFunction<SiteLocation, List<SiteContribution>, GroupBounds> merger) {
        return panels.isEmpty()
                ? List.of(merger.apply(NOWHERE, List.of()))
                : panels.stream()
                        .map(panel -> merger.apply(panel.getFirst().place(), panel))
                        .toList();
    }

    /** Returns the plan's result, given the window's totals by measure if they are known. The {@link #groups} then lack those that a relative cap keeps out of it. */
    public Result evaluate(long @Nullable [] totals) {
        if (totals == null) {
            return plan.evaluate(groups);
        }
        Result result = plan.evaluate(groups.withTotals(totals));
        if (result.exact() || pruning.isEmpty()) {
            return result;
        }
        groups = pruning.prune(joined, result, totals);
        return plan.evaluate(groups);
    }

    /** Gives one percentile of a group, by its number in the window's keys. It is negative if the group has no values. */
    public interface Percentiles {
        long of(int percentile, int group);
    }

    /** Makes one panel's percentiles exact. Call it before {@link #evaluate}. */
    public void setPercentiles(int panel, Percentiles exact) {
        int firstSlot = plan.view().measures().size();
        for (int row = 0; row < groups.low()[0].length; row++) {
            for (int i = 0; joined.panel(row) == panel && i < plan.percentiles().size(); i++) {
                long value = exact.of(i, windowRow(row));
                if (value >= 0) {
                    groups.low()[firstSlot + i][row] = value;
                    groups.high()[firstSlot + i][row] = value;
                }
            }
        }
    }

    /** The window's groups, whichever sites have sent them. */
    public NumberedKeySet windowKeys() {
        return windowKeys;
    }

    public BoundedGroups groups() {
        return groups;
    }

    /** A row of the groups, as the window's keys number it. */
    public int windowRow(int row) {
        return joined.sourceRow(row);
    }

    /** A row of the groups, as the sites name it. */
    public GroupKey name(int row) {
        return new GroupKey(windowKeys.get(windowRow(row)));
    }

    /** The sites whose records make up that row. */
    public List<SiteContribution> contributions(int row) {
        return panels.get(joined.panel(row));
    }

    public List<List<SiteContribution>> panels() {
        return panels;
    }

    public static List<List<SiteContribution>> panels(Plan plan, List<SiteContribution> contributions) {
        if (plan.groupBy().stream().noneMatch(Column.Location.class::isInstance)) {
            return contributions.isEmpty() ? List.of() : List.of(contributions);
        }
        Function<SiteLocation, String> locationOf = locatorOf(plan);
        var panels = new LinkedHashMap<String, List<SiteContribution>>();
        for (SiteContribution site : contributions) {
            panels.computeIfAbsent(locationOf.apply(site.place()), _ -> new ArrayList<>(1))
                    .add(site);
        }
        return List.copyOf(panels.values());
    }

    /** Gives the finest that GROUP BY says of where a site is. Sites with equal locations make one panel. */
    public static Function<SiteLocation, String> locatorOf(Plan plan) {
        if (plan.groupBy().contains(Column.Location.site)) {
            return SiteLocation::site;
        }
        return plan.groupBy().contains(Column.Location.region) ? SiteLocation::region : _ -> "";
    }

    /** A group's key as GROUP BY has it, from its key in the view and a site of its panel. */
    public static byte[] keyOf(Plan plan, byte[] viewKey, SiteLocation place) {
        return JoinedBounds.keyOf(plan.groupBy(), plan.view().keys(), viewKey, place);
    }

    /** The bounds of a group that nobody has named, if no panel withholds more of any one group than those caps. */
    public static BoundedGroups.Bounds within(Plan plan, long[] caps) {
        List<View.Measure> measures = plan.view().measures();
        long[] low = new long[measures.size() + plan.percentiles().size()];
        long[] high = new long[low.length];
        Arrays.fill(high, Fold.UNBOUNDED);
        for (int measure = 0; measure < measures.size(); measure++) {
            Fold fold = measures.get(measure).fold();
            low[measure] = fold == Fold.MIN ? caps[measure] : fold.identity();
            high[measure] = fold == Fold.MIN ? fold.identity() : caps[measure];
        }
        low[0] = 1;
        return new BoundedGroups.Bounds(low, high);
    }

    private BoundedGroups.@Nullable Bounds unseen() {
        ViewShape shape = plan.view().shape();
        long[] furthest = shape.identities();
        for (List<SiteContribution> panel : panels) {
            long[] caps = shape.identities();
            for (SiteContribution contribution : panel) {
                if (contribution.caps() instanceof long[] more) {
                    Arrays.setAll(caps, measure -> shape.folds().get(measure).merge(caps[measure], more[measure]));
                }
            }
            BloomFilteredCaps.of(shape, panel).ifPresent(filtered -> filtered.narrowUnseen(caps));
            Arrays.setAll(furthest, measure -> shape.folds().get(measure).furthest(furthest[measure], caps[measure]));
        }
        return furthest[0] == 0 ? null : within(plan, furthest);
    }

    static List<SiteTotals> totalsOf(List<SiteContribution> panel) {
        return panel.stream()
                .map(SiteContribution::siteTotals)
                .filter(Objects::nonNull)
                .toList();
    }

    private GroupBounds merge(SiteLocation place, List<SiteContribution> panel) {
        ViewShape shape = plan.view().shape();
        List<SiteTotals> allSiteTotals = totalsOf(panel);
        long[][] known =
                GroupBounds.empty(shape, shape.width() + plan.percentiles().size(), windowKeys.size());
        MergedTotals.addUp(allSiteTotals, known);
        long[][] furthest = allSiteTotals.stream().allMatch(siteTotals -> siteTotals.caps() == null)
                ? known
                : furthest(allSiteTotals, shape, known);
        BloomFilteredCaps.of(shape, panel).ifPresent(filtered -> filtered.narrow(windowKeys, furthest));
        GroupBounds intervals =
                GroupBounds.between(place, shape, known, furthest, largeSums(allSiteTotals, shape, furthest));
        PercentileBounds.bound(plan, allSiteTotals, windowKeys, intervals);
        return intervals;
    }

    /** Adds up again, in full, each sum whose high end has stopped at the greatest long. */
    private static LargeSumBounds largeSums(List<SiteTotals> allSiteTotals, ViewShape shape, long[][] furthest) {
        var large = new LargeSumBounds();
        for (int measure = 0; measure < shape.width(); measure++) {
            long[] column = furthest[measure];
            for (int group = 0; shape.folds().get(measure) == Fold.SUM && group < column.length; group++) {
                if (column[group] == Fold.UNBOUNDED) {
                    BigInteger low = BigInteger.ZERO;
                    BigInteger high = BigInteger.ZERO;
                    for (SiteTotals siteTotals : allSiteTotals) {
                        low = low.add(siteTotals.leastSum(group, measure));
                        high = high.add(siteTotals.greatestSum(group, measure));
                    }
                    large.put(measure, group, low, high);
                }
            }
        }
        return large;
    }

    private long[][] furthest(List<SiteTotals> allSiteTotals, ViewShape shape, long[][] known) {
        long[][] furthest = GroupBounds.empty(shape, known.length, windowKeys.size());
        for (int measure = 0; measure < shape.width(); measure++) {
            int which = measure;
            Fold fold = shape.folds().get(measure);
            if (fold.isAdditive() && allSiteTotals.stream().allMatch(siteTotals -> isSafeToAdd(siteTotals, which))) {
                addUp(allSiteTotals, measure, known[measure], furthest[measure]);
            } else {
                allSiteTotals.forEach(siteTotals -> mergeIn(siteTotals, which, fold, furthest[which]));
            }
        }
        return furthest;
    }

    private static boolean isSafeToAdd(SiteTotals siteTotals, int measure) {
        return siteTotals.total(measure) < SAFE_TOTAL
                && !(siteTotals.caps() instanceof long[] caps && caps[measure] >= SAFE_TOTAL);
    }

    /** Gives every row what is known and all the caps, less those of the sites that have sent it. */
    private static void addUp(List<SiteTotals> allSiteTotals, int measure, long[] known, long[] column) {
        long allCaps = 0;
        for (SiteTotals siteTotals : allSiteTotals) {
            if (siteTotals.caps() instanceof long[] caps) {
                allCaps += caps[measure];
                siteTotals.addSlackLessCap(measure, column);
            }
        }
        for (int row = 0; row < column.length; row++) {
            column[row] += known[row] + allCaps;
        }
    }

    private static void mergeIn(SiteTotals siteTotals, int measure, Fold fold, long[] column) {
        var named = new BitSet();
        for (int row = 0; row < siteTotals.groups().size(); row++) {
            int group = (int) siteTotals.groups().number(row);
            column[group] = fold.merge(column[group], siteTotals.furthest(row, measure));
            named.set(group);
        }
        if (siteTotals.caps() instanceof long[] caps) {
            GroupBounds.widen(column, fold, caps[measure], named);
        }
    }
}
