package skycube.site.views;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.SliceAccumulator;

/**
 * Collects what was totalled since the last cut, and remembers which views were in that cut. It holds nothing while no
 * cuts are taken.
 *
 * <p>Increments beyond their share of the heap move into the spill. If that is not enough, the view with the most loses them. It must
 * then load its open windows again, and reports nothing meanwhile.
 */
final class TotalsSinceCut {
    /** With the spill, it holds up to so many times its share of the heap. An uplink that is further behind would never catch up. */
    private static final int SPILL_FACTOR = 2;

    /** Each increment takes a file of its own. Small ones stay on the heap, so that one share makes no more files than this. */
    private static final int MOST_FILES = 256;

    /** The uplink would wait too long for parts with so many cells to be merged, whichever view it wanted to report. */
    private static final int LARGE_CELLS = 20_000;

    private final long maxBytes;

    /**
     * The increments, by the generation's serial and then by slice. A slice has several only if its accumulator was
     * drained between two cuts.
     */
    private Map<Long, SortedMap<Long, List<PartialTotals>>> waiting = new HashMap<>();

    /** The generation that each view of the last cut came from, by {@link View#id}. */
    private Map<Long, LiveViewGeneration> lastCut = Map.of();

    /** The serials of the generations whose increments were dropped since the last cut. */
    private final Set<Long> dropped = new HashSet<>();

    private boolean isCollecting;
    private long bytes;
    /** The part of those bytes that is known to lie off the heap. */
    private long spilledBytes;

    TotalsSinceCut(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(List<LiveViewGeneration> generations, Tallies tallies) {
        for (int view = 0; view < generations.size() && isCollecting; view++) {
            SliceAccumulator accumulator = tallies.byView()[view];
            if (accumulator != null && !dropped.contains(generations.get(view).serial())) {
                waiting.computeIfAbsent(generations.get(view).serial(), _ -> new TreeMap<>())
                        .computeIfAbsent(tallies.slice(), _ -> new ArrayList<>())
                        .add(accumulator.partial());
                bytes += bytesOf(accumulator.partial());
            }
        }
        if (bytes - spilledBytes > maxBytes) {
            spill();
        }
        if (isOverfull()) {
            dropLargest();
        }
    }

    private boolean isOverfull() {
        return bytes - spilledBytes > maxBytes || bytes / SPILL_FACTOR > maxBytes;
    }

    private void spill() {
        var _ = waiting.keySet().stream()
                .flatMap(this::incrementsOf)
                .filter(one -> one.memoryBytes() >= maxBytes / MOST_FILES)
                .allMatch(PartialTotals::moveOffHeap);
        spilledBytes = waiting.keySet().stream().mapToLong(this::spilledBytesOf).sum();
    }

    private void dropLargest() {
        List<Map.Entry<Long, Long>> bytesBySerial = waiting.keySet().stream()
                .sorted()
                .map(serial -> Map.entry(
                        serial,
                        incrementsOf(serial).mapToLong(TotalsSinceCut::bytesOf).sum()))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        for (var largest = bytesBySerial.reversed().iterator(); isOverfull() && largest.hasNext(); ) {
            Map.Entry<Long, Long> view = largest.next();
            bytes -= view.getValue();
            spilledBytes = Math.max(0, spilledBytes - spilledBytesOf(view.getKey()));
            waiting.remove(view.getKey());
            dropped.add(view.getKey());
        }
    }

    private long spilledBytesOf(long serial) {
        return incrementsOf(serial)
                .mapToLong(one -> Math.max(0, one.memoryBytes() - one.heapBytes()))
                .sum();
    }

    private static long bytesOf(PartialTotals increment) {
        return increment.memoryBytes() + SliceAccumulator.OVERHEAD_BYTES;
    }

    private Stream<PartialTotals> incrementsOf(long serial) {
        return waiting.getOrDefault(serial, Collections.emptySortedMap()).values().stream()
                .flatMap(List::stream);
    }

    void stop() {
        discard();
        lastCut = Map.of();
    }

    /**
     * Ends a cut and begins the next. A view that was in the last cut and has missed something since is left out of
     * this one, which is how the uplink learns of it.
     *
     * @param ready by {@link View#id}
     * @return the cut's increments, whose merging the caller can leave until it has given up its turn
     */
    Supplier<Map<Long, SortedMap<Long, PartialTotals>>> cut(SortedMap<Long, LiveViewGeneration> ready) {
        var included = new TreeMap<>(ready);
        lastCut.forEach((id, generation) -> {
            LiveViewGeneration now = included.get(id);
            if (now != null
                    && !(isCollecting && now.serial() == generation.serial() && !dropped.contains(now.serial()))) {
                included.remove(id);
            }
        });
        var taken = waiting;
        discard();
        isCollecting = true;
        lastCut = included;
        return () -> byView(included, taken);
    }

    private void discard() {
        waiting = new HashMap<>();
        dropped.clear();
        bytes = 0;
        spilledBytes = 0;
        isCollecting = false;
    }

    private static Map<Long, SortedMap<Long, PartialTotals>> byView(
            SortedMap<Long, LiveViewGeneration> generations, Map<Long, SortedMap<Long, List<PartialTotals>>> parts) {
        var byFeed = new HashMap<Long, SortedMap<Long, PartialTotals>>();
        var byView = new TreeMap<Long, SortedMap<Long, PartialTotals>>();
        generations.forEach((id, generation) -> byView.put(id, byFeed.computeIfAbsent(generation.serial(), serial -> {
            var bySlice = new TreeMap<Long, PartialTotals>();
            parts.getOrDefault(serial, Collections.emptySortedMap())
                    .forEach((slice, partials) -> putParts(slice, partials, generation, bySlice));
            return bySlice;
        })));
        return byView;
    }

    private static void putParts(
            long slice,
            List<PartialTotals> partials,
            LiveViewGeneration generation,
            SortedMap<Long, PartialTotals> byTime) {
        var small = new ArrayList<PartialTotals>();
        long time = slice;
        for (PartialTotals part : partials) {
            if (part.size() >= LARGE_CELLS && time < slice + Span.SLICE_MILLIS - 1) {
                byTime.put(time++, part);
            } else {
                small.add(part);
            }
        }
        if (!small.isEmpty()) {
            byTime.put(time, merge(generation, small));
        }
    }

    private static PartialTotals merge(LiveViewGeneration generation, List<PartialTotals> partials) {
        if (partials.size() == 1) {
            return partials.getFirst();
        }
        PartialTotals merged = PartialTotals.empty(generation.view().view().shape());
        partials.forEach(merged::addAll);
        return merged;
    }
}
