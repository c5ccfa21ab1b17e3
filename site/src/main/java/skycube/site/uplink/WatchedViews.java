package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.ViewDemand;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.Session;
import skycube.wire.WatchTag;

/**
 * Knows which views are watched: those that a hub names on any open session. Until a hub has spoken, all are. While no session is
 * open, the last word holds.
 */
final class WatchedViews {
    private final Map<Session, IntSet> bySession = new IdentityHashMap<>();
    private @Nullable IntSet watched;
    private boolean hasNews;

    void onMessage(Session from, Watched change) {
        change.applyTo(bySession.computeIfAbsent(from, _ -> new IntOpenHashSet()));
        hasNews = true;
    }

    /** Takes in what has been said, and returns whether that changes which views are watched. */
    boolean update(Predicate<Session> isOpen) {
        hasNews |= bySession.keySet().removeIf(isOpen.negate());
        if (!hasNews || bySession.isEmpty()) {
            return false;
        }
        hasNews = false;
        IntSet before = watched;
        watched = new IntOpenHashSet();
        bySession.values().forEach(watched::addAll);
        return !watched.equals(before);
    }

    /** Those demands, of which the unwatched ones ask for less. */
    List<ViewDemand> applyTo(List<ViewDemand> demands) {
        return demands.stream()
                .map(demand -> isWatched(demand) ? demand : demand.unwatched())
                .toList();
    }

    private boolean isWatched(ViewDemand demand) {
        return watched == null || watched.contains(WatchTag.of(demand.id(), demand.listsAll()));
    }
}
