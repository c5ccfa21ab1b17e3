package skycube.hub.answers;

import java.util.List;
import skycube.cube.Now;
import skycube.wire.FreshnessBudget;

/**
 * How long an open answer may be given as it is. Once it may lack a batch that a site saved 15 s ago, it names that site as
 * missing, whatever kept the batch: the site's link, a busy node, or this hub's own absence. Immutable.
 */
final class Freshness {
    static final Freshness UNLIMITED = new Freshness(List.of());

    /** @param at a time until which the answer has all the site's batches, by this hub's elapsed time */
    record Cut(String site, long at) {
        boolean isOverdue(Now now) {
            return now.since(at) >= FreshnessBudget.LIMIT_MILLIS;
        }
    }

    private final List<Cut> cuts;
    private final long endsAt;
    private final boolean hasNamedSites;

    Freshness(List<Cut> cuts) {
        this(cuts, false);
    }

    private Freshness(List<Cut> cuts, boolean hasNamedSites) {
        this.cuts = cuts;
        this.hasNamedSites = hasNamedSites;
        endsAt = cuts.stream()
                .mapToLong(cut -> cut.at + FreshnessBudget.LIMIT_MILLIS)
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
        return cuts.stream().filter(cut -> cut.isOverdue(now)).map(Cut::site).toList();
    }

    /** Whether the answer names a site because that is overdue. */
    boolean hasNamedSites() {
        return hasNamedSites;
    }

    /** What is left once the answer names the sites that are overdue by then. */
    Freshness withoutOverdue(Now now) {
        return new Freshness(cuts.stream().filter(cut -> !cut.isOverdue(now)).toList(), true);
    }
}
