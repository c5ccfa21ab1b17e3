package skycube.hub.alerts;

import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteStatus;
import skycube.wire.FreshnessBudget;

/**
 * Whom a hub hears, as far as that tells whether the other hub may know more.
 *
 * @param onlyTwinMayHear the sites that are out of reach, if the other hub is too
 * @param heardAt the elapsed time at which any site was last heard
 */
record HubReach(Set<String> onlyTwinMayHear, long heardAt) {
    static final HubReach WITHOUT_TWIN = new HubReach(Set.of(), Now.LONG_AGO);

    /** A status is read every second, and names a site as out of reach by then. */
    private static final long NAMED_MILLIS = FreshnessBudget.LIMIT_MILLIS + 3_000;

    static HubReach of(HubStatus status, Now now) {
        if (status.peer().isEmpty()) {
            return WITHOUT_TWIN;
        }
        return new HubReach(
                status.sites().stream()
                        .filter(site -> !status.peerReachable() && !site.reachable() && !site.isRetired())
                        .map(SiteStatus::site)
                        .collect(Collectors.toUnmodifiableSet()),
                status.sites().stream()
                        .filter(site -> site.silentMillis() >= 0)
                        .mapToLong(site -> now.elapsed() - site.silentMillis())
                        .reduce(Now.LONG_AGO, Math::max));
    }

    /** Whether it may have been cut off so lately that no site counts as out of reach yet, but the other hub may have ended a page. */
    boolean hasJustGoneQuiet(Now now) {
        return now.since(heardAt) >= AlertOutbox.END_DELAY_MILLIS && now.since(heardAt) < NAMED_MILLIS;
    }
}
