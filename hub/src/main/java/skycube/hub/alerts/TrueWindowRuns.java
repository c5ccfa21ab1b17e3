package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The windows whose latest answers have one group's row, as runs of neighbouring windows. The runs do not depend on the order in
 * which different windows are reported. Windows are known by their ends.
 */
final class TrueWindowRuns {
    /** A row that comes and goes for days would fill the heap. Beyond this many runs, the shortest of the older ones is forgotten. */
    private static final int MAX_RUNS = 16;

    /** @param since when the row was first seen in one of them, or the first one's end if that is earlier */
    record Run(long first, long last, long since) {
        /**
         * When it has lasted that long, or the greatest long if its windows end sooner. By the clock alone, one burst would
         * outlast a wait while the next window is open.
         */
        long outlasts(long forMillis) {
            if (forMillis == 0) {
                return Long.MIN_VALUE;
            }
            return since + forMillis <= last ? since + forMillis : Long.MAX_VALUE;
        }
    }

    private final long slideMillis;
    private final TreeMap<Long, Run> byFirst = new TreeMap<>();
    /** The windows of the runs that were sure once, and now leave the row in doubt. */
    private final TreeSet<Long> doubted = new TreeSet<>();

    TrueWindowRuns(long slideMillis) {
        this.slideMillis = slideMillis;
    }

    boolean isEmpty() {
        return byFirst.isEmpty();
    }

    void onTrue(long window, long time) {
        doubted.remove(window);
        if (around(window) == null) {
            put(joined(
                    joined(new Run(window, window, Math.min(time, window)), window - slideMillis),
                    window + slideMillis));
        }
    }

    void onDoubt(long window) {
        if (around(window) != null) {
            doubted.add(window);
        }
    }

    /** More records can take a row out of a window again, as they can lower a ratio. */
    void onAbsent(long window, long time) {
        if (around(window) instanceof Run run) {
            byFirst.remove(run.first);
            doubted.remove(window);
            if (window < run.last) {
                long next = window + slideMillis;
                put(new Run(next, run.last, Math.min(time, next)));
            }
            if (run.first < window) {
                put(new Run(run.first, window - slideMillis, run.since));
            }
        }
    }

    /** Takes back a run that was stored before a restart. */
    void restore(long since, long last) {
        put(new Run(last - Math.max(0, last - since) / slideMillis * slideMillis, last, since));
    }

    /** Doubts the windows that may have been open together with that one, until they are reported again. */
    void doubtOpenWith(long last, long windowMillis) {
        for (long window = last; window >= last - windowMillis; window -= slideMillis) {
            onDoubt(window);
        }
    }

    /** The runs, whether or not some of them is in doubt, oldest first. */
    List<Run> all() {
        return List.copyOf(byFirst.values());
    }

    private @Nullable Run around(long window) {
        Map.Entry<Long, Run> before = byFirst.floorEntry(window);
        return before != null && before.getValue().last >= window ? before.getValue() : null;
    }

    /** The runs without their windows in doubt, oldest first. */
    List<Run> sureRuns() {
        var sure = new ArrayList<Run>();
        for (Run run : byFirst.values()) {
            Run rest = run;
            for (long window : doubted.subSet(run.first, true, run.last, true)) {
                sure.add(new Run(rest.first, window - slideMillis, rest.since));
                rest = new Run(window + slideMillis, run.last, window + slideMillis);
            }
            sure.add(rest);
        }
        sure.removeIf(run -> run.first > run.last);
        return sure;
    }

    /** Forgets the runs that end by that window. */
    void forgetUpTo(long window) {
        byFirst.values().stream().filter(run -> run.last <= window).toList().forEach(this::forget);
    }

    private Run joined(Run run, long neighbour) {
        if (!(around(neighbour) instanceof Run other)) {
            return run;
        }
        byFirst.remove(other.first);
        return new Run(
                Math.min(run.first, other.first), Math.max(run.last, other.last), Math.min(run.since, other.since));
    }

    private void put(Run run) {
        byFirst.put(run.first, run);
        if (byFirst.size() > MAX_RUNS) {
            var older = new ArrayList<>(byFirst.headMap(byFirst.lastKey()).values());
            older.remove(run);
            forget(Collections.min(older, Comparator.comparingLong(each -> each.last - each.first)));
        }
    }

    private void forget(Run run) {
        byFirst.remove(run.first);
        doubted.subSet(run.first, true, run.last, true).clear();
    }
}
