package skycube.outer.hub;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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
 * @param leastThrough by site, how far it is covered in all the windows in which it is not complete, or -1 if one lacks it altogether
 * @param nextEnd the first of their ends that is yet to come
 */
record WindowsSummary(
        WindowCoverageSum coverage,
        boolean isFinal,
        boolean hasExpired,
        Set<String> withRecords,
        Map<String, Long> leastThrough,
        long nextEnd) {
    static final WindowsSummary NO_WINDOWS =
            new WindowsSummary(WindowCoverageSum.NO_WINDOWS, true, false, Set.of(), Map.of(), Long.MAX_VALUE);
    static final WindowsSummary EXPIRED =
            new WindowsSummary(WindowCoverageSum.NO_WINDOWS, false, true, Set.of(), Map.of(), Long.MAX_VALUE);

    static WindowsSummary of(Answer answer, long endedBy) {
        var withRecords = new HashSet<String>();
        var leastThrough = new HashMap<String, Long>();
        answer.missing().forEach(site -> leastThrough.put(site, -1L));
        for (Answer.Coverage site : answer.sites()) {
            withRecords.add(site.site());
            if (!site.complete()) {
                leastThrough.put(site.site(), site.through());
            }
        }
        answer.sitesWithoutRecords().forEach(withRecords::remove);
        return new WindowsSummary(
                WindowCoverageSum.of(answer),
                answer.isFinal(),
                false,
                withRecords,
                leastThrough,
                answer.window().end() > endedBy ? answer.window().end() : Long.MAX_VALUE);
    }

    WindowsSummary plus(WindowsSummary other) {
        var least = new HashMap<>(leastThrough);
        other.leastThrough.forEach((site, through) -> least.merge(site, through, Math::min));
        return new WindowsSummary(
                coverage.plus(other.coverage),
                isFinal && other.isFinal,
                hasExpired || other.hasExpired,
                withRecords.containsAll(other.withRecords)
                        ? withRecords
                        : Stream.concat(withRecords.stream(), other.withRecords.stream())
                                .collect(Collectors.toSet()),
                least,
                Math.min(nextEnd, other.nextEnd));
    }
}
