package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.cube.WindowSeries;
import skycube.hub.alerts.TrueWindowRuns.Run;

/**
 * One group's {@link TrueWindowRuns} through the edits that change a rule's window or slide. Windows of two rhythms may end side by side for
 * a while, and neither contradicts the other. A run goes on from one of an earlier rhythm that reaches it. Windows are known by their ends.
 */
final class RunsOfEachRhythm {
    private static final class Rhythm {
        final WindowSeries windows;
        final long earlierEnd;
        final TrueWindowRuns runs;
        /** The newest window that has proved the row absent. */
        long absentIn = Long.MIN_VALUE;
        /** Whether a window of a later rhythm, which ends after its last, has done so. */
        boolean isOver;

        Rhythm(Rule rule) {
            windows = rule.windows();
            earlierEnd = rule.earlierEnd();
            runs = new TrueWindowRuns(windows.slide());
        }

        /** The end of the query's window before that one. A lead-in window counts only if it has proved the row absent. */
        long before(long window) {
            boolean isFirst = window <= windows.first() + windows.length() && absentIn <= earlierEnd;
            return Math.min(window - windows.slide(), isFirst ? earlierEnd : Long.MAX_VALUE);
        }

        boolean hasUnendedRun() {
            return !isOver && runs.all().stream().anyMatch(run -> run.last() > absentIn);
        }
    }

    /** By the start of its first window. */
    private final TreeMap<Long, Rhythm> rhythms = new TreeMap<>();

    /** The runs among that rule's windows. */
    TrueWindowRuns of(Rule rule) {
        return rhythmOf(rule).runs;
    }

    boolean isEmpty() {
        return rhythms.values().stream().allMatch(rhythm -> rhythm.runs.isEmpty());
    }

    /** That window has proved the row absent. Returns false if a window of another rhythm, which ends no sooner, may still have it. */
    boolean onProvedAbsent(Rule rule, long window) {
        Rhythm own = rhythmOf(rule);
        own.absentIn = Math.max(own.absentIn, window);
        for (Rhythm earlier : rhythms.headMap(own.windows.first()).values()) {
            if (window > rule.earlierEnds().getOrDefault(earlier.windows.first(), Long.MIN_VALUE)) {
                earlier.isOver = true;
            }
        }
        return rhythms.values().stream()
                .filter(other ->
                        !other.windows.hasSameRhythm(own.windows) || other.windows.first() < own.windows.first())
                .noneMatch(Rhythm::hasUnendedRun);
    }

    /** The longest run that has this window, whether or not some of it is in doubt. */
    Optional<Run> around(long window) {
        return continued(TrueWindowRuns::all).stream()
                .filter(run -> run.first() <= window && window <= run.last())
                .min(Comparator.comparingLong(Run::since));
    }

    /** The runs without their windows in doubt. */
    List<Run> sureRuns() {
        return continued(TrueWindowRuns::sureRuns);
    }

    /** Forgets the runs that end by that window. */
    void forgetUpTo(long window) {
        rhythms.values().forEach(rhythm -> rhythm.runs.forgetUpTo(window));
    }

    /** Each run begins where the earliest does from which it goes on. */
    private List<Run> continued(Function<TrueWindowRuns, List<Run>> runsOf) {
        var all = new ArrayList<Run>();
        for (Rhythm rhythm : rhythms.values()) {
            List<Run> earlier = List.copyOf(all);
            for (Run run : runsOf.apply(rhythm.runs)) {
                Run whole = run;
                for (Run other : earlier) {
                    if (other.last() >= rhythm.before(run.first()) && other.since() < whole.since()) {
                        whole = new Run(Math.min(other.first(), run.first()), run.last(), other.since());
                    }
                }
                all.add(whole);
            }
        }
        return all;
    }

    private Rhythm rhythmOf(Rule rule) {
        if (!rhythms.containsKey(rule.windows().first())) {
            rhythms.values().removeIf(rhythm -> rhythm.runs.isEmpty());
        }
        return rhythms.computeIfAbsent(rule.windows().first(), _ -> new Rhythm(rule));
    }
}
