package skycube.hub.claims;

import static java.util.Comparator.comparing;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.FinalsFrontier;

/** Gathers the windows that are ready to become final into one frontier, of a size that does not grow with the fleet. */
final class ClaimFrontierBuilder {
    /** Any further sites that are behind are claimed as far as the others. */
    private static final int NAMED_SITES = 5;

    private static final long RECENT_WRITE_OFF_MILLIS = Duration.ofDays(7).toMillis();

    private final Map<String, Long> bySite = new HashMap<>();
    private long end = FinalsFrontier.NEVER;

    void add(Collection<String> sites, long windowEnd) {
        end = Math.max(end, windowEnd);
        sites.forEach(site -> bySite.merge(site, windowEnd, Math::max));
    }

    /**
     * It names some of the sites that later windows still wait for: first by {@link #rankOf}, then those whose seals are behind, and then
     * those whose finals are. A site that has just been lost seems in reach for some seconds, but its seal falls behind at once.
     */
    FinalsFrontier frontierUnder(Fleet fleet, Predicate<String> isInReach, ToLongFunction<String> sealedBefore) {
        var behind = new TreeMap<String, Long>();
        // Each site is ranked once, since its link's thread can bring it into reach while the sort runs.
        var ranks = new HashMap<String, Integer>();
        fleet.sites().stream()
                .filter(site -> site.since() < end && endOf(site) < site.until())
                .filter(site ->
                        site.writeOff().map(off -> mayMoveEarlier(off, site)).orElse(true))
                .sorted(comparing((FleetSite site) -> ranks.computeIfAbsent(site.name(), _ -> rankOf(site, isInReach)))
                        .thenComparingLong(site -> Math.min(end, sealedBefore.applyAsLong(site.name())))
                        .thenComparingLong(this::endOf))
                .limit(NAMED_SITES)
                .forEach(site -> behind.put(site.name(), endOf(site)));
        return new FinalsFrontier(end, behind);
    }

    /** The likelier a write-off is to reach back over the site's windows, the lower its rank. */
    private static int rankOf(FleetSite site, Predicate<String> isInReach) {
        return site.writeOff().isPresent() ? 1 : isInReach.test(site.name()) ? 2 : 0;
    }

    /** An operator moves a write-off earlier if windows before it still wait. Those must not count as claimed by then. */
    private boolean mayMoveEarlier(FleetSite.WriteOff off, FleetSite site) {
        return endOf(site) < off.from() && end - off.agreedBy() < RECENT_WRITE_OFF_MILLIS;
    }

    /** A site counts as claimed up to its {@code since}, because no earlier window has it. */
    private long endOf(FleetSite site) {
        return Math.max(site.since(), bySite.getOrDefault(site.name(), FinalsFrontier.NEVER));
    }
}
