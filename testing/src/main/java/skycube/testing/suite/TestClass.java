package skycube.testing.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.testing.UsesProcesses;

/** A top-level class whose name ends in {@code Test}. */
record TestClass(String module, String name, boolean usesProcesses) {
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
                        Files.readAllLines(file).contains("@" + UsesProcesses.class.getSimpleName())));
            }
        }
        return all;
    }

    /** These run on a simulated clock, so they can do with whatever CPU is left over. */
    boolean isSimulation() {
        return name.matches("skycube\\.lab\\.(sim|trials|witness)\\..*") && !usesProcesses;
    }
}
