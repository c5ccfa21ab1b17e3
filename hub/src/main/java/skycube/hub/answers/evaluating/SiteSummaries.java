package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SiteSelection;
import skycube.hub.evidence.BundleSlice;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.wire.FleetSite;

/**
 * Makes the {@link SiteSummary} of each window once for all plans that would make the same, such as the members of a bundle. It lasts only for
 * one lot of evaluations, during which no totals change. Workers may use it at once.
 */
final class SiteSummaries {
    /** All that a summary takes from a plan, unless that {@linkplain #hasSitesOfItsOwn has sites of its own}. */
    private record Key(
            WindowId window, SiteSelection sites, Set<String> fields, boolean hasPercentiles, boolean isBundled) {}

    private final Map<Key, SiteSummary> made = new ConcurrentHashMap<>();
    private final WindowSitesFinder finder;
    private final HubKnowledge hub;

    SiteSummaries(WindowSitesFinder finder, HubKnowledge hub) {
        this.finder = finder;
        this.hub = hub;
    }

    /** @param leftOut see {@link CountedLossNotes#sitesToLeaveOut} */
    SiteSummary of(
            PendingAnswer pending, WindowSnapshot snapshot, Optional<BundleSlice> slice, List<FleetSite> leftOut) {
        if (hasSitesOfItsOwn(pending, slice, leftOut)) {
            return make(pending, snapshot, slice, leftOut);
        }
        SharedPlan plan = pending.sharedPlan();
        return made.computeIfAbsent(
                new Key(
                        pending.windowId(),
                        plan.selection(),
                        plan.fieldNames(),
                        plan.hasPercentiles(),
                        slice.isPresent()),
                _ -> make(pending, snapshot, slice, leftOut));
    }

    /** Whether a change of the fleet, or totals from before its bundle, can give this plan other sites or parts than the rest. */
    private boolean hasSitesOfItsOwn(PendingAnswer pending, Optional<BundleSlice> slice, List<FleetSite> leftOut) {
        return !leftOut.isEmpty()
                || !hub.fleet().alternatives().isEmpty()
                || slice.filter(BundleSlice::hasOwnTotals).isPresent()
                || !pending.sharedPlan().goesBySelectionAlone(pending.window());
    }

    private SiteSummary make(
            PendingAnswer pending, WindowSnapshot snapshot, Optional<BundleSlice> slice, List<FleetSite> leftOut) {
        WindowSites sites = finder.find(pending, snapshot, leftOut, hub);
        return new SiteSummary(
                pending,
                sites,
                slice.map(rows -> rows.digest(pending.windowId().view(), sites.contributions()))
                        .orElse(0L));
    }
}
