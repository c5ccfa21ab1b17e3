package skycube.testing.suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The test classes that one JVM runs. They are of one module and need the same cores, and either all or none of them are simulations.
 *
 * @param seconds how long they are expected to take
 */
record Job(List<TestClass> classes, double seconds) {
    /** Long enough to pay for warming up a JVM, and short enough that the last job keeps nobody waiting. */
    static final double SECONDS = 60;

    private record Kind(String module, int processCores, boolean isSimulation) {}

    /** Each class is in one job. The longest jobs come first. */
    static List<Job> pack(List<TestClass> classes, ToDoubleFunction<TestClass> seconds) {
        return classes.stream()
                .sorted(Comparator.comparingDouble(seconds).reversed())
                .collect(Collectors.groupingBy(
                        each -> new Kind(each.module(), each.processCores(), each.isSimulation())))
                .values()
                .stream()
                .flatMap(alike -> fill(alike, seconds).stream())
                .sorted(Comparator.comparingDouble(Job::seconds).reversed().thenComparing(Job::name))
                .toList();
    }

    private static List<Job> fill(List<TestClass> longestFirst, ToDoubleFunction<TestClass> seconds) {
        var jobs = new ArrayList<Job>();
        int first = 0;
        double sum = 0;
        for (int next = 1; next <= longestFirst.size(); next++) {
            sum += seconds.applyAsDouble(longestFirst.get(next - 1));
            if (sum >= SECONDS || next == longestFirst.size()) {
                jobs.add(new Job(longestFirst.subList(first, next), sum));
                first = next;
                sum = 0;
            }
        }
        return jobs;
    }

    String name() {
        return classes.getFirst().name();
    }

    String module() {
        return classes.getFirst().module();
    }

    /** What it reserves while it runs. A JVM alone needs one core for its tests, and one to compile and collect. */
    int cores() {
        return Math.max(2, classes.getFirst().processCores());
    }

    boolean usesProcesses() {
        return classes.getFirst().usesProcesses();
    }

    boolean isSimulation() {
        return classes.getFirst().isSimulation();
    }
}
