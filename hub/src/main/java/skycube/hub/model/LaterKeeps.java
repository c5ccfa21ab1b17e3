package skycube.hub.model;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.wire.QueryDefinition;

/**
 * The definitions after some one that have changed {@code keep}, oldest first. All periods of a query share the tail of one list, and
 * neither comparing it nor finding its longest {@code keep} walks it. It is immutable.
 */
public final class LaterKeeps {
    static final LaterKeeps NONE = new LaterKeeps(null, OptionalLong.empty(), 0, 0, List.of(), 0);

    /** It is null for the empty list. */
    private final @Nullable LaterKeeps rest;

    private final OptionalLong keep;
    private final long createdAt;
    private final long lastCreatedAt;

    /** The first of the longest, and the first that goes by the fleet's retention, in their order. */
    private final List<OptionalLong> candidates;

    private final long digest;

    private LaterKeeps(
            @Nullable LaterKeeps rest,
            OptionalLong keep,
            long createdAt,
            long lastCreatedAt,
            List<OptionalLong> candidates,
            long digest) {
        this.rest = rest;
        this.keep = keep;
        this.createdAt = createdAt;
        this.lastCreatedAt = lastCreatedAt;
        this.candidates = candidates;
        this.digest = digest;
    }

    /** This list with that definition in front. */
    LaterKeeps after(QueryDefinition first) {
        OptionalLong own = first.options().keepMillis();
        boolean isOutdone = own.isPresent() && candidates.stream().anyMatch(later -> later.orElse(0) > own.getAsLong());
        return new LaterKeeps(
                this,
                own,
                first.createdAt(),
                Math.max(lastCreatedAt, first.createdAt()),
                isOutdone
                        ? candidates
                        : Stream.concat(
                                        Stream.of(own),
                                        candidates.stream().filter(later -> later.isPresent() != own.isPresent()))
                                .toList(),
                Digest.of(digest + " " + first.id()));
    }

    /** See {@link DefinitionPeriod#keep}. */
    OptionalLong longestWith(OptionalLong own, long fleetMillis) {
        OptionalLong longest = own;
        for (OptionalLong later : candidates) {
            longest = later.orElse(fleetMillis) > longest.orElse(fleetMillis) ? later : longest;
        }
        return longest;
    }

    /** See {@link DefinitionPeriod#expiredBeforeEdits}. */
    long expiredBefore(QueryDefinition definition, long fleetMillis) {
        long keptMillis = definition.options().keepMillis().orElse(fleetMillis);
        long expiredBy = 0;
        for (LaterKeeps later = this;
                later.rest != null && definition.createdAt() <= lastCreatedAt - keptMillis;
                later = later.rest) {
            long next = later.keep.orElse(fleetMillis);
            if (next > keptMillis && definition.createdAt() <= later.createdAt - keptMillis) {
                expiredBy = Math.max(expiredBy, later.createdAt - keptMillis);
            }
            keptMillis = Math.max(keptMillis, next);
        }
        return expiredBy;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LaterKeeps that && digest == that.digest;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(digest);
    }
}
