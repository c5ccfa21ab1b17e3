package skycube.hub.alerts;

import java.util.Map;
import java.util.stream.Collectors;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteShares;
import skycube.hub.model.SiteStatus;
import skycube.wire.FleetSite;
import skycube.wire.OverdueProducers;

/**
 * What rules need to know of the sites. Immutable.
 *
 * @param heardAt by site, when it was last heard, if it has been
 */
record FleetFacts(
        Map<String, FleetSite> members,
        Map<String, Long> heardAt,
        SiteShares shares,
        Map<String, OverdueProducers> overdue) {
    static final FleetFacts NONE = new FleetFacts(Map.of(), Map.of(), SiteShares.UNKNOWN, Map.of());

    static FleetFacts of(AnswerFeed feed, HubStatus status, long time) {
        return new FleetFacts(
                feed.fleet().sites().stream().collect(Collectors.toMap(FleetSite::name, site -> site)),
                status.sites().stream()
                        .filter(site -> site.silentMillis() >= 0)
                        .collect(Collectors.toMap(SiteStatus::site, site -> time - site.silentMillis())),
                feed.shares(),
                feed.overdueProducers());
    }
}
