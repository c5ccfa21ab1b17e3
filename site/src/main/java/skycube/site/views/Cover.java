package skycube.site.views;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.site.Records;

/**
 * The cheapest way to one view's totals for a span: the longest panes that fit, then memory, then the standing roll-up.
 *
 * @param gaps the slices that hold records and that none of these has, ascending
 */
record Cover(List<ChunkSource> sources, List<Long> gaps) {
    /** Something that may have a view's totals for a span of some {@link Grain}. */
    interface Shelf {
        Optional<ChunkSource> find(Span span);
    }

    /** Which slices of a span may hold records. Of those that have expired, any may. */
    record Extent(Span span, long[] occupied, long keptFrom) {
        static Extent of(Span span, Snapshot snapshot, Records records) {
            long[] occupied = snapshot.occupied(span, records);
            return new Extent(span, occupied, records.keptFrom());
        }

        boolean isEmpty() {
            return next(span.start()) == span.end();
        }

        /** The first such slice from that time on, or the span's end. */
        private long next(long time) {
            if (time < keptFrom) {
                return time;
            }
            int found = Arrays.binarySearch(occupied, time);
            int index = found >= 0 ? found : -found - 1;
            return index < occupied.length ? occupied[index] : span.end();
        }
    }

    private record Found(ChunkSource source, long end) {}

    /**
     * @param shelves the better first
     * @throws ExpiredException if a gap could not be filled from the records
     */
    static Cover of(Extent extent, List<Shelf> shelves) {
        var cover = new Cover(new ArrayList<>(), new ArrayList<>());
        long covered = extent.span.start();
        for (long slice = extent.next(covered); slice < extent.span.end(); slice = extent.next(covered)) {
            Found found = longestAround(slice, new Span(covered, extent.span.end()), shelves);
            if (found != null) {
                cover.sources.add(found.source);
            } else if (slice < extent.keptFrom) {
                throw new ExpiredException(extent.span, extent.keptFrom);
            } else {
                cover.gaps.add(slice);
            }
            covered = found != null ? found.end : slice + Span.SLICE_MILLIS;
        }
        return cover;
    }

    /** Sources for all of the span from one shelf, if it has them. */
    static Optional<List<ChunkSource>> whole(Extent extent, Shelf shelf) {
        try {
            return Optional.of(of(extent, List.of(shelf)))
                    .filter(cover -> cover.gaps.isEmpty())
                    .map(Cover::sources);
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

    private static @Nullable Found longestAround(long slice, Span uncovered, List<Shelf> shelves) {
        for (Shelf shelf : shelves) {
            for (Grain grain : List.of(Grain.HOUR, Grain.MINUTE, Grain.SLICE)) {
                Span span = grain.around(slice);
                boolean fits = uncovered.start() <= span.start() && span.end() <= uncovered.end();
                Optional<ChunkSource> source = fits ? shelf.find(span) : Optional.empty();
                if (source.isPresent()) {
                    return new Found(source.get(), span.end());
                }
            }
        }
        return null;
    }
}
