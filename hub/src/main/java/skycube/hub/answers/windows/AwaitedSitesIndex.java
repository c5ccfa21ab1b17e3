package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import skycube.cube.Span;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FleetSite;

/**
 * Tells which sites the queries' oldest unfinished windows count on. Most queries count on the same sites, so they are grouped
 * by that set, and the work grows with sites plus queries.
 */
public final class AwaitedSitesIndex {
    private final Collection<LiveQueryState> queries;
    private final SiteNumbers numbers;
    private final List<FleetSite> sites;
    private final Map<Span, BitSet> remainingByWindow = new HashMap<>();

    AwaitedSitesIndex(Collection<LiveQueryState> queries, SiteNumbers numbers, List<FleetSite> sites) {
        this.queries = queries;
        this.numbers = numbers;
        this.sites = sites;
    }

    /** For each site, the start of the oldest window with it that is neither final nor suspended, or that time if it is earlier. */
    public Map<String, Long> neededFrom(long time) {
        var oldestBySites = new HashMap<BitSet, Long>();
        for (LiveQueryState query : queries) {
            long start = query.keptAtSitesFrom();
            oldestBySites.merge(sitesFrom(query, start), start, Math::min);
        }
        var needed = new HashMap<String, Long>();
        sites.forEach(site -> needed.put(site.name(), time));
        oldestBySites.forEach(
                (set, start) -> numbers.namesOf(set).forEach(site -> needed.merge(site, start, Math::min)));
        return needed;
    }

    /** The sites that some standing query's unfinished windows have in them. A look back waits only until its timeout. */
    public BitSet waitedFor() {
        var all = new BitSet();
        standing().forEach(query -> all.or(sitesFrom(query, query.neededFrom())));
        return all;
    }

    /** By the number of a site, the absent sites that hold up a window which has ended by that time and has that site in it. */
    public Map<Integer, BitSet> awaitedWithEach(BitSet absent, long time) {
        var distinct = new HashSet<BitSet>();
        for (LiveQueryState query : standing()) {
            long start = query.neededFrom();
            if (query.windows().window(start).end() <= time) {
                distinct.add(sitesFrom(query, start));
            }
        }
        var awaited = new HashMap<Integer, BitSet>();
        for (BitSet set : distinct) {
            BitSet absentOnes = SiteNumbers.both(set, absent);
            set.stream()
                    .forEach(site ->
                            awaited.computeIfAbsent(site, _ -> new BitSet()).or(absentOnes));
        }
        return awaited;
    }

    private List<LiveQueryState> standing() {
        return queries.stream()
                .filter(query -> !query.definition().isLookBack() && !query.isFinished())
                .toList();
    }

    /** The sites that are in the query's window with that start, or in a later one. */
    private BitSet sitesFrom(LiveQueryState query, long start) {
        BitSet remaining = remainingByWindow.computeIfAbsent(
                query.windows().window(start),
                window -> numbers.setOf(
                        sites.stream().filter(site -> !site.hasLeftBy(window)).map(FleetSite::name)));
        return SiteNumbers.both(query.sharedPlan().siteSet(), remaining);
    }
}
