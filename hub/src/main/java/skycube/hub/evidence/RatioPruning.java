package skycube.hub.evidence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import skycube.hub.ledger.MeasureRatio;
import skycube.hub.ledger.RatioExcessBounds;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * Removes the groups that the sites' relative caps rule out of an answer, although their plain bounds would let them
 * in.
 */
final class RatioPruning {
    /** Each takes a pass over all cells, and a faulty site could name many. */
    private static final int MAX_RATIOS = 64;

    private final Plan plan;
    /** For each ratio that some site has a cap on, a bound for each panel. */
    private final Map<MeasureRatio, List<RatioBound>> bounds = new LinkedHashMap<>();

    /** Reads the sites' totals, on which it then no longer depends. */
    RatioPruning(Plan plan, List<List<SiteContribution>> panels, int windowRows) {
        this.plan = plan;
        if (plan.listsAll() || plan.groupBy().isEmpty()) {
            return;
        }
        List<List<SiteTotals>> totals =
                panels.stream().map(BoundsMerger::totalsOf).toList();
        for (MeasureRatio ratio : ratiosIn(totals)) {
            bounds.put(
                    ratio,
                    totals.stream()
                            .map(panel -> new RatioBound(ratio, plan.view().shape(), panel, windowRows))
                            .toList());
        }
    }

    boolean isEmpty() {
        return bounds.isEmpty();
    }

    /** Returns the groups without those that are out of that result of theirs. Their rows stay, but count no records. */
    BoundedGroups prune(JoinedBounds joined, Result result, long[] totals) {
        BoundedGroups groups = joined.groups();
        long[][] low = groups.low().clone();
        low[0] = low[0].clone();
        BoundedGroups.Bounds unseen = groups.unseen();
        int[] undecided = result.undecided();
        for (Map.Entry<MeasureRatio, List<RatioBound>> entry : bounds.entrySet()) {
            List<RatioBound> byPanel = entry.getValue();
            long mostSize =
                    byPanel.stream().mapToLong(RatioBound::mostSize).max().orElseThrow();
            var exclusion = new RatioExclusion(entry.getKey(), new GroupExclusionCheck(plan, result, totals), mostSize);
            long[] sizes = groups.low()[entry.getKey().per()];
            for (int row : undecided) {
                double excess = byPanel.get(joined.panel(row)).excessOf(joined.sourceRow(row));
                low[0][row] = low[0][row] == 0 || exclusion.isOut(excess, sizes[row]) ? 0 : low[0][row];
            }
            unseen = byPanel.stream().allMatch(bound -> exclusion.isOut(bound.excessOfUnnamed(), 0)) ? null : unseen;
        }
        return new BoundedGroups(groups.keys(), low, groups.high(), groups.large(), unseen);
    }

    private static List<MeasureRatio> ratiosIn(List<List<SiteTotals>> totals) {
        return totals.stream()
                .flatMap(List::stream)
                .map(SiteTotals::ratioCeilings)
                .filter(ceilings -> !ceilings.isEmpty())
                .flatMap(RatioExcessBounds::ratios)
                .distinct()
                .limit(MAX_RATIOS)
                .toList();
    }
}
