package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.claims.ClaimSender;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.QueryDefinition;

/**
 * Makes the finals of derived queries safe from replacements, as those of other queries are. Such a final needs a claim, whose grant brings
 * every proposal that a quorum has. It also depends on the definitions of its sources, so their proposals hold it back too.
 *
 * <pre>
 * '^' queryId:8     time      a replacement of that query from before this time would change a final of this hub
 * </pre>
 */
public final class DerivedFinalClaims {
    /** A read waits this long for its claim. Later ones do not wait for as long as that claim stays unanswered. */
    private static final long WAIT_MILLIS = 2_000;

    private final Store store;
    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;
    private final ClaimSender claims;
    private final Map<Long, Long> fixedUntil = new TreeMap<>();
    private long awaitedEnd;
    private long deadline;

    public DerivedFinalClaims(Store store, HubCatalogStore catalogStore, CatalogWriter writer, ClaimSender claims) {
        this.writer = writer;
        this.store = store;
        this.catalogStore = catalogStore;
        this.claims = claims;
        store.scan(StoreTable.DERIVED_FINALS.prefix(), (key, time) -> {
            var in = new ByteReader(key);
            var _ = in.oneByte();
            fixedUntil.put(in.fixed(), new ByteReader(time).signed());
        });
    }

    /**
     * Completes with whether that window may be made final.
     *
     * @param read the definitions under which its answer was worked out
     */
    public CompletableFuture<Boolean> claim(QueryDefinition reader, Span window, QueryHistories read, Now now) {
        if (!isGranted(window.end())) {
            if (awaitedEnd == 0 || isGranted(awaitedEnd)) {
                awaitedEnd = window.end();
                deadline = now.elapsed() + WAIT_MILLIS;
            }
            return writer.await(() -> isGranted(window.end()), deadline)
                    .thenApply(isGranted -> isGranted && fixDefinitions(reader, window, read));
        }
        return CompletableFuture.completedFuture(fixDefinitions(reader, window, read));
    }

    /** If not, the next claim asks for it. */
    private boolean isGranted(long windowEnd) {
        return claims.claim(List.of(), windowEnd);
    }

    /** Returns false if one of those that the window depends on has changed, or may. */
    private boolean fixDefinitions(QueryDefinition reader, Span window, QueryHistories read) {
        var needed = new TreeMap<>(Map.of(reader.queryId(), window.start() + 1));
        reader.sources().forEach(source -> needed.put(source, window.end()));
        if (!needed.entrySet().stream().allMatch(query -> isUncontested(query.getKey(), query.getValue(), read))) {
            return false;
        }
        var changes = new ArrayList<Store.Change>();
        needed.forEach((queryId, until) -> {
            if (!hasFinalFrom(queryId, until - 1)) {
                fixedUntil.put(queryId, until);
                changes.add(new Store.Put(
                        keyOf(queryId), new ByteWriter().signed(until).toArray()));
            }
        });
        // A crash that loses this write makes the hub count as one that has lost its disk.
        write(changes);
        return true;
    }

    /** Whether this hub has a derived final that would change if that query were replaced from that start on. */
    boolean hasFinalFrom(long queryId, long start) {
        return start < fixedUntil.getOrDefault(queryId, Long.MIN_VALUE);
    }

    void forgetDeletedQueries() {
        List<Long> deleted = fixedUntil.keySet().stream()
                .filter(id -> catalogStore.histories().of(id).entries().isEmpty())
                .toList();
        deleted.forEach(fixedUntil::remove);
        write(deleted.stream()
                .<Store.Change>map(id -> new Store.Remove(keyOf(id)))
                .toList());
    }

    private boolean isUncontested(long queryId, long until, QueryHistories read) {
        return catalogStore.histories().of(queryId).equals(read.of(queryId))
                && read.of(queryId)
                        .proposals()
                        .allMatch(proposal -> proposal.windows().first() >= until)
                && read.of(queryId).periods().stream()
                        .noneMatch(period -> period.from() < until && writer.holdsFinalsOf(period.definition()));
    }

    private void write(List<Store.Change> changes) {
        if (!changes.isEmpty()) {
            store.write(changes);
        }
    }

    private static byte[] keyOf(long queryId) {
        return StoreTable.DERIVED_FINALS.key().fixed(queryId).toArray();
    }
}
