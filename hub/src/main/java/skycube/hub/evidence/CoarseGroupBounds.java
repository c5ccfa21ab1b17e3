package skycube.hub.evidence;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.cube.Coarsener;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.Plan;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Withheld;

/**
 * Bounds the totals of the coarser groups, such as parent domains, of which the sites withhold the most. In a flood
 * those are its victims. A site's part is what it has delivered of such a group plus what it withholds of it.
 */
public final class CoarseGroupBounds {
    private final ViewShape shape;
    private final NumberedKeySet parents = new NumberedKeySet();
    private final int[] parentOfGroup;

    private CoarseGroupBounds(ViewShape shape, Coarsener coarsener, NumberedKeySet windowKeys, List<Coarse> named) {
        this.shape = shape;
        named.forEach(coarse -> IntStream.range(0, coarse.cells().size())
                .forEach(row -> parents.add(coarse.cells().keys(), row)));
        parentOfGroup = new int[windowKeys.size()];
        for (int group = 0; group < parentOfGroup.length; group++) {
            GroupKeyBuilder parent = coarsener.of(windowKeys, group);
            parentOfGroup[group] = parents.find(parent.bytes(), 0, parent.length());
        }
    }

    /** The groups of {@code rolledUp}, or empty if no site has sent coarse totals. */
    public static Optional<BoundedGroups> of(
            Schema schema, Plan plan, Plan rolledUp, NumberedKeySet windowKeys, List<SiteContribution> contributions) {
        List<Coarse> named = contributions.stream()
                .filter(contribution -> contribution.caps() != null)
                .flatMap(contribution -> coarseOf(contribution).stream())
                .toList();
        if (named.isEmpty()) {
            return Optional.empty();
        }
        var coarsener = new Coarsener(schema, plan.view().keys());
        var rollups = new CoarseGroupBounds(plan.view().shape(), coarsener, windowKeys, named);
        List<GroupBounds> panels = BoundsMerger.panels(plan, contributions).stream()
                .map(panel -> rollups.merge(panel, plan.percentiles().size()))
                .toList();
        return Optional.of(JoinedBounds.of(rolledUp.groupBy(), coarsener.columns(), rollups.parents, panels, null)
                .groups());
    }

    public static Optional<Coarse> coarseOf(SiteContribution contribution) {
        return Optional.ofNullable(contribution.siteTotals())
                .map(SiteTotals::withheld)
                .map(Withheld::coarse);
    }

    private GroupBounds merge(List<SiteContribution> panel, int percentiles) {
        List<SiteTotals> allSiteTotals = panel.stream()
                .map(SiteContribution::siteTotals)
                .filter(Objects::nonNull)
                .toList();
        Totals known = totalsOf(allSiteTotals);
        var furthest = new Totals(shape.folds());
        IntStream.range(0, known.size()).forEach(parent -> furthest.merge(furthest.ensure(parent), known, parent));
        allSiteTotals.stream()
                .map(SiteTotals::withheld)
                .filter(Objects::nonNull)
                .forEach(withheld -> widen(furthest, withheld));
        long[][] high = columns(furthest, percentiles);
        Arrays.stream(high, shape.width(), high.length).forEach(slot -> Arrays.fill(slot, Fold.UNBOUNDED));
        return GroupBounds.between(
                panel.getFirst().place(),
                shape,
                columns(known, percentiles),
                high,
                LargeSumBounds.between(known, furthest));
    }

    /** By parent, what the sites have delivered and what they say that they withhold. */
    private Totals totalsOf(List<SiteTotals> allSiteTotals) {
        var totals = new Totals(shape.folds());
        IntStream.range(0, parents.size()).forEach(totals::ensure);
        for (SiteTotals siteTotals : allSiteTotals) {
            SiteTotalsByRow delivered = siteTotals.groups();
            for (int row = 0; row < delivered.size(); row++) {
                add(totals, parentOfGroup[(int) delivered.number(row)], delivered.own(), row);
            }
            Coarse coarse = siteTotals.withheld() instanceof Withheld withheld ? withheld.coarse() : null;
            for (int row = 0; coarse != null && row < coarse.cells().size(); row++) {
                add(totals, parents.find(coarse.cells().keys().get(row)), coarse.cells(), row);
            }
        }
        return totals;
    }

    private static void add(Totals totals, int parent, Totals more, int row) {
        if (parent != NumberedKeySet.ABSENT) {
            totals.merge(parent, more, row);
        }
    }

    /** Merges a site's caps into every parent that it has not listed. */
    private void widen(Totals furthest, Withheld withheld) {
        Coarse coarse = withheld.coarse();
        long[] caps = coarse == null ? withheld.totals() : coarse.caps();
        for (int parent = 0; parent < parents.size(); parent++) {
            if (coarse == null || coarse.cells().keys().find(parents.get(parent)) == NumberedKeySet.ABSENT) {
                for (int measure = 0; measure < caps.length; measure++) {
                    furthest.merge(parent, measure, caps[measure]);
                }
            }
        }
    }

    private static long[][] columns(Totals totals, int percentiles) {
        long[][] columns = new long[totals.width() + percentiles][totals.size()];
        for (int measure = 0; measure < totals.width(); measure++) {
            for (int row = 0; row < totals.size(); row++) {
                columns[measure][row] = totals.get(row, measure);
            }
        }
        return columns;
    }
}
