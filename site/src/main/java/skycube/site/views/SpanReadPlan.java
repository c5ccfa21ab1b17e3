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

    /**
     * @param shelves the better first
     * @throws ExpiredException if a gap could not be filled from the records
     */
    static SpanReadPlan of(Extent extent, List<Shelf> shelves) {
        var readPlan = new SpanReadPlan(new ArrayList<>(), new ArrayList<>());
        long covered = extent.span.start();
        for (long slice = extent.next(covered); slice < extent.span.end(); slice = extent.next(covered)) {
            List<Span> pieces = piecesAround(slice, extent, covered);
            Found found = slice < extent.keptFrom ? longest(pieces, shelves) : cheapest(pieces, shelves);
            if (found != null) {
                readPlan.sources.add(found.source);
            } else if (slice < extent.keptFrom) {
                throw new ExpiredException(extent.span, extent.keptFrom);
            } else {
                readPlan.gaps.add(slice);
            }
            covered = found != null ? found.end : slice + Span.SLICE_MILLIS;
        }
        return readPlan;
    }

    /** Sources for all of the span from one shelf, if it has them. */
    static Optional<List<ChunkSource>> whole(Extent extent, Shelf shelf) {
        try {
            return Optional.of(of(extent, List.of(shelf)))
                    .filter(readPlan -> readPlan.gaps.isEmpty())
                    .map(SpanReadPlan::sources);
        } catch (ExpiredException _) {
            return Optional.empty();
        }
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
        return LONGEST_FIRST.stream()
                .map(grain -> grain.around(slice))
                .filter(piece -> extent.fits(piece, covered))
                .toList();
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
