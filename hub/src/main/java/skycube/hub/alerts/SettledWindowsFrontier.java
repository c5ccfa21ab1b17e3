package skycube.hub.alerts;

import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.WindowSeries;
import skycube.hub.model.JudgedWindows;

/**
 * Tracks how far a rule has judged its windows without a gap, while missing sites keep them from becoming final. Windows are known by
 * their starts. The caller guards it.
 */
final class SettledWindowsFrontier {
    /** Beyond this many windows behind a gap, the newest are forgotten. The frontier then waits for their finals. */
    private static final int MAX_AHEAD = 1_000;

    private WindowSeries windows;
    private final TreeSet<Long> ahead = new TreeSet<>();
    /** By site, the newest window that was judged without it. */
    private final TreeMap<String, Long> lackedUpTo = new TreeMap<>();

    private long frontier;

    SettledWindowsFrontier(WindowSeries windows) {
        this.windows = windows;
        frontier = windows.first();
    }

    /** If their rhythm is new, the frontier stays where it is until the finals have passed it. */
    void setWindows(WindowSeries next) {
        windows = next;
    }

    /** The window has been judged on an exact answer that was complete but for those sites. */
    void onJudged(long window, List<String> missing) {
        missing.forEach(site -> lackedUpTo.merge(site, window, Math::max));
        ahead.add(window);
        advance();
        if (ahead.size() > MAX_AHEAD) {
            ahead.removeLast();
        }
    }

    /**
     * @param finalsBefore the finals of all windows before it have been judged
     * @param pending the oldest window of which an answer is yet to be judged
     */
    JudgedWindows judged(long finalsBefore, long pending) {
        frontier = Math.max(
                frontier,
                finalsBefore < windows.first()
                        ? finalsBefore
                        : windows.startingFrom(finalsBefore).first());
        advance();
        lackedUpTo.values().removeIf(window -> window < finalsBefore);
        return new JudgedWindows(finalsBefore, Math.min(frontier, pending), List.copyOf(lackedUpTo.keySet()));
    }

    private void advance() {
        ahead.headSet(frontier).clear();
        while (frontier >= windows.first() && ahead.remove(frontier)) {
            frontier += windows.slide();
        }
    }
}
