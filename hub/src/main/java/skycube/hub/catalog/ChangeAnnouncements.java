package skycube.hub.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;

/**
 * Keeps a change that got 503 from undoing a later request that was acknowledged. Such a change may be on one hub's disk alone, and a request that
 * only repeats the present state writes nothing that would outrank it.
 *
 * <p>So a hub deletes a query, or changes a lookup, only once a quorum has an <em>announcement</em> of that. It removes the announcement when a quorum has
 * the change. Whoever finds another's announcement knows that there may be a change which it has not seen.
 *
 * <p>An announcement is the tombstone of a query that never was, with a name that no query can have. Earlier releases pass such entries on.
 */
final class ChangeAnnouncements {
    private static final String PREFIX = "~announced-";

    /** By then the request that made an announcement has long ended. */
    private static final long LEAST_LIFE_MILLIS = 600_000;

    private final CatalogWriter writer;
    private final Supplier<Catalog> catalog;
    private final Map<Long, QueryDefinition> open = new TreeMap<>();

    /** The ids of those that this process has made. It has their changes. */
    private final Set<Long> own = new HashSet<>();

    private Catalog indexed = Catalog.EMPTY;

    ChangeAnnouncements(CatalogWriter writer, Supplier<Catalog> catalog) {
        this.writer = writer;
        this.catalog = catalog;
    }

    /** What the announcements of a query's deletion are called. */
    static String nameOf(QueryDefinition query) {
        return PREFIX + query.queryIdText();
    }

    /** The same for a change of a lookup or a board. */
    static String nameOfLookup(String lookup) {
        return PREFIX + HexFormat.of().toHexDigits(Digest.of(lookup));
    }

    /**
     * Makes a change once a quorum has its announcement.
     *
     * @param unconfirmed the result if no quorum has that in time, and the change's result if none has the change
     */
    <T> CompletableFuture<T> announce(
            String name, long deadline, T unconfirmed, Supplier<CompletableFuture<T>> change) {
        WindowSeries noWindows = WindowSeries.once(new Span(0, Span.SLICE_MILLIS));
        var entry = new QueryDefinition(
                writer.takeId(), name, "", noWindows, Span.SLICE_MILLIS, false, "", writer.time(), true);
        own.add(entry.id());
        writer.learn(List.of(entry));
        return writer.awaitStored(List.of(entry), deadline)
                .thenCompose(isStored -> (isStored ? change.get() : completedFuture(unconfirmed)).thenApply(result -> {
                    if (!isStored || !result.equals(unconfirmed)) {
                        writer.remove(List.of(entry));
                    }
                    return result;
                }));
    }

    /** Whether the lookup may have a change of a later time that this hub lacks. Call it after a read at a quorum. */
    boolean mayLackChangeAfter(String lookup, long time) {
        return ofOthers().anyMatch(entry -> entry.name().equals(nameOfLookup(lookup)) && entry.createdAt() > time);
    }

    /** Completes with whether this hub has every deletion of those queries that any node has. Call it after a read at a quorum. */
    CompletableFuture<Boolean> awaitDeletionsOf(Stream<QueryDefinition> queries, long deadline) {
        Set<String> announced = ofOthers().map(QueryDefinition::name).collect(Collectors.toSet());
        return queries.map(ChangeAnnouncements::nameOf).anyMatch(announced::contains)
                ? writer.awaitEveryNode(deadline)
                : completedFuture(true);
    }

    /** Removes the announcements that failed requests have left, once every node has been heard. */
    void removeOld(long time, long deadline) {
        List<QueryDefinition> old = open().values().stream()
                .filter(entry -> entry.createdAt() < time - LEAST_LIFE_MILLIS)
                .toList();
        if (!old.isEmpty()) {
            var _ = writer.awaitEveryNode(deadline).thenAccept(hasAll -> writer.remove(hasAll ? old : List.of()));
        }
    }

    private Stream<QueryDefinition> ofOthers() {
        return open().values().stream().filter(entry -> !own.contains(entry.id()));
    }

    private Map<Long, QueryDefinition> open() {
        Catalog newest = catalog.get();
        newest.removedSince(indexed).forEach(signed -> {
            if (signed.entry() instanceof QueryDefinition entry) {
                open.remove(entry.id());
            }
        });
        newest.addedSince(indexed).forEach(signed -> {
            if (signed.entry() instanceof QueryDefinition entry && entry.name().startsWith(PREFIX)) {
                open.put(entry.id(), entry);
            }
        });
        indexed = newest;
        own.retainAll(open.keySet());
        return open;
    }
}
