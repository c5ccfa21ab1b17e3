package skycube.lab.audit;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.lab.client.NodeHttpClient;

/** Broken promises, and counts of what was checked. Any thread may add to them. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_KIND = 5;
    private static final int MAX_EVIDENCE_CHARS = 600;

    private final SortedMap<String, Long> violations = new TreeMap<>();
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    private record Saved(Map<String, Long> violations, Map<String, Long> counts, List<String> examples) {}

    public synchronized void violation(String kind, String evidence) {
        if (violations.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + evidence.substring(0, Math.min(evidence.length(), MAX_EVIDENCE_CHARS)));
        }
    }

    public synchronized void count(String what, long more) {
        counts.merge(what, more, Long::sum);
    }

    public synchronized long counted(String what) {
        return counts.getOrDefault(what, 0L);
    }

    /** The first few violations of each kind. Empty when every promise held. */
    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    /** Writes the file whole or not at all, so that its presence can mean that a machine is done. */
    public synchronized void write(Path file) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        NodeHttpClient.JSON.writeValue(draft.toFile(), new Saved(violations, counts, examples));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    public synchronized void addFrom(Path file) throws IOException {
        Saved saved = NodeHttpClient.JSON.readValue(file.toFile(), Saved.class);
        saved.violations().forEach((kind, count) -> violations.merge(kind, count, Long::sum));
        saved.counts().forEach(this::count);
        examples.addAll(saved.examples());
    }

    /** Prints everything, and returns the exit code. */
    public synchronized int print(PrintStream out) {
        examples.forEach(out::println);
        counts.forEach((what, count) -> out.printf("%-44s %,14d%n", what, count));
        long total = violations.values().stream().mapToLong(count -> count).sum();
        out.println("violations " + total + (total == 0 ? "" : " " + violations));
        return total == 0 ? 0 : 1;
    }
}
