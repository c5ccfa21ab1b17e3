package skycube.site.views;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import skycube.cube.Span;
import skycube.cube.aggregate.Chunk;
import skycube.site.Records;

/**
 * The live totals at one position of the log, for other threads to read. Nothing in it changes.
 *
 * @param feeds those that have caught up, by {@link BoundView#id}
 * @param slices every open slice that holds records, and the sealed ones whose panes are not written yet
 */
record Snapshot(long position, long sealedBefore, Map<Long, LiveFeed> feeds, NavigableMap<Long, HeldSlice> slices) {
    static final Snapshot NOTHING = new Snapshot(0, 0, Map.of(), new TreeMap<>());

    /** The same position, holding on to no totals. Whatever is read through it is still right, if slower. */
    Snapshot withoutTotals() {
        var bare = new TreeMap<>(slices);
        bare.replaceAll((_, _) -> HeldSlice.GIVEN_UP);
        return new Snapshot(position, sealedBefore, Map.of(), bare);
    }

    /** The way to a view's chunks for a slice, if memory has all of them. Taking it may have to code them. */
    Optional<Supplier<List<Chunk>>> held(BoundView view, long slice) {
        LiveFeed feed = feeds.get(view.id());
        HeldSlice held = slices.get(slice);
        return feed != null && feed.from() <= slice && held != null && held.isWhole()
                ? Optional.of(() -> held.chunks(feed))
                : Optional.empty();
    }

    /** The starts of the slices in the span that hold records, ascending. */
    long[] occupied(Span span, Records records) {
        long border = Math.clamp(sealedBefore, span.start(), span.end());
        return LongStream.concat(
                        span.start() < border
                                ? Arrays.stream(records.sealedSlices(new Span(span.start(), border), position))
                                : LongStream.empty(),
                        slices.subMap(border, span.end()).keySet().stream().mapToLong(Long::longValue))
                .toArray();
    }

    /** Slices before this have their panes, as far as memory could supply them. */
    long settledBefore() {
        return slices.isEmpty() ? sealedBefore : Math.min(sealedBefore, slices.firstKey());
    }
}
