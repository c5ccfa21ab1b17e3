package skycube.hub.evidence;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Keys;
import skycube.cube.Name;
import skycube.cube.Place;
import skycube.cube.Shape;
import skycube.cube.View;
import skycube.hub.ledger.MergedTotals;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.sql.Groups;
import skycube.sql.LargeSums;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * One plan's groups in one window. A site knows nothing of GROUP BY site or region, so sites are merged in
 * <em>panels</em>, one for each such location, and only then are the locations put into the keys.
 */
public final class BoundsMerger {
    private static final Place NOWHERE = new Place("", "");

    /** Thousands of sites' totals below this add up without overflow. */
    private static final long SAFE_TOTAL = 1L << 50;

    private final Plan plan;
    private final Keys windowKeys;
    private final List<List<SiteContribution>> panels;
    private final Joined joined;
    private final RatioPruning pruning;
    private Groups groups;

    /** Reads the window's totals, which must not change meanwhile. Afterwards {@link #groups} no longer depends on it. */
    public BoundsMerger(Plan plan, Keys windowKeys, List<SiteContribution> contributions) {
        this.plan = plan;
        this.windowKeys = windowKeys.snapshot();
        panels = panels(plan, contributions);
        joined = Joined.of(
                plan.groupBy(),
                plan.view().keys(),
                this.windowKeys,
                panels.isEmpty()
                        ? List.of(merge(NOWHERE, List.of()))
                        : panels.stream()
                                .map(panel -> merge(panel.getFirst().place(), panel))
                                .toList(),
                unseen());
        groups = joined.groups();
        pruning = new RatioPruning(plan, panels, this.windowKeys.size());
    }

    /** Returns the plan's result, given the window's totals by measure. The {@link #groups} then lack those that a relative cap keeps out of it. */
    public Result evaluate(long[] totals) {
        Result result = plan.evaluate(groups.withTotals(totals));
        if (result.exact() || pruning.isEmpty()) {
            return result;
        }
        groups = pruning.prune(joined, result, totals);
        return plan.evaluate(groups);
    }

    public Groups groups() {
        return groups;
    }

    /** A row of the groups, as the window's keys number it. */
    public int windowRow(int row) {
        return joined.sourceRow(row);
    }

    /** A row of the groups, as the sites name it. */
    public Name name(int row) {
        return new Name(windowKeys.get(windowRow(row)));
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
        Function<Place, String> locationOf = locatorOf(plan);
        var panels = new LinkedHashMap<String, List<SiteContribution>>();
        for (SiteContribution site : contributions) {
            panels.computeIfAbsent(locationOf.apply(site.place()), _ -> new ArrayList<>(1))
                    .add(site);
        }
        return List.copyOf(panels.values());
    }

    /** Gives the finest that GROUP BY says of where a site is. Sites with equal locations make one panel. */
    public static Function<Place, String> locatorOf(Plan plan) {
        if (plan.groupBy().contains(Column.Location.site)) {
            return Place::site;
        }
        return plan.groupBy().contains(Column.Location.region) ? Place::region : _ -> "";
    }

    /** A group's key as GROUP BY has it, from its key in the view and a site of its panel. */
    public static byte[] keyOf(Plan plan, byte[] viewKey, Place place) {
        return Joined.keyOf(plan.groupBy(), plan.view().keys(), viewKey, place);
    }

    /** The bounds of a group that nobody has named, if no panel withholds more of any one group than those caps. */
    public static Groups.Bounds within(Plan plan, long[] caps) {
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
        return new Groups.Bounds(low, high);
    }

    private Groups.@Nullable Bounds unseen() {
        Shape shape = plan.view().shape();
        long[] furthest = shape.identities();
        for (List<SiteContribution> panel : panels) {
            long[] caps = shape.identities();
            for (SiteContribution contribution : panel) {
                if (contribution.caps() instanceof long[] more) {
                    Arrays.setAll(caps, measure -> shape.folds().get(measure).merge(caps[measure], more[measure]));
                }
            }
            FilteredCaps.of(shape, panel).ifPresent(filtered -> filtered.narrowUnseen(caps));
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

    private Intervals merge(Place place, List<SiteContribution> panel) {
        Shape shape = plan.view().shape();
        List<SiteTotals> allSiteTotals = totalsOf(panel);
        long[][] known =
                Intervals.empty(shape, shape.width() + plan.percentiles().size(), windowKeys.size());
        MergedTotals.addUp(allSiteTotals, known);
        long[][] furthest = allSiteTotals.stream().allMatch(siteTotals -> siteTotals.caps() == null)
                ? known
                : furthest(allSiteTotals, shape, known);
        FilteredCaps.of(shape, panel).ifPresent(filtered -> filtered.narrow(windowKeys, furthest));
        Intervals intervals =
                Intervals.between(place, shape, known, furthest, largeSums(allSiteTotals, shape, furthest));
        Percentiles.bound(plan, allSiteTotals, windowKeys, intervals);
        return intervals;
    }

    /** Adds up again, in full, each sum whose high end has stopped at the greatest long. */
    private static LargeSums largeSums(List<SiteTotals> allSiteTotals, Shape shape, long[][] furthest) {
        var large = new LargeSums();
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

    private long[][] furthest(List<SiteTotals> allSiteTotals, Shape shape, long[][] known) {
        long[][] furthest = Intervals.empty(shape, known.length, windowKeys.size());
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
            Intervals.widen(column, fold, caps[measure], named);
        }
    }
}
