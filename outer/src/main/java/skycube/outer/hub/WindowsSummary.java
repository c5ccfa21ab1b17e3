package skycube.outer.hub;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.outer.UnansweredException;
import skycube.outer.WindowCoverageSum;
import skycube.wire.FleetSite;

/**
 * All that a derived query must know of some windows of its sources, besides their rows.
 *
 * @param hasExpired whether one of them is no longer there, or has failed
 * @param withRecords the sites that may have records in them
 * @param lacking the sites of which one of them has nothing
 * @param furthestThrough by site, how far it is covered in any of them
 * @param firstIncompleteEnd by site, the end of the oldest of them for which it is not complete
 * @param nextEnd the first of their ends that is yet to come, or the least long if one of them {@linkplain #awaitsClaim awaits a claim}
 * @param failure why the source's SQL fails on one of them. It is that of a window which is not final, if there is one
 */
record WindowsSummary(
        WindowCoverageSum coverage,
        boolean isFinal,
        boolean hasExpired,
        Set<String> withRecords,
        Set<String> lacking,
        Map<String, Long> furthestThrough,
        Map<String, Long> firstIncompleteEnd,
        long nextEnd,
        Optional<UnansweredException> failure) {
    static final WindowsSummary NO_WINDOWS = new WindowsSummary(
            WindowCoverageSum.NO_WINDOWS,
            true,
            false,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            Long.MAX_VALUE,
            Optional.empty());
    static final WindowsSummary EXPIRED = lost(Optional.empty());

    static WindowsSummary failed(UnansweredException failure) {
        return lost(Optional.of(failure));
    }

    private static WindowsSummary lost(Optional<UnansweredException> failure) {
        return new WindowsSummary(
                WindowCoverageSum.NO_WINDOWS,
                false,
                true,
                Set.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                Long.MAX_VALUE,
                failure);
    }

    static WindowsSummary of(Answer answer, long endedBy) {
        var furthest = new HashMap<String, Long>();
        answer.sites().forEach(site -> furthest.put(site.site(), site.through()));
        Optional<DerivedRevision> derived = DerivedRevision.of(answer);
        derived.ifPresent(revision -> revision.sites().forEach(site -> furthest.put(site.name(), site.furthest())));
        var withRecords = new HashSet<>(furthest.keySet());
        answer.sitesWithoutRecords().forEach(withRecords::remove);
        return new WindowsSummary(
                WindowCoverageSum.of(answer),
                answer.isFinal(),
                false,
                withRecords,
                answer.missing().stream()
                        .filter(site -> !furthest.containsKey(site))
                        .collect(Collectors.toSet()),
                furthest,
                Stream.concat(
                                answer.missing().stream(),
                                answer.sites().stream()
                                        .filter(site -> !site.complete())
                                        .map(Answer.Coverage::site))
                        .distinct()
                        .collect(Collectors.toMap(
                                site -> site, _ -> answer.window().end())),
                derived.filter(DerivedRevision::awaitsClaim).isPresent()
                        ? Long.MIN_VALUE
                        : answer.window().end() > endedBy ? answer.window().end() : Long.MAX_VALUE,
                Optional.empty());
    }

    /** Whether none of them has an answer. */
    boolean isEmpty() {
        return coverage.sites().isEmpty() && coverage.missing().isEmpty();
    }

    /** See {@link DerivedRevision#awaitsClaim}. */
    boolean awaitsClaim() {
        return nextEnd == Long.MIN_VALUE;
    }

    /** The position up to which all the windows have that site's batches. */
    long leastThrough(Answer.Coverage site) {
        return lacking.contains(site.site()) ? 0 : site.through();
    }

    long furthestThrough(String site) {
        return furthestThrough.getOrDefault(site, 0L);
    }

    /** Whether one of these windows may lack a batch that one of those has. */
    boolean isBehind(WindowsSummary other) {
        return lacking.stream().anyMatch(site -> other.furthestThrough(site) > 0)
                || coverage.sites().stream()
                        .anyMatch(site -> !site.complete() && site.through() < other.furthestThrough(site.site()));
    }

    /** Whether a drain of that site had begun before the end of the oldest window that waits for it. */
    boolean waitsOnlyFromDrainOf(FleetSite site) {
        return firstIncompleteEnd.get(site.name()) instanceof Long end
                && site.drained().enclose(new Span(end - Span.SLICE_MILLIS, end));
    }

    WindowsSummary plus(WindowsSummary other) {
        return new WindowsSummary(
                coverage.plus(other.coverage),
                isFinal && other.isFinal,
                hasExpired || other.hasExpired,
                union(withRecords, other.withRecords),
                union(lacking, other.lacking),
                merged(furthestThrough, other.furthestThrough, Math::max),
                merged(firstIncompleteEnd, other.firstIncompleteEnd, Math::min),
                Math.min(nextEnd, other.nextEnd),
                failure.filter(own -> own.reason() == UnansweredException.Reason.NOT_YET || other.failure.isEmpty())
                        .or(() -> other.failure));
    }

    private static Map<String, Long> merged(
            Map<String, Long> some, Map<String, Long> others, BinaryOperator<Long> choice) {
        var all = new HashMap<>(some);
        others.forEach((site, value) -> all.merge(site, value, choice));
        return all;
    }

    private static Set<String> union(Set<String> some, Set<String> others) {
        return some.containsAll(others)
                ? some
                : Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }
}
