package skycube.testing.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.testing.UsesProcesses;

/**
 * A top-level class whose name ends in {@code Test}.
 *
 * @param processCores what the processes that it starts need, or 0 if it starts none
 */
record TestClass(String module, String name, int processCores) {
    private static final Pattern MARK = Pattern.compile(
            "^@" + UsesProcesses.class.getSimpleName()
                    + "\\b\\(?(?:nodes = (?<nodes>\\d+))?(?<deadlines>.*hasDeadlines = true)?",
            Pattern.MULTILINE);

    /** Those of every module of the checkout. They are found by their sources, since a deleted test leaves its class file behind. */
    static List<TestClass> allIn(Path checkout) throws IOException {
        var all = new ArrayList<TestClass>();
        try (Stream<Path> folders = Files.list(checkout)) {
            for (Path module : folders.sorted().toList()) {
                if (Files.isDirectory(module.resolve("src/test/java"))) {
                    all.addAll(allOfModule(module));
                }
            }
        }
        return all;
    }

    private static List<TestClass> allOfModule(Path module) throws IOException {
        Path sources = module.resolve("src/test/java");
        var all = new ArrayList<TestClass>();
        try (Stream<Path> files = Files.walk(sources)) {
            for (Path file : files.filter(each -> each.toString().endsWith("Test.java"))
                    .sorted()
                    .toList()) {
                all.add(new TestClass(
                        module.toFile().getName(),
                        sources.relativize(file).toString().replace(".java", "").replace('/', '.'),
                        processCoresOf(Files.readString(file))));
            }
        }
        return all;
    }

    /** Four nodes keep about three cores busy while they start. */
    static int processCoresOf(String source) {
        Matcher mark = MARK.matcher(source);
        if (!mark.find()) {
            return 0;
        }
        int nodes = mark.group("nodes") == null ? UsesProcesses.USUAL_NODES : Integer.parseInt(mark.group("nodes"));
        return Math.ceilDiv(3 * nodes, 4) * (mark.group("deadlines") == null ? 1 : 2);
    }

    boolean usesProcesses() {
        return processCores > 0;
    }

    /** These run on a simulated clock, so they can do with whatever CPU is left over. */
    boolean isSimulation() {
        return name.matches("skycube\\.lab\\.(sim|trials|witness)\\..*") && !usesProcesses();
    }
}
