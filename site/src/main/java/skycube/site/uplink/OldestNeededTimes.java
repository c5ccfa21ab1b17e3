package skycube.site.uplink;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;

/**
 * The oldest times of this site that the hubs may still need for a final answer.
 *
 * @param from the time from which the site keeps its records or their totals; 0 while that is not known
 * @param byHub what each hub last said, or will say of the queries that were added in its absence; 0 for one that this node has not heard
 */
public record OldestNeededTimes(long from, SortedMap<String, Long> byHub) {
    static final OldestNeededTimes UNKNOWN = new OldestNeededTimes(0, Collections.emptySortedMap());

    static OldestNeededTimes of(List<HubConnection> hubs, Catalog catalog) {
        List<QueryDefinition> queries = catalog.liveParts().stream()
                .filter(query -> !query.isLookBack())
                .toList();
        var byHub = new TreeMap<String, Long>();
        for (HubConnection hub : hubs) {
            long said = Math.max(0, hub.flowControl().neededFrom());
            byHub.put(hub.hub(), hub.isUp() ? said : widenedForQueriesSince(said, said, queries));
        }
        return new OldestNeededTimes(
                catalog.fleet()
                        .map(fleet -> from(byHub.values(), fleet.finalsMillis(), queries))
                        .orElse(0L),
                byHub);
    }

    /**
     * While one hub is away, the other's disk has the only copy of the new final answers, so the site keeps what they could
     * be made from again. It stops when those answers expire, since the hub that returns would no longer serve them. They
     * are kept from their window's end, or from when their query was added if that is later.
     */
    static long from(Collection<Long> byHub, long finalsMillis, List<QueryDefinition> queries) {
        if (byHub.isEmpty()) {
            return 0;
        }
        long expiredBy = Collections.max(byHub) - finalsMillis;
        return Math.max(
                Collections.min(byHub),
                widenedForQueriesSince(expiredBy, expiredBy - QueryDefinition.MAX_WINDOW_MILLIS, queries));
    }

    /** The earlier of {@code from} and the first window of any query that was added since that time. */
    private static long widenedForQueriesSince(long time, long from, List<QueryDefinition> queries) {
        return queries.stream()
                .filter(query -> query.createdAt() >= time)
                .mapToLong(query -> Math.max(0, query.windows().first()))
                .reduce(from, Math::min);
    }
}
