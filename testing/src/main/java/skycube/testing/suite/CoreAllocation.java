package skycube.testing.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shares this process's cores between the tests that go by the real clock and the simulations. The first are confined to three quarters
 * of the cores. Simulations may use all, but at the lowest priority, so they keep the last quarter and take only what is idle of the rest.
 */
record CoreAllocation(List<Integer> cores, long memoryBytes) {
    private static final long BYTES_PER_JOB = 6L << 30;

    static CoreAllocation ofThisProcess(long memoryBytes) throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow()
                .split("\\s+")[1];
        return new CoreAllocation(
                Stream.of(allowed.split(","))
                        .map(range -> range.split("-"))
                        .flatMap(ends -> IntStream.rangeClosed(
                                        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                                .boxed())
                        .toList(),
                memoryBytes);
    }

    /** A real cluster needs about three cores while its nodes start, and a simulation's JVM keeps about as many busy. */
    int jobsAtOnce(boolean ofSimulations) {
        int usable = ofSimulations ? cores.size() : realTimeCores().size();
        return Math.clamp(Math.min(Math.ceilDiv(usable, 3), memoryBytes / 2 / BYTES_PER_JOB), 1, 16);
    }

    /** What to put before a job's command. */
    List<String> prefixOf(Job job) {
        return job.isSimulation()
                ? List.of("nice", "-n", "19")
                : List.of(
                        "taskset",
                        "-c",
                        realTimeCores().stream().map(String::valueOf).collect(Collectors.joining(",")));
    }

    private List<Integer> realTimeCores() {
        return cores.subList(0, cores.size() - cores.size() / 4);
    }
}
