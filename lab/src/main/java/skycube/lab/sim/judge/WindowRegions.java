package skycube.lab.sim.judge;

import java.util.Map;
import java.util.TreeMap;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * The regions that one window goes by, which are those in force at its start.
 *
 * @param changed by site, for the sites whose region had been changed by then
 */
record WindowRegions(Map<String, String> changed) {
    static final WindowRegions UNCHANGED = new WindowRegions(Map.of());

    /** No change counts for a question that does not name the column. */
    static WindowRegions of(Fleet fleet, Span window, QueryModel question) {
        var changed = new TreeMap<String, String>();
        for (FleetSite site : fleet.sites()) {
            site.regionChanges().stream()
                    .filter(change -> change.from() <= window.start())
                    .forEach(change -> changed.put(site.name(), change.region()));
        }
        return changed.isEmpty() || !question.usesRegion() ? UNCHANGED : new WindowRegions(changed);
    }

    SiteLocation place(SiteLocation first) {
        return changed.get(first.site()) instanceof String region ? new SiteLocation(first.site(), region) : first;
    }

    LoggedRequest place(LoggedRequest hit) {
        return changed.isEmpty() ? hit : hit.at(place(hit.place()));
    }
}
