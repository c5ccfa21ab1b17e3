package skycube.hub.claims;

import static java.util.Comparator.comparingLong;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.Frontier;

/** Gathers the windows that are ready to become final into one frontier, of a size that does not grow with the fleet. */
final class WantedClaims {
    /** Any further sites that are behind are claimed as far as the others. */
    private static final int NAMED_SITES = 5;

    private final Map<String, Long> bySite = new HashMap<>();
    private long end = Frontier.NEVER;

    void add(Collection<String> sites, long windowEnd) {
        end = Math.max(end, windowEnd);
        sites.forEach(site -> bySite.merge(site, windowEnd, Math::max));
    }

    /** It names the sites that are furthest behind, of those that later windows still wait for. */
    Frontier frontierUnder(Fleet fleet) {
        var behind = new TreeMap<String, Long>();
        fleet.sites().stream()
                .filter(site -> site.writeOff().isEmpty() && site.since() < end && endOf(site) < site.until())
                .sorted(comparingLong(this::endOf))
                .limit(NAMED_SITES)
                .forEach(site -> behind.put(site.name(), endOf(site)));
        return new Frontier(end, behind);
    }

    /** A site counts as claimed up to its {@code since}, because no earlier window has it. */
    private long endOf(FleetSite site) {
        return Math.max(site.since(), bySite.getOrDefault(site.name(), Frontier.NEVER));
    }
}
