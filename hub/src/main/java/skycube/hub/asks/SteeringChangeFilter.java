package skycube.hub.asks;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.hub.asks.OpenWindowSteering.Wish;

/**
 * Remembers what one open window last asked of its sites, so that an evaluation that changes nothing need not visit any
 * site's orders. Most windows withhold nothing, and pass the filter only once. One thread at a time may use it.
 */
public final class SteeringChangeFilter {
    /** A site's orders forget a watch that is not wished again, so windows that withhold pass this often in any case. */
    private static final long RENEW_MILLIS = 14_000;

    private List<Wish> passed = List.of();
    private long passedWithholding;
    private long passedAt = Now.LONG_AGO;

    /**
     * Returns whether the sites need those wishes, and notes them if so.
     *
     * @param wishes one for each panel
     * @param withholding how many sites withhold something. The others were given no orders.
     * @param newestChainAt when a site last began a chain, and so lost its orders
     */
    public boolean passes(List<Wish> wishes, long withholding, long newestChainAt, Now now) {
        boolean isDue = wishes.stream().anyMatch(Wish::withholds)
                && (newestChainAt >= passedAt || now.since(passedAt) >= RENEW_MILLIS);
        if (!isDue
                && withholding == passedWithholding
                && wishes.size() == passed.size()
                && IntStream.range(0, wishes.size()).allMatch(panel -> covers(passed.get(panel), wishes.get(panel)))) {
            return false;
        }
        passed = wishes;
        passedWithholding = withholding;
        passedAt = now.elapsed();
        return true;
    }

    /** Thresholds that were drawn from a window's first moments are not trusted, so much later ones are news even if equal. */
    private static boolean covers(Wish earlier, Wish wish) {
        Set<GroupKey> watched = new HashSet<>(earlier.watch().names());
        return !earlier.isHasty()
                && !wish.isHasty()
                && earlier.withholds() == wish.withholds()
                && SendThresholds.areClose(wish.sieves(), earlier.sieves())
                && (!wish.withholds()
                        || (wish.records() / 3 <= earlier.records()
                                && watched.containsAll(wish.watch().names())));
    }
}
