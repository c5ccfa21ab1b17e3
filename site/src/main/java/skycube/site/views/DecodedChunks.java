package skycube.site.views;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.EncodedTotals;

/**
 * Decodes a large chunk once for all who want it while its totals are in use. A new leader loads each slice of a flood for
 * dozens of windows. Safe for any thread.
 */
final class DecodedChunks {
    private record Id(ViewShape shape, int bytes, long digest) {
        Id(EncodedTotals chunk, ViewShape shape) {
            this(shape, chunk.totals().length, Digest.of(chunk.totals()));
        }
    }

    private static final class Entry {
        private WeakReference<@Nullable PartialTotals> totals = new WeakReference<>(null);
        private volatile boolean hasDecoded;

        synchronized PartialTotals totalsOf(EncodedTotals chunk, ViewShape shape) {
            PartialTotals known = totals.get();
            if (known == null) {
                known = PartialTotals.empty(shape);
                EncodedTotals.addTotals(chunk.totals(), known);
                totals = new WeakReference<>(known);
                hasDecoded = true;
            }
            return known;
        }

        boolean isUnused() {
            return hasDecoded && totals.refersTo(null);
        }
    }

    private static final int MOST_BOUNDS = 4_096;

    private final Map<Id, Entry> entries = new ConcurrentHashMap<>();
    private final Map<Id, EncodedTotals.Bounds> bounds = new ConcurrentHashMap<>();

    /** Nobody may write to the result. */
    EncodedTotals.Bounds boundsOf(EncodedTotals chunk, ViewShape shape) {
        if (bounds.size() >= MOST_BOUNDS) {
            bounds.clear();
        }
        return bounds.computeIfAbsent(new Id(chunk, shape), _ -> EncodedTotals.boundsOf(chunk.totals(), shape));
    }

    /** Nobody may write to the result. */
    PartialTotals totalsOf(EncodedTotals chunk, ViewShape shape) {
        entries.values().removeIf(Entry::isUnused);
        return entries.computeIfAbsent(new Id(chunk, shape), _ -> new Entry()).totalsOf(chunk, shape);
    }
}
