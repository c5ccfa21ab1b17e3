package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.Span;
import skycube.wire.OrderMessage.Ask;

/** The hubs' asks about one view's past windows that have yet to be loaded. */
final class WaitingAsks {
    /**
     * A window that ended less than this long ago may have batches that no answer covers yet, although the site was in reach:
     * it ended between two chains, or while the cube had dropped its increments. Older ones are an outage's.
     */
    private static final long RECENT_MILLIS = 120_000;

    private final SortedMap<Span, List<Ask>> byWindow = new TreeMap<>();
    /** Those of the windows that are recent, and whose seal the hubs lack. They go first, since the 15 s run for them. */
    private final SortedSet<Span> uncovered = new TreeSet<>();

    static boolean isRecent(Span window, long sealedBefore) {
        return window.end() > sealedBefore - RECENT_MILLIS;
    }

    void add(Ask ask, long sealedBefore) {
        List<Ask> asks = byWindow.computeIfAbsent(ask.window(), _ -> new ArrayList<>());
        if (!asks.contains(ask)) {
            asks.add(ask);
        }
        if (ask.restart() && isRecent(ask.window(), sealedBefore)) {
            uncovered.add(ask.window());
        }
    }

    boolean isEmpty() {
        return byWindow.isEmpty();
    }

    boolean hasUncovered() {
        return !uncovered.isEmpty();
    }

    /** Takes out all asks about the window whose turn it is. There must be one. */
    List<Ask> takeNext() {
        return requireNonNull(byWindow.remove(hasUncovered() ? uncovered.removeFirst() : byWindow.firstKey()));
    }

    void clear() {
        byWindow.clear();
        uncovered.clear();
    }
}
