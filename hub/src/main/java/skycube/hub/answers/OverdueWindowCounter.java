package skycube.hub.answers;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.BacklogForecast;
import skycube.hub.model.SiteNumbers;

/**
 * Counts, at one moment, the windows that wait for each site although it should have completed them. Windows that wait for
 * the same sites are counted together, so the work grows with sites plus windows.
 */
final class OverdueWindowCounter {
    /** Both are by the number of a site. */
    private final Map<Integer, Integer> counts = new HashMap<>();

    private final Map<Integer, List<BacklogForecast.Unsent>> unsent = new HashMap<>();

    /** @param dueSites gives the sites that should have completed a window that ends at some time */
    OverdueWindowCounter(List<PendingAnswer> ended, LongFunction<BitSet> dueSites) {
        var dueByEnd = new HashMap<Long, BitSet>();
        var countBySites = new HashMap<BitSet, Integer>();
        var unsentByWindow = new HashMap<WindowId, BitSet>();
        for (PendingAnswer pending : ended) {
            BitSet due = dueByEnd.computeIfAbsent(pending.window().end(), dueSites::apply);
            if (due.isEmpty()) {
                continue;
            }
            countBySites.merge(SiteNumbers.both(pending.asks().sites(), due), 1, Integer::sum);
            unsentByWindow
                    .computeIfAbsent(pending.windowId(), _ -> new BitSet())
                    .or(SiteNumbers.both(pending.asks().sitesToRestart(), due));
        }
        countBySites.forEach((sites, count) -> sites.stream().forEach(site -> counts.merge(site, count, Integer::sum)));
        var windowsBySites = new HashMap<BitSet, List<WindowId>>();
        unsentByWindow.forEach((window, sites) -> listAt(windowsBySites, sites).add(window));
        windowsBySites.forEach((sites, windows) -> {
            BacklogForecast.Unsent shared = BacklogForecast.Unsent.of(windows);
            sites.stream().forEach(site -> listAt(unsent, site).add(shared));
        });
    }

    /** A window counts once for each plan. */
    int count(int site) {
        return counts.getOrDefault(site, 0);
    }

    /** Those of which the site has yet to say anything complete. A window counts once for each view. */
    List<BacklogForecast.Unsent> unsent(int site) {
        return unsent.getOrDefault(site, List.of());
    }

    private static <K, V> List<V> listAt(Map<K, List<V>> lists, K key) {
        return lists.computeIfAbsent(key, _ -> new ArrayList<>());
    }
}
