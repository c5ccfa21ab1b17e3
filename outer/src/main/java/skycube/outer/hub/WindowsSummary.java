package skycube.outer.hub;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.hub.model.Answer;
import skycube.outer.WindowCoverageSum;

/**
 * All that a derived query must know of some windows of its sources, besides their rows.
 *
 * @param hasExpired whether one of them is no longer there
 * @param withRecords the sites that may have records in them
 * @param lacking the sites of which one of them has nothing
 * @param furthestThrough by site, how far it is covered in any of them
 * @param nextEnd the first of their ends that is yet to come, or the least long if one of them {@linkplain #awaitsClaim awaits a claim}
 */
record WindowsSummary(
        WindowCoverageSum coverage,
        boolean isFinal,
        boolean hasExpired,
        Set<String> withRecords,
        Set<String> lacking,
        Map<String, Long> furthestThrough,
        long nextEnd) {
    static final WindowsSummary NO_WINDOWS =
            new WindowsSummary(WindowCoverageSum.NO_WINDOWS, true, false, Set.of(), Set.of(), Map.of(), Long.MAX_VALUE);
    static final WindowsSummary EXPIRED =
            new WindowsSummary(WindowCoverageSum.NO_WINDOWS, false, true, Set.of(), Set.of(), Map.of(), Long.MAX_VALUE);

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
                derived.filter(DerivedRevision::awaitsClaim).isPresent()
                        ? Long.MIN_VALUE
                        : answer.window().end() > endedBy ? answer.window().end() : Long.MAX_VALUE);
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

    WindowsSummary plus(WindowsSummary other) {
        var furthest = new HashMap<>(furthestThrough);
        other.furthestThrough.forEach((site, through) -> furthest.merge(site, through, Math::max));
        return new WindowsSummary(
                coverage.plus(other.coverage),
                isFinal && other.isFinal,
                hasExpired || other.hasExpired,
                union(withRecords, other.withRecords),
                union(lacking, other.lacking),
                furthest,
                Math.min(nextEnd, other.nextEnd));
    }

    private static Set<String> union(Set<String> some, Set<String> others) {
        return some.containsAll(others)
                ? some
                : Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }
}
