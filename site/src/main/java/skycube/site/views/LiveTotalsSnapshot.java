package skycube.site.views;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.CommittedRecords;

/**
 * The live totals at one position of the log, for other threads to read. Nothing in it changes.
 *
 * @param generations those that have caught up, by {@link SiteSpecializedView#id}
 * @param slices every open slice that holds records, and the sealed ones whose panes are not written yet
 */
record LiveTotalsSnapshot(
        long position,
        long sealedBefore,
        Map<Long, LiveViewGeneration> generations,
        NavigableMap<Long, InMemorySlice> slices) {
    /** More slices than this are open only while the seal is held, or if records lie far ahead. */
    static final int PRESENT_SLICES = 12;

    static final LiveTotalsSnapshot NOTHING = new LiveTotalsSnapshot(0, 0, Map.of(), new TreeMap<>());

    /** The same position, holding on to no totals. Whatever is read through it is still right, if slower. */
    LiveTotalsSnapshot withoutTotals() {
        var bare = new TreeMap<>(slices);
        bare.replaceAll((_, _) -> InMemorySlice.GIVEN_UP);
        return new LiveTotalsSnapshot(position, sealedBefore, Map.of(), bare);
    }

    /** The way to a view's chunks for a slice, if memory has all of them. Taking it may have to code them. */
    Optional<Supplier<List<EncodedTotals>>> held(SiteSpecializedView view, long slice) {
        LiveViewGeneration generation = generations.get(view.id());
        InMemorySlice held = slices.get(slice);
        return generation != null && generation.from() <= slice && held != null
                ? held.chunks(generation)
                : Optional.empty();
    }

    /** Completes once no scan is still to bring that view's totals for a slice of the span. */
    CompletableFuture<Void> caughtUp(SiteSpecializedView view, Span span) {
        return CompletableFuture.allOf(Stream.ofNullable(generations.get(view.id()))
                .flatMap(generation -> slices.subMap(span.start(), span.end()).values().stream()
                        .flatMap(held -> held.catchUpOf(generation).stream()))
                .map(InMemorySlice.CatchUp::layers)
                .toArray(CompletableFuture[]::new));
    }

    /** Whether the span has a slice that was given up, and that is open only because the seal is held. */
    boolean hasGivenUpOldSlice(Span span) {
        return slices.tailMap(sealedBefore, true).descendingMap().entrySet().stream()
                .skip(PRESENT_SLICES)
                .anyMatch(slice ->
                        span.contains(slice.getKey()) && !slice.getValue().isWhole());
    }

    /** The starts of the slices in the span that hold records, ascending. */
    long[] occupied(Span span, CommittedRecords records) {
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
