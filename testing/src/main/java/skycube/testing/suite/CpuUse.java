package skycube.testing.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the cores of this process have done, in the kernel's ticks.
 *
 * @param niced the time of work at a low priority, which other work can take
 * @param stolen the time that a virtual machine's host has withheld
 */
record CpuUse(int cores, long total, long idle, long niced, long stolen) {
    /** Since the machine started. */
    static CpuUse soFar() throws IOException {
        return parse(Files.readAllLines(Path.of("/proc/stat")), allowedCores());
    }

    /** A core's line has its name, and then user, nice, system, idle, iowait, irq, softirq and steal. */
    static CpuUse parse(List<String> procStat, Set<String> coreNames) {
        long[] sums = new long[8];
        for (String line : procStat) {
            String[] fields = line.split("\\s+");
            for (int field = 0; coreNames.contains(fields[0]) && field < sums.length; field++) {
                sums[field] += Long.parseLong(fields[field + 1]);
            }
        }
        long total = 0;
        for (long sum : sums) {
            total += sum;
        }
        return new CpuUse(coreNames.size(), total, sums[3] + sums[4], sums[1], sums[7]);
    }

    CpuUse since(CpuUse earlier) {
        return new CpuUse(
                cores, total - earlier.total, idle - earlier.idle, niced - earlier.niced, stolen - earlier.stolen);
    }

    /** How many cores that many ticks are, on average. */
    double asCores(long ticks) {
        return total == 0 ? 0 : (double) cores * ticks / total;
    }

    @Override
    public String toString() {
        return "of %d cores, %.1f were idle and the host withheld %.1f"
                .formatted(cores, asCores(idle), asCores(stolen));
    }

    private static Set<String> allowedCores() throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow()
                .split("\\s+")[1];
        return Stream.of(allowed.split(","))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .mapToObj(core -> "cpu" + core))
                .collect(Collectors.toSet());
    }
}
