package skycube.hub.answers.revisions;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import skycube.cube.Now;
import skycube.wire.FreshnessBudget;

/**
 * Says how long an open answer may be served unchanged. Once it may lack a batch that a site saved 15 s ago, it must
 * name that site as missing. It does not matter what delayed the batch: the site's link, a busy node, or this hub's own
 * absence. Immutable.
 */
public final class AnswerFreshnessCheck {
    public static final AnswerFreshnessCheck UNLIMITED = new AnswerFreshnessCheck(List.of(), LongList.of());

    private final List<String> sites;

    /** For each of the sites, a time until which the answer has all its batches, by this hub's elapsed time. */
    private final LongList cuts;

    /** The answer already names the sites whose cuts are no later than this. */
    private final long namedUpTo;

    private final long endsAt;

    public AnswerFreshnessCheck(List<String> sites, LongList cuts) {
        this(sites, cuts, Long.MIN_VALUE);
    }

    private AnswerFreshnessCheck(List<String> sites, LongList cuts, long namedUpTo) {
        this.sites = sites;
        this.cuts = cuts;
        this.namedUpTo = namedUpTo;
        long earliest = Long.MAX_VALUE;
        for (int site = 0; site < cuts.size(); site++) {
            long cut = cuts.getLong(site);
            earliest = cut > namedUpTo ? Math.min(earliest, cut + FreshnessBudget.LIMIT_MILLIS) : earliest;
        }
        endsAt = earliest;
    }

    /** Whether any site is overdue. */
    public boolean hasEnded(Now now) {
        return now.elapsed() >= endsAt;
    }

    public long endsAt() {
        return endsAt;
    }

    List<String> overdueSites(Now now) {
        return IntStream.range(0, sites.size())
                .filter(site ->
                        cuts.getLong(site) > namedUpTo && now.since(cuts.getLong(site)) >= FreshnessBudget.LIMIT_MILLIS)
                .mapToObj(sites::get)
                .toList();
    }

    /** Whether the answer names a site because that is overdue. */
    public boolean hasNamedSites() {
        return namedUpTo != Long.MIN_VALUE;
    }

    /** The same, except that those sites are overdue already. */
    public AnswerFreshnessCheck withOverdue(Set<String> some) {
        LongList earlier = LongArrayList.toList(IntStream.range(0, sites.size())
                .mapToLong(site -> some.contains(sites.get(site)) ? Now.LONG_AGO : cuts.getLong(site)));
        return new AnswerFreshnessCheck(sites, earlier, namedUpTo);
    }

    /** What is left once the answer names the sites that are overdue by then. */
    AnswerFreshnessCheck withoutOverdue(Now now) {
        return new AnswerFreshnessCheck(sites, cuts, Math.max(namedUpTo, now.elapsed() - FreshnessBudget.LIMIT_MILLIS));
    }
}
