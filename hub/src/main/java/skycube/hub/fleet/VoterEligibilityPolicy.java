package skycube.hub.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.links.LinkComponents;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Session;

/**
 * Says which sites should vote. A new site does once it is in service and has been heard. A retired one goes on until it has
 * handed over its catalog, which may hold the only copy of a query, and while the others would lack a quorum without the drained sites. One that is written off stops at once.
 */
final class VoterEligibilityPolicy {
    private final LinkComponents links;
    /** By retired site, the number of the first request for its catalog since it retired. */
    private final Map<String, Long> handovers = new HashMap<>();

    VoterEligibilityPolicy(LinkComponents links) {
        this.links = links;
    }

    /** That fleet, with the voters that it should have now. */
    Fleet update(Fleet fleet, Now now) {
        long time = links.sites().latestTime(now);
        Fleet next = withVoters(fleet, site -> time < site.until() || !hasHandedOver(site.name(), now), time);
        return DrainRules.hasQuorumWithoutDrainedSites(next, time) ? next : withVoters(fleet, _ -> true, time);
    }

    private Fleet withVoters(Fleet fleet, Predicate<FleetSite> stays, long time) {
        Set<String> present = Set.copyOf(fleet.voters());
        List<String> voters = fleet.sites().stream()
                .filter(site -> site.writeOff().isEmpty())
                .filter(site -> present.contains(site.name()) ? stays.test(site) : joins(site, time))
                .map(FleetSite::name)
                .toList();
        return fleet.withVoting(voters, fleet.claims());
    }

    private boolean joins(FleetSite site, long time) {
        return site.isInServiceAt(time) && links.catalogs().hasCatalogOf(site.name());
    }

    private boolean hasHandedOver(String site, Now now) {
        if (!(links.connections().sessionOf(site).orElse(null) instanceof Session session)) {
            return false;
        }
        long request = handovers.computeIfAbsent(site, _ -> links.connections().newRequest());
        session.requestChanges(request, now);
        return session.answeredRequest() >= request && session.unstored().isEmpty();
    }
}
