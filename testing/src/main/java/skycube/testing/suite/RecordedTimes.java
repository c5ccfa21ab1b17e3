package skycube.testing.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How long each test class took in an earlier run. It only decides the order of the jobs, so it may be out of date. */
record RecordedTimes(Map<String, Long> secondsByClass) {
    /** Classes that take less than this are not listed. */
    private static final long LEAST_SECONDS = 3;

    static RecordedTimes read(Path file) throws IOException {
        return new RecordedTimes(Files.readAllLines(file).stream()
                .map(line -> line.split("\t"))
                .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1]))));
    }

    static void write(List<TestResult> results, Path file) throws IOException {
        Files.write(
                file,
                results.stream()
                        .filter(result -> result.outcome() == TestResult.Outcome.CLASS_ENDED
                                && result.millis() >= 1_000 * LEAST_SECONDS)
                        .sorted(Comparator.comparing(TestResult::className))
                        .map(result -> result.className() + "\t" + result.millis() / 1_000)
                        .toList());
    }

    double secondsOf(TestClass test) {
        return secondsByClass.getOrDefault(test.name(), test.usesProcesses() ? (long) Job.SECONDS : 1);
    }
}
