package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.ledger.SiteContribution;

/**
 * The sites that the window is about.
 *
 * @param fleetVersion the version of the fleet that says so
 * @param unheard those that have said nothing of it
 * @param unreachable those, heard or not, that are not complete and have fallen silent
 * @param returns when those that have been out of reach were heard again
 * @param cutAt for those that can become overdue, see {@link Freshness}
 */
record Roll(
        long fleetVersion,
        List<SiteContribution> contributions,
        List<String> unheard,
        List<String> unreachable,
        List<String> writtenOff,
        Map<String, Long> returns,
        Map<String, Long> cutAt,
        Map<String, Integer> silentProducers) {
    List<String> missing() {
        return Stream.concat(unheard.stream(), unreachable.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** When the oldest batch may have been saved that is owed and not covered. */
    long staleSince() {
        return contributions.stream()
                .filter(one -> !one.isComplete() && !unreachable.contains(one.site()))
                .mapToLong(one -> Math.max(one.cutAt(), returns.getOrDefault(one.site(), Now.LONG_AGO)))
                .min()
                .orElse(Now.LONG_AGO);
    }

    /** Whether some site withholds groups and is out of reach, so that no reply can lower its caps. */
    boolean hasSilentCaps() {
        return contributions.stream().anyMatch(one -> one.caps() != null && unreachable.contains(one.site()));
    }

    /** Whether some site still had the window open after that time. */
    boolean hasOpenReportAfter(long millis) {
        return contributions.stream().anyMatch(one -> !one.isComplete() && one.cutAt() > millis);
    }

    /** Whether all that can be heard has been, so that asks will not be overtaken by more records. */
    boolean isSettled() {
        return unreachable.containsAll(unheard)
                && contributions.stream().allMatch(one -> one.isComplete() || unreachable.contains(one.site()));
    }

    boolean isComplete() {
        return unheard.isEmpty() && contributions.stream().allMatch(SiteContribution::isComplete);
    }
}
