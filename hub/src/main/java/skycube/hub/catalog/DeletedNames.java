package skycube.hub.catalog;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;

/**
 * Remembers the names under which queries were deleted, after their tombstones have gone. It keeps 32 bits of each name's digest, so
 * it may take an unused name for a used one, but never the reverse.
 *
 * <p>The digests are in entries of the catalog, so they outlast both hubs' disks. Such an entry has the form of a tombstone, which sites
 * store without reading it, and its text is the digests in Base64.
 */
final class DeletedNames {
    /** Their digests take 1.1 MB of the catalog, or twice that if both hubs write each. From then on every name counts as used. */
    static final int MAX_NAMES = 200_000;

    /** Their digests take 53 kB, which is less than the longest query. */
    private static final int MAX_NAMES_IN_ENTRY = 10_000;

    private static final String ENTRY_NAME = "~deleted-names";

    private final Map<Long, QueryDefinition> entriesById = new TreeMap<>();

    /** Tells whether a query may have been deleted under a name. It decodes all entries, so use it for many names, and do not keep it. */
    Predicate<String> matcher() {
        var digests = new IntOpenHashSet();
        for (QueryDefinition carrier : entriesById.values()) {
            ByteBuffer packed = ByteBuffer.wrap(Base64.getDecoder().decode(carrier.sql()));
            while (packed.hasRemaining()) {
                digests.add(packed.getInt());
            }
        }
        return name -> digests.size() >= MAX_NAMES || digests.contains(digestOf(name));
    }

    /** Call it for each entry that the catalog gains. */
    void onAdded(Catalog.Entry entry) {
        if (entry instanceof QueryDefinition carrier && carrier.name().equals(ENTRY_NAME)) {
            entriesById.put(carrier.id(), carrier);
        }
    }

    /** Call it for each entry that the catalog loses. */
    void onRemoved(Catalog.Entry entry) {
        if (entry instanceof QueryDefinition carrier) {
            entriesById.remove(carrier.id());
        }
    }

    /** The entries that the catalog has. */
    List<QueryDefinition> entries() {
        return List.copyOf(entriesById.values());
    }

    /** New entries, with consecutive ids, for those of the names that are not remembered yet. */
    List<QueryDefinition> entriesFor(List<String> names, long firstId, long time) {
        var entries = new ArrayList<QueryDefinition>();
        names.stream()
                .filter(matcher().negate())
                .map(DeletedNames::digestOf)
                .distinct()
                .gather(Gatherers.windowFixed(MAX_NAMES_IN_ENTRY))
                .forEachOrdered(some -> entries.add(entryOf(some, firstId + entries.size(), time)));
        return entries;
    }

    private static QueryDefinition entryOf(List<Integer> digests, long id, long time) {
        ByteBuffer packed = ByteBuffer.allocate(Integer.BYTES * digests.size());
        digests.forEach(packed::putInt);
        return new QueryDefinition(
                id,
                ENTRY_NAME,
                Base64.getEncoder().encodeToString(packed.array()),
                WindowSeries.once(new Span(0, Span.SLICE_MILLIS)),
                Span.SLICE_MILLIS,
                false,
                "",
                time,
                true);
    }

    private static int digestOf(String name) {
        return (int) Digest.of(name);
    }
}
