package skycube.hub.model;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Says what share of the records some sites had, in the last hour in which each was heard. Immutable, and safe for any thread.
 */
public final class SiteShares {
    public static final SiteShares UNKNOWN = new SiteShares(Map.of());

    private static final int MAX_REMEMBERED = 1_000;

    private final Map<String, Map<String, Long>> fleetWhenHeard;
    /** Thousands of rules ask about the same sites. */
    private final Map<List<List<String>>, Double> remembered = new ConcurrentHashMap<>();

    /** @param fleetWhenHeard by site, the records an hour of every site at the time when that one was last heard */
    public SiteShares(Map<String, Map<String, Long>> fleetWhenHeard) {
        this.fleetWhenHeard = fleetWhenHeard;
    }

    /**
     * The share of those sites among all of them. It is NaN, and so within no tolerance, if one of those has never told its rate, or if there
     * were no records. Any other site of unknown rate counts as idle, which can only make the share larger.
     */
    public double of(List<String> some, List<String> all) {
        if (remembered.size() > MAX_REMEMBERED) {
            remembered.clear();
        }
        return remembered.computeIfAbsent(
                List.of(some, all),
                _ -> some.stream().mapToDouble(site -> of(site, all)).sum());
    }

    /** Whether an answer over all those sites may do without the lacking ones. A tolerance of 0 waits even for an idle site. */
    public boolean tolerates(double tolerance, List<String> lacking, List<String> all) {
        return lacking.isEmpty() || (tolerance > 0 && lacking.size() < all.size() && of(lacking, all) <= tolerance);
    }

    private double of(String site, List<String> all) {
        Map<String, Long> rates = fleetWhenHeard.getOrDefault(site, Map.of());
        double total =
                all.stream().mapToDouble(each -> rates.getOrDefault(each, 0L)).sum();
        return rates.get(site) instanceof Long own ? own / total : Double.NaN;
    }
}
