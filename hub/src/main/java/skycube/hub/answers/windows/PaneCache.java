package skycube.hub.answers.windows;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.evidence.PaneGroups;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.ledger.WindowStore;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;

/**
 * Caches the {@link PaneSnapshot}s of one plan. After a change, a pane is merged over its sites once, however many
 * windows contain it.
 */
public final class PaneCache {
    /** A group that is read from the disk counts once for each site. */
    private static final long GROUPS_PER_TURN = 500_000;

    private static final int MOST_SITE_LISTS = 4;
    private static final long OVERFLOW_MILLIS = 120_000;

    private record Key(Span pane, List<SiteLocation> sites) {
        /** Leaves out the sites, which are many and nearly always the same. */
        @Override
        public int hashCode() {
            return pane.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key key && pane.equals(key.pane) && sites.equals(key.sites);
        }
    }

    private final Plan plan;
    private final long view;
    private final long paneMillis;
    private final List<List<SiteLocation>> siteLists = new ArrayList<>();
    private final Map<Key, PaneSnapshot> panes = new LinkedHashMap<>();

    /** The panes that cannot become exact, since a site has let them go or has too many groups to report. */
    private final Set<Span> unattainable = new HashSet<>();

    private NumberedKeySet keys = new NumberedKeySet();
    private int droppedPanes;
    private long turnAt;
    private long groupsInTurn;
    private long overflowedAt = Now.LONG_AGO;

    PaneCache(Plan plan, long paneMillis) {
        this.plan = plan;
        this.paneMillis = paneMillis;
        view = plan.view().id();
    }

    long paneMillis() {
        return paneMillis;
    }

    /** Those of all panes so far. */
    public NumberedKeySet keys() {
        return keys;
    }

    public long memoryBytes() {
        return keys.heapBytes()
                + panes.values().stream()
                        .mapToLong(pane -> pane.groups().memoryBytes())
                        .sum();
    }

    public List<WindowId> idsIn(Span window) {
        return new WindowSeries(paneMillis, paneMillis, window.start())
                .begunBy(window.end() - 1)
                .map(pane -> new WindowId(view, pane))
                .toList();
    }

    /**
     * The window's panes over just those sites. Two windows can differ in their sites, as after a write-off. It is empty while some
     * are still to be merged, since a turn has time for only a few.
     */
    public Optional<List<PaneSnapshot>> panesIn(Span window, List<SiteLocation> wanted, SyncedWindows store, Now now) {
        List<SiteLocation> sites = use(wanted);
        groupsInTurn = now.elapsed() == turnAt ? groupsInTurn : 0;
        turnAt = now.elapsed();
        var found = new ArrayList<PaneSnapshot>();
        for (WindowId id : idsIn(window)) {
            var key = new Key(id.window(), sites);
            if (groupsInTurn > GROUPS_PER_TURN && !panes.containsKey(key)) {
                return Optional.empty();
            }
            found.add(panes.computeIfAbsent(key, _ -> read(id, sites, store)));
        }
        return Optional.of(found);
    }

    /** Whether the panes have lately taken more memory than they may. Merging them again at once would stall the hub. */
    public boolean hasOverflowed(Now now) {
        return now.since(overflowedAt) < OVERFLOW_MILLIS;
    }

    public void onOverflow(Now now) {
        overflowedAt = now.elapsed();
        clear();
    }

    public boolean isUnattainable(Span pane) {
        return unattainable.contains(pane);
    }

    void onUnattainable(Span pane) {
        unattainable.add(pane);
    }

    void onNews(WindowStore.News news) {
        panes.entrySet()
                .removeIf(known -> news.named().contains(known.getKey().pane)
                        || (known.getKey().pane.start() >= news.grownFrom()
                                && !isComplete(known.getKey(), known.getValue())));
    }

    /** Once an eighth of the panes have gone, the keys that only those had go too. */
    public void retain(Predicate<Span> isNeeded) {
        int before = panes.size();
        panes.keySet().removeIf(key -> !isNeeded.test(key.pane));
        unattainable.removeIf(isNeeded.negate());
        droppedPanes += before - panes.size();
        if (droppedPanes > panes.size() / 8) {
            var next = new NumberedKeySet();
            panes.replaceAll((_, pane) ->
                    new PaneSnapshot(pane.id(), pane.parts(), pane.groups().movedTo(next, keys)));
            keys = next;
            droppedPanes = 0;
        }
    }

    void clear() {
        panes.clear();
        keys = new NumberedKeySet();
    }

    private static boolean isComplete(Key key, PaneSnapshot pane) {
        return pane.parts().values().stream()
                        .filter(PaneSnapshot.Part::isComplete)
                        .count()
                == key.sites.size();
    }

    private PaneSnapshot read(WindowId id, List<SiteLocation> sites, SyncedWindows store) {
        boolean wasInMemory = store.isInMemory(id);
        WindowSnapshot snapshot = store.snapshotOf(id, plan.view().shape());
        groupsInTurn += wasInMemory ? snapshot.keys().size() : snapshot.groupsOfAllSites();
        List<SiteContribution> parts = sites.stream()
                .flatMap(site -> snapshot.contribution(site).stream())
                .toList();
        BoundedGroups groups = new BoundsMerger(plan, snapshot.keys(), parts).groups();
        return new PaneSnapshot(
                id,
                parts.stream().collect(Collectors.toMap(SiteContribution::site, PaneSnapshot.Part::of)),
                PaneGroups.of(groups, keys));
    }

    /** Returns the equal list that the keys have, and forgets the panes of the list that was used longest ago. */
    private List<SiteLocation> use(List<SiteLocation> sites) {
        int known = siteLists.indexOf(sites);
        siteLists.addFirst(known < 0 ? sites : siteLists.remove(known));
        if (siteLists.size() > MOST_SITE_LISTS) {
            List<SiteLocation> oldest = siteLists.removeLast();
            panes.keySet().removeIf(key -> key.sites.equals(oldest));
        }
        return siteLists.getFirst();
    }
}
