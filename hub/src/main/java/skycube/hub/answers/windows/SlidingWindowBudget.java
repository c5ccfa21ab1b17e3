package skycube.hub.answers.windows;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.OwnerShare;
import skycube.cube.WindowSeries;
import skycube.wire.QueryDefinition;

/**
 * Limits the open windows of sliding queries. Each has as many as its window has slides, once for each of its parts. Queries with
 * the same plan, window and slide share theirs. The other queries have one each, so the size of the catalog limits those.
 *
 * <p>A query that does not fit is refused. The catalog can still be over the limit: the other hub may have more heap, and an earlier release had no
 * limit. The queries with the most windows then {@linkplain LiveQueryState#setOpensLate open them late}.
 */
public final class SlidingWindowBudget {
    /** Windows that queries can share. */
    private record Series(long fingerprint, long length, long slide) {
        Series(long fingerprint, WindowSeries windows) {
            this(fingerprint, windows.length(), windows.slide());
        }

        Series(LiveQueryState part) {
            this(part.sharedPlan().plan().fingerprint(), part.windows());
        }

        long openWindows() {
            return length / slide;
        }
    }

    private final Collection<LiveQueryState> parts;
    private final long limit;

    /**
     * @param parts a live view of the parts of all queries
     * @param limit what one owner alone gets. The others have their {@linkplain OwnerShare shares} beyond that
     */
    SlidingWindowBudget(Collection<LiveQueryState> parts, long limit) {
        this.parts = parts;
        this.limit = limit;
    }

    /**
     * Says why there is no room for that new query or replacement, if there is none. One that opens no more windows always has room.
     *
     * @param fingerprints those of its parts' plans
     */
    public Optional<String> refusal(QueryDefinition wanted, List<Long> fingerprints) {
        if (!wanted.windows().overlaps()) {
            return Optional.empty();
        }
        List<LiveQueryState> present = counted();
        List<LiveQueryState> others = present.stream()
                .filter(part -> part.definition().queryId() != wanted.queryId())
                .toList();
        List<Series> added = fingerprints.stream()
                .map(fingerprint -> new Series(fingerprint, wanted.windows()))
                .toList();
        long before = windowsOf(present.stream(), List.of());
        long all = windowsOf(others.stream(), added);
        long own = windowsOf(
                others.stream().filter(part -> part.definition().owner().equals(wanted.owner())), added);
        if (all <= before || OwnerShare.allows(own, all, limit)) {
            return Optional.empty();
        }
        return Optional.of(
                ("sliding queries keep %d windows open, and this one needs %d more, one for each slide of its window."
                                + " This hub's heap allows %d. A longer slide needs fewer")
                        .formatted(before, all - before, limit));
    }

    /** Decides anew which queries open their windows late. Call it when a sliding query has come, gone or been replaced. */
    void review() {
        var fitting = new HashSet<Series>();
        long all = 0;
        for (Series series : counted().stream()
                .map(Series::new)
                .distinct()
                .sorted(Comparator.comparingLong(Series::openWindows))
                .toList()) {
            all += series.openWindows();
            if (OwnerShare.allows(0, all, limit)) {
                fitting.add(series);
            }
        }
        boolean isOver = !OwnerShare.allows(0, all, limit);
        sliding().forEach(part -> part.setOpensLate(isOver && !fitting.contains(new Series(part))));
    }

    /** A replaced definition closes its windows as its successor opens new ones. So it counts only if it has more, and until it has finished. */
    private List<LiveQueryState> counted() {
        Map<Long, Long> newestByQuery = new HashMap<>();
        if (sliding().anyMatch(LiveQueryState::isReplaced)) {
            sliding()
                    .filter(part -> !part.isReplaced())
                    .forEach(part -> newestByQuery.put(part.definition().queryId(), new Series(part).openWindows()));
        }
        return sliding()
                .filter(part -> !part.isReplaced()
                        || (new Series(part).openWindows()
                                        > newestByQuery.getOrDefault(
                                                part.definition().queryId(), 0L)
                                && !part.isFinished()))
                .toList();
    }

    private Stream<LiveQueryState> sliding() {
        return parts.stream().filter(part -> part.windows().overlaps());
    }

    private static long windowsOf(Stream<LiveQueryState> some, List<Series> more) {
        return Stream.concat(some.map(Series::new), more.stream())
                .distinct()
                .mapToLong(Series::openWindows)
                .sum();
    }
}
