package skycube.hub.answers.stored;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import skycube.hub.model.Answer.Coverage;

/**
 * How a stored final names its drained sites: each has an entry among the covered ones, complete at position 0. No other entry is
 * like that, since a site is complete only at a seal, and positions begin at 1. So copies carry them, whatever the fleet forgets.
 */
public final class DrainedSiteEntries {
    private DrainedSiteEntries() {}

    /** The entries to store for an answer with those covered and those drained sites. */
    public static List<Coverage> addTo(List<Coverage> covered, List<String> drained) {
        return drained.isEmpty()
                ? covered
                : Stream.concat(
                                covered.stream(),
                                drained.stream().map(site -> new Coverage(site, 0, true, 0, Set.of())))
                        .toList();
    }

    public static List<String> drainedIn(List<Coverage> stored) {
        return stored.stream()
                .filter(DrainedSiteEntries::isDrained)
                .map(Coverage::site)
                .toList();
    }

    /** Returns the same list if no site is drained. */
    public static List<Coverage> coveredIn(List<Coverage> stored) {
        return stored.stream().noneMatch(DrainedSiteEntries::isDrained)
                ? stored
                : stored.stream().filter(entry -> !isDrained(entry)).toList();
    }

    private static boolean isDrained(Coverage entry) {
        return entry.through() == 0 && entry.complete();
    }
}
