package skycube.testing.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import skycube.testing.Slow;
import skycube.testing.suite.TestResult.Outcome;

/** Runs the suite from the root of a checkout whose tests are compiled. {@code bin/test} explains its arguments. */
public final class SuiteRunner {
    private static final Path RECORDED_TIMES = Path.of("testing/class-seconds.tsv");
    private static final Path OUTPUT = Path.of("target/tests").toAbsolutePath();
    private static final long MOST_MINUTES_OF_JOB = 45;
    private static final long MILLIS_BETWEEN_STARTS = 1_000;
    private static final int LINES_OF_FAILURE = 40;

    private final boolean isQuick;
    private final long beganAt = System.nanoTime();

    private SuiteRunner(boolean isQuick) {
        this.isQuick = isQuick;
    }

    public static void main(String[] words) throws IOException, InterruptedException, ExecutionException {
        var arguments = new ArrayList<>(List.of(words));
        boolean isQuick = arguments.remove("--quick");
        boolean records = arguments.remove("--record");
        var wanted = Pattern.compile(String.join("|", arguments));
        List<TestClass> classes = TestClass.allIn(Path.of(".")).stream()
                .filter(each -> wanted.matcher(each.name()).find() && !(isQuick && each.usesProcesses()))
                .toList();
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

        List<TestResult> results = new SuiteRunner(isQuick)
                .run(new JobQueue(Job.pack(classes, RecordedTimes.read(RECORDED_TIMES)::secondsOf), memoryBytes));

        if (records) {
            RecordedTimes.write(results, RECORDED_TIMES);
        }
        System.exit(report(results) ? 0 : 1);
    }

    /** One job begins at a time, and the next is judged by what the cores have done since. */
    private List<TestResult> run(JobQueue queue) throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(OUTPUT);
        var started = new ArrayList<Future<List<TestResult>>>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            while (!queue.isEmpty()) {
                CpuUse before = CpuUse.soFar();
                Thread.sleep(MILLIS_BETWEEN_STARTS);
                queue.begin(CpuUse.soFar().since(before))
                        .ifPresent(job -> started.add(threads.submit(() -> {
                            try {
                                return run(job);
                            } finally {
                                queue.onEnded(job);
                            }
                        })));
            }
        }
        var results = new ArrayList<TestResult>();
        for (Future<List<TestResult>> job : started) {
            results.addAll(job.get());
        }
        return results;
    }

    private List<TestResult> run(Job job) throws IOException, InterruptedException {
        Path log = OUTPUT.resolve(job.name() + ".log");
        Path resultFile = Files.writeString(OUTPUT.resolve(job.name() + ".tsv"), "");
        CpuUse before = CpuUse.soFar();
        Process jvm = new ProcessBuilder(commandOf(job, resultFile))
                .directory(Path.of(job.module()).toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        jvm.getOutputStream().close();
        if (!jvm.waitFor(MOST_MINUTES_OF_JOB, TimeUnit.MINUTES)) {
            jvm.destroyForcibly().waitFor();
        }
        var results = new ArrayList<>(
                Files.readAllLines(resultFile).stream().map(TestResult::parse).toList());
        if (jvm.exitValue() != 0
                || count(results, Outcome.CLASS_ENDED) < job.classes().size()) {
            results.add(new TestResult(
                    Outcome.FAILED, 0, job.name(), "its JVM ended early, with exit code " + jvm.exitValue()));
        }
        printProgress(job, results, log, CpuUse.soFar().since(before));
        return results;
    }

    private List<String> commandOf(Job job, Path resultFile) throws IOException {
        String classPath = String.join(
                ":",
                Path.of(job.module(), "target/test-classes").toAbsolutePath().toString(),
                Path.of(job.module(), "target/classes").toAbsolutePath().toString(),
                Files.readString(Path.of(job.module(), "target/test-classpath")),
                System.getProperty("java.class.path"));
        var command = new ArrayList<String>(job.isSimulation() ? List.of("nice", "-n", "19") : List.of());
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@../testing/jvm-options",
                "-cp",
                classPath,
                JobMain.class.getName(),
                resultFile.toString(),
                isQuick ? "!" + Slow.TAG : "any() | none()"));
        job.classes().forEach(each -> command.add(each.name()));
        return command;
    }

    private synchronized void printProgress(Job job, List<TestResult> results, Path log, CpuUse meanwhile)
            throws IOException {
        System.out.printf(
                "%4d s  %s%s: %d tests, %d failed%n",
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganAt),
                job.name(),
                job.classes().size() > 1
                        ? " and %d more".formatted(job.classes().size() - 1)
                        : "",
                results.size() - count(results, Outcome.CLASS_ENDED),
                count(results, Outcome.FAILED));
        if (count(results, Outcome.FAILED) > 0) {
            List<String> lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            System.out.println("While it ran, " + meanwhile + ". From " + log + ":");
            for (int line = 0, left = 0; line < lines.size(); line++, left--) {
                if (lines.get(line).startsWith(JobMain.FAILURE_MARK) || line == Math.max(0, lines.size() - 5)) {
                    left = LINES_OF_FAILURE;
                }
                if (left > 0) {
                    System.out.println("    " + lines.get(line));
                }
            }
        }
    }

    /** Returns whether some tests have passed and none has failed. */
    private static boolean report(List<TestResult> results) throws IOException {
        Path times = Files.write(
                OUTPUT.resolve("all.tsv"),
                results.stream()
                        .sorted(Comparator.comparingLong(TestResult::millis).reversed())
                        .map(TestResult::line)
                        .toList());
        System.out.println("Each test's outcome and milliseconds are in " + times);
        results.stream()
                .filter(result -> result.outcome() == Outcome.FAILED)
                .forEach(result -> System.out.println(JobMain.FAILURE_MARK + result.className() + " " + result.test()));
        long passed = count(results, Outcome.PASSED);
        long failed = count(results, Outcome.FAILED);
        System.out.printf("%d passed, %d failed, %d skipped%n", passed, failed, count(results, Outcome.SKIPPED));
        return passed > 0 && failed == 0;
    }

    private static long count(List<TestResult> results, Outcome outcome) {
        return results.stream().filter(result -> result.outcome() == outcome).count();
    }
}
