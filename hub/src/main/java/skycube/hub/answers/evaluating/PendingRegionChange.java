package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.sql.Plan;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.RegionPeriod;

/**
 * The regions of two versions of the fleet, while this hub does not know which of them will hold. An
 * answer that leaves out the sites in doubt is true under both, so neither outcome makes it regress.
 */
record PendingRegionChange(Fleet present, Fleet other) {
    /** The sites whose totals for that window depend on the outcome. */
    Set<String> sitesIn(Span window, Plan plan) {
        if (!plan.usesRegion()) {
            return Set.of();
        }
        boolean changesView = viewId(present, window, plan) != viewId(other, window, plan);
        return present.sites().stream()
                .filter(site -> site.existsIn(window) && !site.isWrittenOffIn(window))
                .filter(site -> {
                    SiteLocation before = site.placeAt(window.start());
                    SiteLocation after = other.site(site.name()).orElse(site).placeAt(window.start());
                    return (changesView || !before.equals(after)) && (plan.covers(before) || plan.covers(after));
                })
                .map(FleetSite::name)
                .collect(Collectors.toSet());
    }

    private static long viewId(Fleet fleet, Span window, Plan plan) {
        List<RegionPeriod> begun = RegionPeriod.allOf(fleet).stream()
                .filter(period -> period.from() <= window.start())
                .toList();
        return begun.getLast().idOf(plan.view());
    }
}
