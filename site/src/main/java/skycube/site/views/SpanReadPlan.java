package skycube.site.views;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;

/**
 * Plans the cheapest way to read one view's totals for a span: the longest panes that fit, then memory, then the
 * roll-up. This class alone decides whether a site can still answer a span.
 *
 * @param gaps the slices that hold records and that none of these has, ascending
 */
record SpanReadPlan(List<ChunkSource> sources, List<Long> gaps) {
    /** Something that may have a view's totals for a span of some {@link PaneLength}. */
    interface Shelf {
        Optional<ChunkSource> find(Span span);
    }

    /** Which slices of a span may hold records. None before the site began does. Of those that have expired, any may. */
    record Extent(Span span, long[] occupied, long begunAt, long keptFrom) {
        static Extent of(Span span, LiveTotalsSnapshot snapshot, CommittedRecords records) {
            RetentionHorizon before = records.horizon(); // It goes back if the log starts anew meanwhile.
            long[] occupied = snapshot.occupied(span, records);
            return new Extent(
                    span, occupied, records.horizon().begunAt(), Math.max(before.recordsFrom(), records.keptFrom()));
        }

        /** As if the records before that time had expired already. */
        Extent keptOnlyFrom(long time) {
            return new Extent(span, occupied, begunAt, Math.max(keptFrom, time));
        }

        boolean isEmpty() {
            return next(span.start()) == span.end();
        }

        /** The first such slice from that time on, or the span's end. */
        private long next(long time) {
            long sinceBegun = Math.max(time, begunAt);
            if (sinceBegun < keptFrom) {
                return Math.min(sinceBegun, span.end());
            }
            int found = Arrays.binarySearch(occupied, time);
            int index = found >= 0 ? found : -found - 1;
            return index < occupied.length ? occupied[index] : span.end();
        }

        /** Whether the piece's totals hold only records of the rest of the span, from that time on. */
        private boolean fits(Span piece, long from) {
            return Math.max(piece.start(), begunAt) >= from && piece.end() <= span.end();
        }
    }

    private static final List<PaneLength> LONGEST_FIRST = List.of(PaneLength.HOUR, PaneLength.MINUTE, PaneLength.SLICE);

    private record Found(ChunkSource source, long end) {}

    /** Makes a plan one piece at a time, from the oldest on, so that many plans can visit each pane together. */
    static final class Planner {
        private final SpanReadPlan plan = new SpanReadPlan(new ArrayList<>(), new ArrayList<>());
        private final Extent extent;
        private final List<Shelf> shelves;
        private long covered;
        private long nextSlice;

        /** @param shelves the better first */
        Planner(Extent extent, List<Shelf> shelves) {
            this.extent = extent;
            this.shelves = shelves;
            covered = extent.span.start();
            nextSlice = extent.next(covered);
        }

        boolean isDone() {
            return nextSlice >= extent.span.end();
        }

        /** The first slice that may hold records and is not covered yet. */
        long nextSlice() {
            return nextSlice;
        }

        /**
         * Covers that slice.
         *
         * @throws ExpiredException if it is a gap that could not be filled from the records
         */
        void step() {
            List<Span> pieces = piecesAround(nextSlice, extent, covered);
            Found found = nextSlice < extent.keptFrom ? longest(pieces, shelves) : cheapest(pieces, shelves);
            if (found != null) {
                plan.sources.add(found.source);
            } else if (nextSlice < extent.keptFrom) {
                throw new ExpiredException(extent.span, extent.keptFrom);
            } else {
                plan.gaps.add(nextSlice);
            }
            covered = found != null ? found.end : nextSlice + Span.SLICE_MILLIS;
            nextSlice = extent.next(covered);
        }

        /** Takes the steps that remain. */
        SpanReadPlan finish() {
            while (!isDone()) {
                step();
            }
            return plan;
        }
    }

    /** Sources for all of the span from one shelf, if it has them. */
    static Optional<List<ChunkSource>> whole(Extent extent, Shelf shelf) {
        try {
            return Optional.of(new Planner(extent, List.of(shelf)).finish())
                    .filter(readPlan -> readPlan.gaps.isEmpty())
                    .map(SpanReadPlan::sources);
        } catch (ExpiredException _) {
            return Optional.empty();
        }
    }

    /** What the totals that lie in panes take there. */
    long storedBytes() {
        return sources.stream().mapToLong(ChunkSource::storedBytes).sum();
    }

    /** The gaps that could have panes. */
    List<Long> gapsBefore(long sealedBefore) {
        return gaps.stream().filter(slice -> slice < sealedBefore).toList();
    }

    /** The gaps, with neighbours joined. */
    List<Span> gapSpans() {
        var spans = new ArrayList<Span>();
        for (long slice : gaps) {
            long start = !spans.isEmpty() && spans.getLast().end() == slice
                    ? spans.removeLast().start()
                    : slice;
            spans.add(new Span(start, slice + Span.SLICE_MILLIS));
        }
        return spans;
    }

    /** The hour, the minute and the slice around that slice, as far as they fit into what is not covered yet. */
    private static List<Span> piecesAround(long slice, Extent extent, long covered) {
        var pieces = new ArrayList<Span>(LONGEST_FIRST.size());
        for (PaneLength grain : LONGEST_FIRST) {
            if (extent.fits(grain.around(slice), covered)) {
                pieces.add(grain.around(slice));
            }
        }
        return pieces;
    }

    /**
     * For expired time, where a shorter piece could leave a rest that nothing covers. Pieces nest, so the longest never
     * does, unless every choice would.
     */
    private static @Nullable Found longest(List<Span> pieces, List<Shelf> shelves) {
        for (Span piece : pieces) {
            if (cheapest(List.of(piece), shelves) instanceof Found found) {
                return found;
            }
        }
        return null;
    }

    private static @Nullable Found cheapest(List<Span> pieces, List<Shelf> shelves) {
        for (Shelf shelf : shelves) {
            for (Span piece : pieces) {
                if (shelf.find(piece).orElse(null) instanceof ChunkSource source) {
                    return new Found(source, piece.end());
                }
            }
        }
        return null;
    }
}
