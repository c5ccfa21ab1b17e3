package skycube.lab.sim.judge;

import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Place;
import skycube.cube.Span;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * The regions that one window goes by, which are those in force at its start.
 *
 * @param changed by site, for the sites whose region had been changed by then
 */
record Regions(Map<String, String> changed) {
    static final Regions UNCHANGED = new Regions(Map.of());

    /** No change counts for a question that does not name the column. */
    static Regions of(Fleet fleet, Span window, Question question) {
        var changed = new TreeMap<String, String>();
        for (FleetSite site : fleet.sites()) {
            site.regionChanges().stream()
                    .filter(change -> change.from() <= window.start())
                    .forEach(change -> changed.put(site.name(), change.region()));
        }
        return changed.isEmpty() || !question.sql().contains("region") ? UNCHANGED : new Regions(changed);
    }

    Place place(Place first) {
        return changed.get(first.site()) instanceof String region ? new Place(first.site(), region) : first;
    }

    Hit place(Hit hit) {
        return changed.isEmpty() ? hit : hit.at(place(hit.place()));
    }
}
