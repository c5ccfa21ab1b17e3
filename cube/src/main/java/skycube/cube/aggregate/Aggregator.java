package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.BatchJoiner;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.NumberedKeySet;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.View;

/**
 * Totals batches for a fixed list of views, slice by slice. For a record it allocates only room in a {@link
 * SliceAccumulator}. Only one thread at a time may use it.
 *
 * <p>Batches wait, and are totalled several as one. A view's table has left the cache by the next batch, and the more
 * records are taken together, the more of them share one test of a text and one lookup of a group.
 */
public final class Aggregator {
    /** Every time that a record can have. */
    public static final Span ALL_TIME = new Span(0, Span.sliceOf(Long.MAX_VALUE / 2));

    /** About 35,000 usual records. More would cost the collector what they save here. */
    public static final long MAX_GATHERED_BYTES = 3 << 20;

    /** @param byView by the view's place in the list; null where it has no record */
    public record Tallies(long slice, @Nullable SliceAccumulator[] byView) {}

    /**
     * Takes all accumulators as soon as they outgrow that many bytes. That can happen when only some of the views have
     * had a batch, since one batch under hundreds of views can fill a heap. The taker must not use the aggregator.
     */
    public record Overflow(long maxBytes, Consumer<Tallies> taker) {
        private static final Overflow NEVER = new Overflow(Long.MAX_VALUE, _ -> {});
    }

    /** Memory is looked at only between families, so none may be large. */
    private static final int MAX_FAMILY_VIEWS = 4;

    /** Views with one filter and the same group columns. They have the same groups, so they share the lookups. */
    private record Family(Filter filter, DictionaryColumn[] keys, int[] views) {}

    private final BatchJoiner joiner = new BatchJoiner();
    private final BatchColumnCache columns = new BatchColumnCache();
    private final Grouper grouper = new Grouper();
    private final SelectionVector left = new SelectionVector();
    private final SelectionVector inSlice = new SelectionVector();
    private final SelectionVector scratch = new SelectionVector();
    private final TreeMap<Long, Tallies> slices = new TreeMap<>();
    private final List<Family> families;
    private final FilterRouter router;
    private final CompiledView[] views;
    private final long sliceMillis;
    private final long gatheredBytes;
    private final Overflow overflow;
    private Span gatheredSpan = ALL_TIME;
    private long memoryBytes;

    public Aggregator(List<View> views, long sliceMillis) {
        this(views, sliceMillis, MAX_GATHERED_BYTES);
    }

    public Aggregator(List<View> views, long sliceMillis, long gatheredBytes) {
        this(views, sliceMillis, gatheredBytes, Overflow.NEVER);
    }

    /**
     * @param views bound by {@link ViewLocationSpecializer}
     * @param sliceMillis how much time shares an accumulator: a slice or a multiple of it
     * @param gatheredBytes how much of the batches may wait; totalling them takes about as much again
     */
    public Aggregator(List<View> views, long sliceMillis, long gatheredBytes, Overflow overflow) {
        this.overflow = overflow;
        this.gatheredBytes = gatheredBytes;
        this.sliceMillis = sliceMillis;
        var conditions = new FilterCompiler(columns);
        this.families = families(views);
        this.router = new FilterRouter(families.stream().map(Family::filter).toList(), columns, conditions);
        this.views = views.stream()
                .map(view -> new CompiledView(view, columns, conditions))
                .toArray(CompiledView[]::new);
    }

    /** What the accumulators and the waiting batches hold. */
    public long memoryBytes() {
        return memoryBytes + joiner.memoryBytes();
    }

    /** The starts of the slices that have had records since they were last drained. */
    public List<Long> slices() {
        totalGathered();
        return List.copyOf(slices.keySet());
    }

    /** Adds those of the batch's records that are booked in the span. */
    public void add(PositionedBatch booked, Span span) {
        if (!span.equals(gatheredSpan)) {
            totalGathered();
            gatheredSpan = span;
        }
        joiner.add(booked);
        if (joiner.memoryBytes() >= gatheredBytes) {
            totalGathered();
        }
    }

    /** Gives up the slices that start before that time and have had records since they were last drained, in order. */
    public List<Tallies> drainBefore(long millis) {
        totalGathered();
        return takeBefore(millis);
    }

    public List<Tallies> drain() {
        return drainBefore(Long.MAX_VALUE);
    }

    private List<Tallies> takeBefore(long millis) {
        SortedMap<Long, Tallies> early = slices.headMap(millis);
        List<Tallies> drained = List.copyOf(early.values());
        early.clear();
        for (Tallies tallies : drained) {
            for (SliceAccumulator accumulator : tallies.byView) {
                memoryBytes -= accumulator == null ? 0 : accumulator.memoryBytes();
            }
        }
        return drained;
    }

    private void totalGathered() {
        if (joiner.size() > 0) {
            List<PositionedBatch> parts = joiner.batches();
            total(joiner.take(), parts, gatheredSpan);
        }
    }

    private void total(Batch batch, List<PositionedBatch> parts, Span span) {
        long[] times = batch.times();
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int record = 0; record < batch.size(); record++) {
            least = Math.min(least, times[record]);
            most = Math.max(most, times[record]);
        }
        left.selectAll(batch.size());
        if (!span.contains(least) || !span.contains(most)) {
            left.keepBetween(times, span.start(), span.end() - 1);
        }
        if (left.size > 0) {
            columns.turnTo(batch, parts);
            router.prepare();
            totalLeft(times, least / sliceMillis == most / sliceMillis);
        }
    }

    private void totalLeft(long[] times, boolean isOneSlice) {
        while (left.size > 0) {
            long slice = times[left.records[0]] / sliceMillis * sliceMillis;
            if (isOneSlice) {
                totalSlice(slice, left);
                return;
            }
            inSlice.copyOf(left).keepBetween(times, slice, slice + sliceMillis - 1);
            left.remove(inSlice);
            totalSlice(slice, inSlice);
        }
    }

    private void totalSlice(long slice, SelectionVector records) {
        var _ = talliesOf(slice); // A slice has records even if no view takes them.
        router.route(records, (family, selection) -> {
            add(families.get(family), selection, talliesOf(slice).byView);
            if (memoryBytes > overflow.maxBytes) {
                takeBefore(Long.MAX_VALUE).forEach(overflow.taker);
            }
        });
    }

    private Tallies talliesOf(long slice) {
        return slices.computeIfAbsent(slice, _ -> new Tallies(slice, new SliceAccumulator[views.length]));
    }

    private void add(Family family, SelectionVector selection, @Nullable SliceAccumulator[] tallies) {
        SliceAccumulator first = tallies[family.views[0]];
        NumberedKeySet groups =
                first == null ? new NumberedKeySet() : first.partial().groups().keys();
        int[] rows = grouper.rowsOf(selection, family.keys, groups);
        for (int view : family.views) {
            SliceAccumulator accumulator = tallies[view];
            if (accumulator == null) {
                accumulator = new SliceAccumulator(views[view].shape(), groups);
                tallies[view] = accumulator;
            }
            views[view].add(selection, rows, grouper, accumulator, scratch);
            memoryBytes += accumulator.measureGrowth();
        }
    }

    private List<Family> families(List<View> views) {
        var members = new LinkedHashMap<Map.Entry<Filter, List<Column>>, List<Integer>>();
        for (int view = 0; view < views.size(); view++) {
            var likeness = Map.entry(views.get(view).filter(), views.get(view).keys());
            members.computeIfAbsent(likeness, _ -> new ArrayList<>()).add(view);
        }
        return members.entrySet().stream()
                .flatMap(alike -> alike.getValue().stream()
                        .gather(Gatherers.windowFixed(MAX_FAMILY_VIEWS))
                        .map(some -> new Family(
                                alike.getKey().getKey(),
                                alike.getKey().getValue().stream()
                                        .map(columns::coded)
                                        .toArray(DictionaryColumn[]::new),
                                some.stream().mapToInt(view -> view).toArray())))
                .toList();
    }
}
