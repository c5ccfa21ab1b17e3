package skycube.testing.suite;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import skycube.testing.suite.TestResult.Outcome;

/** Runs a {@link Job}. Its arguments are the file for the results, an expression of the tags to run, and the classes. */
public final class JobMain {
    /** Comes before each failure in the job's output. */
    static final String FAILURE_MARK = "FAILED ";

    private JobMain() {}

    public static void main(String[] arguments) throws IOException {
        Launcher launcher = LauncherFactory.create();
        try (var results = new PrintStream(arguments[0], StandardCharsets.UTF_8)) {
            for (String className : List.of(arguments).subList(2, arguments.length)) {
                long began = System.nanoTime();
                launcher.execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectClass(className))
                                .filters(TagFilter.includeTags(arguments[1]))
                                .build(),
                        new ResultWriter(className, results));
                results.println(new TestResult(Outcome.CLASS_ENDED, millisSince(began), className, "").line());
            }
        }
        System.exit(0); // Some tests leave threads that would keep the JVM alive.
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }

    private static final class ResultWriter implements TestExecutionListener {
        private final String className;
        private final PrintStream results;
        private final Map<TestIdentifier, Long> beganAt = new ConcurrentHashMap<>();

        ResultWriter(String className, PrintStream results) {
            this.className = className;
            this.results = results;
        }

        @Override
        public void executionStarted(TestIdentifier test) {
            beganAt.put(test, System.nanoTime());
        }

        @Override
        public void executionSkipped(TestIdentifier test, String reason) {
            write(Outcome.SKIPPED, test);
        }

        /** A class or a factory of tests gets a line only if it did not succeed, as when its set-up fails. */
        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            switch (result.getStatus()) {
                case SUCCESSFUL -> {
                    if (test.isTest()) {
                        write(Outcome.PASSED, test);
                    }
                }
                case ABORTED -> write(Outcome.SKIPPED, test);
                case FAILED -> {
                    write(Outcome.FAILED, test);
                    synchronized (System.out) {
                        System.out.println(FAILURE_MARK + className + " " + nameOf(test));
                        result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
                    }
                }
            }
        }

        private void write(Outcome outcome, TestIdentifier test) {
            long millis = millisSince(beganAt.getOrDefault(test, System.nanoTime()));
            results.println(new TestResult(outcome, millis, className, nameOf(test)).line());
        }

        private static String nameOf(TestIdentifier test) {
            String shown = test.getDisplayName();
            return test.getSource().orElse(null) instanceof MethodSource method
                            && !shown.startsWith(method.getMethodName())
                    ? method.getMethodName() + " " + shown
                    : shown;
        }
    }
}
