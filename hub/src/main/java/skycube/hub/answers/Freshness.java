package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.wire.FreshnessBudget;

/**
 * How long an open answer may be given as it is. Once it may lack a batch that a site saved 15 s ago, it names that site as
 * missing, whatever kept the batch: the site's link, a busy node, or this hub's own absence. Immutable.
 */
final class Freshness {
    static final Freshness UNLIMITED = new Freshness(Map.of());

    private final SortedMap<String, Long> cutAt;
    private final long endsAt;
    private final boolean hasNamedSites;

    /** @param cutAt by site, a time until which the answer has all its batches, by this hub's elapsed time */
    Freshness(Map<String, Long> cutAt) {
        this(cutAt, false);
    }

    private Freshness(Map<String, Long> cutAt, boolean hasNamedSites) {
        this.hasNamedSites = hasNamedSites;
        this.cutAt = new TreeMap<>(cutAt);
        endsAt = cutAt.values().stream()
                .mapToLong(time -> time + FreshnessBudget.LIMIT_MILLIS)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether any site is overdue. */
    boolean hasEnded(Now now) {
        return now.elapsed() >= endsAt;
    }

    long endsAt() {
        return endsAt;
    }

    List<String> overdueSites(Now now) {
        return cutAt.entrySet().stream()
                .filter(site -> now.since(site.getValue()) >= FreshnessBudget.LIMIT_MILLIS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether the answer names a site because that is overdue. */
    boolean hasNamedSites() {
        return hasNamedSites;
    }

    /** What is left once the answer names those sites. */
    Freshness without(List<String> sites) {
        var rest = new TreeMap<>(cutAt);
        sites.forEach(rest::remove);
        return new Freshness(rest, true);
    }
}
