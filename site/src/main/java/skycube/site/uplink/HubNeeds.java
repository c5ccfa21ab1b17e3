package skycube.site.uplink;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.wire.Catalog;

/**
 * The oldest times of this site that the hubs may still need for a final answer.
 *
 * @param from the time from which the site keeps its records or their totals; 0 while that is not known
 * @param byHub what each hub last said; 0 for one that this node has not heard
 */
public record HubNeeds(long from, SortedMap<String, Long> byHub) {
    static final HubNeeds UNKNOWN = new HubNeeds(0, Collections.emptySortedMap());

    private static final long LONGEST_WINDOW_MILLIS = Duration.ofHours(24).toMillis();

    static HubNeeds of(List<HubLine> hubs, Catalog catalog) {
        var byHub = new TreeMap<String, Long>();
        hubs.forEach(hub -> byHub.put(hub.hub(), Math.max(0, hub.outlook().neededFrom())));
        return new HubNeeds(
                catalog.fleet()
                        .map(fleet -> from(byHub.values(), fleet.finalsMillis()))
                        .orElse(0L),
                byHub);
    }

    /**
     * While one hub is away, the other's disk has the only copy of the new final answers, so the site keeps what they could
     * be made from again. It stops when those answers expire, since the hub that returns would no longer serve them.
     */
    static long from(Collection<Long> byHub, long finalsMillis) {
        return byHub.isEmpty()
                ? 0
                : Math.max(Collections.min(byHub), Collections.max(byHub) - finalsMillis - LONGEST_WINDOW_MILLIS);
    }
}
