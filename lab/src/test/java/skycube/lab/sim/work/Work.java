package skycube.lab.sim.work;

import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a simulated process did in a stretch of time. A step is a call of a method or a round of a loop.
 *
 * @param steps those of its turns and of its other threads' tasks
 * @param longestTurn the steps of the turn that had the most
 */
public record Work(long steps, long longestTurn, Map<String, Long> stepsByMethod) {
    private static final int METHODS_SHOWN = 12;

    /** Says how the work differs from an earlier one, and names the methods that grew most. */
    public String describeGrowthFrom(Work earlier) {
        return stepsByMethod.keySet().stream()
                .sorted(Comparator.comparingLong(method -> earlier.stepsOf(method) - stepsOf(method)))
                .limit(METHODS_SHOWN)
                .map(method -> "%n%,15d to %,15d  %s".formatted(earlier.stepsOf(method), stepsOf(method), method))
                .collect(Collectors.joining("", "from " + earlier + " to " + this, ""));
    }

    private long stepsOf(String method) {
        return stepsByMethod.getOrDefault(method, 0L);
    }

    @Override
    public String toString() {
        return "%,d steps (at most %,d in a turn)".formatted(steps, longestTurn);
    }
}
