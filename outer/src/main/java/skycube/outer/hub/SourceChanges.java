package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import skycube.hub.Hub;
import skycube.hub.model.DefinitionPeriod;
import skycube.wire.QueryDefinition;

/**
 * Follows the parts that derived queries rest on, once each, so that nothing is read again unless it has changed. That makes those parts watched.
 * A <em>version</em> rises with every change. It is safe for any thread.
 */
final class SourceChanges {
    /** The changes of all the parts that one query rests on. See {@link PartChanges}. */
    record Roots(List<PartChanges> parts) {
        boolean wereFollowedAt(long seen) {
            return parts.stream().allMatch(part -> part.wasFollowedAt(seen));
        }

        long oldestChangeSince(long seen, long firstEnd) {
            return parts.stream()
                    .mapToLong(part -> part.oldestChangeSince(seen, firstEnd))
                    .reduce(Long.MAX_VALUE, Math::min);
        }

        long unsettledEnd() {
            return parts.stream().mapToLong(PartChanges::unsettledEnd).reduce(Long.MAX_VALUE, Math::min);
        }

        long newestCopiedEnd() {
            return parts.stream().mapToLong(PartChanges::newestCopiedEnd).reduce(Long.MIN_VALUE, Math::max);
        }
    }

    private final AtomicLong version = new AtomicLong();
    private final Map<Long, PartChanges> byPart = new HashMap<>();
    private final LongSupplier wallMillis;

    SourceChanges(LongSupplier wallMillis) {
        this.wallMillis = wallMillis;
    }

    long version() {
        return version.get();
    }

    /**
     * It is for the hub's thread. A part that the hub does not have never counts as followed.
     *
     * @param slideMillis the caller asks at least this often
     */
    Roots follow(Hub hub, QueryDefinition query, long slideMillis) {
        var followed = new ArrayList<PartChanges>();
        for (DefinitionPeriod root : hub.histories().rootsOf(query)) {
            for (QueryDefinition part : root.definition().parts()) {
                boolean isNew = !(byPart.get(part.id()) instanceof PartChanges known && known.isOpen());
                if (isNew) {
                    byPart.values().removeIf(other -> !other.isOpen());
                }
                PartChanges changes = byPart.computeIfAbsent(
                        part.id(), _ -> new PartChanges(part.windows().length(), version, wallMillis));
                changes.onWanted(Math.max(slideMillis, part.windows().slide()), root.until());
                if (isNew && !hub.followPart(part, OptionalLong.empty(), null, changes)) {
                    changes.onEnd();
                }
                followed.add(changes);
            }
        }
        return new Roots(followed);
    }
}
