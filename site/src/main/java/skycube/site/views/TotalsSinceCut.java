package skycube.site.views;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import skycube.cube.PartialTotals;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.SliceAccumulator;

/**
 * Collects what was totalled since the last cut, and remembers which views were in that cut. It holds nothing while no
 * cuts are taken.
 */
final class TotalsSinceCut {
    private final long maxBytes;

    /**
     * The increments, by the generation's serial and then by slice. A slice has several only if its accumulator was
     * drained between two cuts.
     */
    private Map<Long, SortedMap<Long, List<PartialTotals>>> waiting = new HashMap<>();

    /** The generation that each view of the last cut came from, by {@link View#id}. */
    private Map<Long, LiveViewGeneration> lastCut = Map.of();

    private boolean isCollecting;
    private long bytes;

    TotalsSinceCut(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(List<LiveViewGeneration> generations, Tallies tallies) {
        for (int view = 0; view < generations.size() && isCollecting; view++) {
            SliceAccumulator accumulator = tallies.byView()[view];
            if (accumulator != null) {
                waiting.computeIfAbsent(generations.get(view).serial(), _ -> new TreeMap<>())
                        .computeIfAbsent(tallies.slice(), _ -> new ArrayList<>())
                        .add(accumulator.partial());
                bytes += accumulator.partial().memoryBytes() + SliceAccumulator.OVERHEAD_BYTES;
            }
        }
        if (bytes > maxBytes) {
            discard();
        }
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
            if (now != null && !(isCollecting && now.serial() == generation.serial())) {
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
        bytes = 0;
        isCollecting = false;
    }

    private static Map<Long, SortedMap<Long, PartialTotals>> byView(
            SortedMap<Long, LiveViewGeneration> generations, Map<Long, SortedMap<Long, List<PartialTotals>>> parts) {
        var byFeed = new HashMap<Long, SortedMap<Long, PartialTotals>>();
        var byView = new TreeMap<Long, SortedMap<Long, PartialTotals>>();
        generations.forEach((id, generation) -> byView.put(id, byFeed.computeIfAbsent(generation.serial(), serial -> {
            var bySlice = new TreeMap<Long, PartialTotals>();
            parts.getOrDefault(serial, Collections.emptySortedMap())
                    .forEach((slice, partials) -> bySlice.put(slice, merge(generation, partials)));
            return bySlice;
        })));
        return byView;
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
