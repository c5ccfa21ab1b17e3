package skycube.hub.model;

import java.util.Optional;
import java.util.SortedMap;
import skycube.wire.QueryDefinition;

/**
 * A registered query, as a hub describes it.
 *
 * @param name the definition's own, or {@code NAME~ID} if an older one has that
 * @param sharerCount how many other queries use its view
 * @param bytesPerMinute by site, what its view has lately cost on the link. A long list has only {@link #ALL_SITES}
 */
public record StandingQuery(
        String name,
        QueryDefinition definition,
        String view,
        int sharerCount,
        SortedMap<String, Long> bytesPerMinute,
        Optional<QuerySuspension> suspension) {
    /** No site can have this name. */
    public static final String ALL_SITES = "*";
}
