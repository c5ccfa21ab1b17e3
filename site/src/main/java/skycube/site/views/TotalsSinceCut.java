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

/** What was totalled since the last cut, and who was in that cut. While nobody cuts it holds nothing. */
final class TotalsSinceCut {
    private final long maxBytes;

    /** By the feed's serial, then by slice. A slice has several only if its tally was drained between two cuts. */
    private Map<Long, SortedMap<Long, List<PartialTotals>>> waiting = new HashMap<>();

    /** The feed that each view of the last cut came from, by {@link View#id}. */
    private Map<Long, LiveViewGeneration> lastCut = Map.of();

    private boolean isCollecting;
    private long bytes;

    TotalsSinceCut(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(List<LiveViewGeneration> feeds, Tallies tallies) {
        for (int view = 0; view < feeds.size() && isCollecting; view++) {
            SliceAccumulator tally = tallies.byView()[view];
            if (tally != null) {
                waiting.computeIfAbsent(feeds.get(view).serial(), _ -> new TreeMap<>())
                        .computeIfAbsent(tallies.slice(), _ -> new ArrayList<>())
                        .add(tally.partial());
                bytes += tally.partial().memoryBytes() + SliceAccumulator.OVERHEAD_BYTES;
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
        lastCut.forEach((id, feed) -> {
            LiveViewGeneration now = included.get(id);
            if (now != null && !(isCollecting && now.serial() == feed.serial())) {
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
            SortedMap<Long, LiveViewGeneration> feeds, Map<Long, SortedMap<Long, List<PartialTotals>>> parts) {
        var byFeed = new HashMap<Long, SortedMap<Long, PartialTotals>>();
        var byView = new TreeMap<Long, SortedMap<Long, PartialTotals>>();
        feeds.forEach((id, feed) -> byView.put(id, byFeed.computeIfAbsent(feed.serial(), serial -> {
            var bySlice = new TreeMap<Long, PartialTotals>();
            parts.getOrDefault(serial, Collections.emptySortedMap())
                    .forEach((slice, partials) -> bySlice.put(slice, merge(feed, partials)));
            return bySlice;
        })));
        return byView;
    }

    private static PartialTotals merge(LiveViewGeneration feed, List<PartialTotals> partials) {
        if (partials.size() == 1) {
            return partials.getFirst();
        }
        PartialTotals merged = PartialTotals.empty(feed.view().view().shape());
        partials.forEach(merged::addAll);
        return merged;
    }
}
