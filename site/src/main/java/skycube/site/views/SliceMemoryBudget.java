package skycube.site.views;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/**
 * Keeps the coded totals of open slices within their share of the heap. While a seal is held, minutes of slices stay open. Their
 * layers then spill, the oldest first. Only if the disk has no room are slices given up, to be totalled again from their records.
 */
final class SliceMemoryBudget {
    /** A new leader reports the present first, so slices that are older than this are the first to be given up. */
    private static final long PRESENT_MILLIS = 60_000;

    private SliceMemoryBudget() {}

    static long heapBytes(NavigableMap<Long, InMemorySlice> slices) {
        return slices.values().stream().mapToLong(InMemorySlice::codedBytes).sum();
    }

    /** @param presentMillis about the time of the records that are arriving */
    static void enforce(NavigableMap<Long, InMemorySlice> slices, long presentMillis, CubeSettings settings) {
        if (heapBytes(slices) > settings.heldBytes()) {
            spill(slices, heapBytes(slices) - settings.heldBytes() / 2, settings);
            giveUp(slices, heapBytes(slices) - settings.heldBytes(), presentMillis - PRESENT_MILLIS);
        }
    }

    /** Many layers share one mapping, since a process can have only so many. */
    private static void spill(NavigableMap<Long, InMemorySlice> slices, long wantedBytes, CubeSettings settings) {
        var chosen = new ArrayList<SliceLayer>();
        long bytes = 0;
        for (SliceLayer layer : slices.values().stream()
                .flatMap(slice -> slice.layers().stream())
                .toList()) {
            if (bytes < wantedBytes && layer.canSpill()) {
                chosen.add(layer);
                bytes += layer.codedBytes();
            }
        }
        if (bytes > 0 && settings.spill().apply(bytes).orElse(null) instanceof MemorySegment room) {
            for (SliceLayer layer : chosen) {
                room = layer.spillInto(room);
            }
        }
    }

    /** After the old ones, the latest go first: they would be held longest. */
    private static void giveUp(NavigableMap<Long, InMemorySlice> slices, long excessBytes, long oldBefore) {
        List<Long> order = Stream.concat(
                        slices.headMap(oldBefore, false).keySet().stream(),
                        slices.tailMap(oldBefore, true).descendingKeySet().stream())
                .toList();
        long left = excessBytes;
        for (int next = 0; left > 0 && next < order.size(); next++) {
            left -= requireNonNull(slices.put(order.get(next), InMemorySlice.GIVEN_UP))
                    .codedBytes();
        }
    }
}
