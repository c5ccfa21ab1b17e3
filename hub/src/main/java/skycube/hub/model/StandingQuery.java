package skycube.hub.model;

import java.util.Optional;
import java.util.SortedMap;
import skycube.wire.Definition;

/**
 * A registered query, as a hub describes it.
 *
 * @param name the definition's own, or {@code NAME~ID} if an older one has that
 * @param sharerCount how many other queries use its view
 * @param bytesPerMinute by site, what its view has lately cost on the link
 */
public record StandingQuery(
        String name,
        Definition definition,
        String view,
        int sharerCount,
        SortedMap<String, Long> bytesPerMinute,
        Optional<Suspension> suspension) {}
