package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.formats.LineFormat;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** A log, a state and a site, with the arguments of the next start as fields that a test may change. */
abstract class ShippingFixture {
    /** Keeps a test's course from depending on how fast the machine is. */
    static final Limits NO_READ_AHEAD = new Limits(Duration.ofDays(1), Duration.ofMillis(5), 0, Long.MAX_VALUE);

    final List<String> written = new ArrayList<>();
    final FakeSite site = new FakeSite("fra");

    @TempDir
    Path home;

    Path log;
    Path state;
    List<Path> arguments;
    List<RetryingSender.Destination> nodes = List.of(site);
    String cluster = "cluster";
    LineFormat format = LineFormat.json();
    Limits limits = NO_READ_AHEAD;
    List<URI> addresses = List.of(URI.create("http://fra"));
    /** The nodes at other addresses than the present ones. */
    List<RetryingSender.Destination> formerNodes = List.of();

    OldLinesPolicy oldLines = OldLinesPolicy.SEND;
    boolean takesLease = true;
    boolean resendsRejected;
    boolean fromEnd;
    UncertainLinesPolicy whenUnsure = UncertainLinesPolicy.REFUSE;

    /** Whether the last {@link #ship} found a sign of lines that are in no file. */
    boolean hasMetricOfMissingLines;

    private int records;

    @BeforeEach
    void makeFolders() throws IOException {
        log = Files.createDirectory(home.resolve("logs")).resolve("access.log");
        state = Files.createDirectory(home.resolve("state"));
        arguments = List.of(log);
    }

    Shipper start() throws IOException {
        var options = new FollowOptions(arguments, state, cluster, format, fromEnd, whenUnsure);
        var sending = new SendOptions(
                addresses,
                some -> new RetryingSender(some.equals(addresses) ? nodes : formerNodes, _ -> {}),
                takesLease,
                oldLines,
                resendsRejected);
        return new Shipper(options, sending, limits);
    }

    /** Returns what the shipper is not done with. */
    List<String> ship() throws IOException, InterruptedException {
        try (Shipper shipper = start()) {
            List<String> problems = shipper.run(true);
            hasMetricOfMissingLines = shipper.stats().missingLinesMillis() > 0;
            return problems;
        }
    }

    void shipThroughCrashes() throws IOException, InterruptedException {
        while (true) {
            try {
                ship();
                return;
            } catch (FakeSite.Crash _) {
                // The next start goes on from the checkpoint.
            }
        }
    }

    Path rotated(int number) {
        return Path.of(log + "." + number);
    }

    void write(Path file, int count) throws IOException {
        write(file, count, "");
    }

    /** Writes at least that many bytes. */
    void writeBytes(Path file, int bytes) throws IOException {
        write(file, bytes / 1_000, "x".repeat(1_000));
    }

    void assertEachSavedOnce() {
        var saved = new HashSet<>(site.records());
        assertThat(written.stream().filter(line -> !saved.contains(line)).count())
                .as("lost")
                .isZero();
        assertThat(site.records().size()).as("saved").isEqualTo(written.size());
    }

    private void write(Path file, int count, String padding) throws IOException {
        var text = new StringBuilder();
        for (int i = 0; i < count; i++) {
            written.add("{\"ts\":" + (1_000_000 + records++) + ",\"path\":\"/" + padding + "\"}");
            text.append(written.getLast()).append('\n');
        }
        Files.writeString(file, text, CREATE, APPEND);
    }

    static Limits readingAhead(long maxBacklogBytes) {
        return new Limits(Duration.ofMillis(5), Duration.ofMillis(5), maxBacklogBytes, Long.MAX_VALUE);
    }

    /** The lines that an operator finds in the state, and that can be sent again. */
    List<String> keptLines() throws IOException {
        return keptLines("[-\\d]+\\.tsv");
    }

    List<String> keptLines(String fileNames) throws IOException {
        var lines = new ArrayList<String>();
        Path folder = state.resolve("rejected");
        for (Path file : Files.exists(folder) ? FileOperations.list(folder) : List.<Path>of()) {
            if (file.getFileName().toString().matches(fileNames)) {
                Files.readAllLines(file).forEach(row -> lines.add(row.split("\t", 4)[3]));
            }
        }
        return lines;
    }

    /** Returns what the shipper logs meanwhile. */
    static String logOf(Steps action) throws Exception {
        var logged = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        System.setErr(new PrintStream(logged, true, UTF_8));
        try {
            action.run();
        } finally {
            System.setErr(usual);
        }
        return logged.toString(UTF_8);
    }

    /** Runs a shipper that follows its logs while the steps run, and then stops it. */
    void whileFollowing(Steps steps) throws Exception {
        try (Shipper shipper = start()) {
            var running = new FutureTask<>(() -> shipper.run(false));
            Thread.startVirtualThread(running);
            try {
                steps.run();
            } finally {
                shipper.stop();
                running.get();
            }
        }
    }

    void awaitClaimOf(long millis) throws Exception {
        await(() -> site.leases.values().stream().anyMatch(claim -> claim >= millis));
    }

    static void await(Callable<Boolean> condition) throws Exception {
        for (int tries = 0; !condition.call(); tries++) {
            assertThat(tries).as("waits for the shipper").isLessThan(6_000);
            Thread.sleep(10);
        }
    }

    interface Steps {
        void run() throws Exception;
    }
}
