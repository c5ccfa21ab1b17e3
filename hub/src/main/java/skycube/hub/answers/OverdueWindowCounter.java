package skycube.hub.answers;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import skycube.cube.Span;
import skycube.hub.answers.windows.ParkedRanges;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.BacklogForecast;
import skycube.hub.model.SiteNumbers;

/**
 * Counts, at one moment, the windows that wait for each site although it should have completed them. Windows that wait for
 * the same sites are counted together, so the work grows with sites plus windows.
 */
final class OverdueWindowCounter {
    /** These three are by the number of a site. */
    private final Map<Integer, Long> counts = new HashMap<>();

    private final Map<Integer, Long> oldestEnds = new HashMap<>();
    private final Map<Integer, List<BacklogForecast.Unsent>> unsent = new HashMap<>();

    private final LongFunction<BitSet> dueSites;
    private final Map<Long, BitSet> dueByEnd = new HashMap<>();
    private final Map<BitSet, Long> countBySites = new HashMap<>();
    private final Map<BitSet, Long> oldestEndBySites = new HashMap<>();

    /** For each set of sites, the windows by view. */
    private final Map<BitSet, Map<Long, Long>> unsentBySites = new HashMap<>();

    /** @param dueSites gives the sites that should have completed a window that ends at some time */
    OverdueWindowCounter(List<PendingAnswer> ended, Collection<SharedPlan> plans, LongFunction<BitSet> dueSites) {
        this.dueSites = dueSites;
        countOpen(ended);
        plans.forEach(plan -> plan.backlogs().forEach(backlog -> countParked(plan, backlog.parked())));
        countBySites.forEach((sites, count) -> sites.stream().forEach(site -> counts.merge(site, count, Long::sum)));
        oldestEndBySites.forEach(
                (sites, end) -> sites.stream().forEach(site -> oldestEnds.merge(site, end, Math::min)));
        unsentBySites.forEach((sites, byView) -> {
            var shared = new BacklogForecast.Unsent(
                    byView.values().stream().mapToLong(Long::longValue).sum(), byView);
            sites.stream()
                    .forEach(site ->
                            unsent.computeIfAbsent(site, _ -> new ArrayList<>()).add(shared));
        });
    }

    /** A window counts once for each plan. */
    int count(int site) {
        return (int) Math.min(counts.getOrDefault(site, 0L), Integer.MAX_VALUE);
    }

    /** The end of the oldest of them. */
    OptionalLong oldestEnd(int site) {
        return oldestEnds.get(site) instanceof Long end ? OptionalLong.of(end) : OptionalLong.empty();
    }

    /** Those of which the site has yet to say anything complete. A window counts once for each view. */
    List<BacklogForecast.Unsent> unsent(int site) {
        return unsent.getOrDefault(site, List.of());
    }

    private void countOpen(List<PendingAnswer> ended) {
        var unsentByWindow = new HashMap<WindowId, BitSet>();
        for (PendingAnswer pending : ended) {
            BitSet due = dueFor(pending.window());
            if (!due.isEmpty()) {
                addOverdue(SiteNumbers.both(pending.asks().sites(), due), pending.window(), 1);
                unsentByWindow
                        .computeIfAbsent(pending.windowId(), _ -> new BitSet())
                        .or(SiteNumbers.both(pending.asks().sitesToRestart(), due));
            }
        }
        unsentByWindow.forEach((window, sites) -> addUnsent(sites, window.view(), 1));
    }

    /** A range is overdue as soon as its oldest window is, and all of it counts as unsent. */
    private void countParked(SharedPlan plan, ParkedRanges parked) {
        parked.all().forEach(range -> {
            Span oldest = parked.rhythm().window(range.from());
            BitSet sites = SiteNumbers.both(range.sites(), dueFor(oldest));
            addOverdue(sites, oldest, parked.windowsIn(range));
            addUnsent(sites, plan.view(oldest), parked.windowsIn(range));
        });
    }

    private void addOverdue(BitSet sites, Span oldest, long windows) {
        countBySites.merge(sites, windows, Long::sum);
        oldestEndBySites.merge(sites, oldest.end(), Math::min);
    }

    private void addUnsent(BitSet sites, long view, long windows) {
        unsentBySites.computeIfAbsent(sites, _ -> new HashMap<>()).merge(view, windows, Long::sum);
    }

    private BitSet dueFor(Span window) {
        return dueByEnd.computeIfAbsent(window.end(), dueSites::apply);
    }
}
