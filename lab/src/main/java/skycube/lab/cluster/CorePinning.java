package skycube.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.app.CommandFailure;
import skycube.lab.client.Wait;

/**
 * Shares out this process's cores, so that each hub has some of its own and the lab has the rest. It needs Linux and
 * {@code taskset}.
 *
 * @param byHub empty if nothing is pinned
 */
public record CorePinning(Map<String, List<Integer>> byHub, List<Integer> lab) {
    /** @param coresPerHub 0 pins nothing */
    public static CorePinning of(List<String> hubs, int coresPerHub) throws IOException {
        if (coresPerHub <= 0) {
            return new CorePinning(
                    Map.of(),
                    IntStream.range(0, Runtime.getRuntime().availableProcessors())
                            .boxed()
                            .toList());
        }
        List<Integer> cores = allowedCores();
        if (hubs.size() * coresPerHub >= cores.size()) {
            throw new CommandFailure(
                    "%d cores for each hub leave the lab none of its %d".formatted(coresPerHub, cores.size()));
        }
        var byHub = new TreeMap<String, List<Integer>>();
        for (int hub = 0; hub < hubs.size(); hub++) {
            byHub.put(hubs.get(hub), cores.subList(hub * coresPerHub, (hub + 1) * coresPerHub));
        }
        return new CorePinning(byHub, cores.subList(hubs.size() * coresPerHub, cores.size()));
    }

    /** Moves this process to the lab's cores. Site nodes that it starts stay there too. */
    public void pinThisProcess() throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        // taskset fails if one of the threads ends while it goes through them.
        Wait.until(
                "taskset to pin the lab",
                Duration.ofSeconds(5),
                () -> byHub.isEmpty()
                        || new ProcessBuilder("taskset", "-a", "-p", "-c", text(lab), pid)
                                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                                        .start()
                                        .waitFor()
                                == 0);
    }

    /** What to put before that node's command. */
    List<String> prefixOf(String node) {
        return byHub.containsKey(node) ? List.of("taskset", "-c", text(byHub.get(node))) : List.of();
    }

    private static List<Integer> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line ->
                        Pattern.compile("(\\d+)(?:-(\\d+))?").matcher(line).results())
                .flatMap(range -> IntStream.rangeClosed(
                                Integer.parseInt(range.group(1)),
                                Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)))
                        .boxed())
                .toList();
    }

    private static String text(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
