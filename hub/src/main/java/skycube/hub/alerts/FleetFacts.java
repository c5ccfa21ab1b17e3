package skycube.hub.alerts;

import java.util.Map;
import java.util.stream.Collectors;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteShares;
import skycube.hub.model.SiteStatus;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * What rules need to know of the sites. Immutable.
 *
 * @param heardAt by site, when it was last heard, if it has been
 * @param storesSilence whether {@link Feature#STORED_SILENT_PRODUCERS} is on
 */
record FleetFacts(Map<String, FleetSite> members, Map<String, Long> heardAt, SiteShares shares, boolean storesSilence) {
    static final FleetFacts NONE = new FleetFacts(Map.of(), Map.of(), SiteShares.UNKNOWN, false);

    static FleetFacts of(Fleet fleet, HubStatus status, SiteShares shares, long time) {
        return new FleetFacts(
                fleet.sites().stream().collect(Collectors.toMap(FleetSite::name, site -> site)),
                status.sites().stream()
                        .filter(site -> site.silentMillis() >= 0)
                        .collect(Collectors.toMap(SiteStatus::site, site -> time - site.silentMillis())),
                shares,
                Feature.STORED_SILENT_PRODUCERS.isOnIn(fleet));
    }
}
