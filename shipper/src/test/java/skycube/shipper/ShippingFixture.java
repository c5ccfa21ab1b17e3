package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import skycube.shipper.delivery.Courier;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.format.LineFormat;
import skycube.shipper.refusal.WhenUnsure;

/** A log, a state and a site, with the arguments of the next start as fields that a test may change. */
abstract class ShippingFixture {
    /** Keeps a test's course from depending on how fast the machine is. */
    static final Shipper.ReadAhead NO_READ_AHEAD = new Shipper.ReadAhead(Duration.ofDays(1), 0);

    final List<String> written = new ArrayList<>();
    final FakeSite site = new FakeSite("fra");

    @TempDir
    Path home;

    Path log;
    Path state;
    List<Path> arguments;
    List<Courier.Destination> nodes = List.of(site);
    String cluster = "cluster";
    LineFormat format = LineFormat.JSON;
    Shipper.ReadAhead readAhead = NO_READ_AHEAD;
    boolean fromEnd;
    WhenUnsure whenUnsure = WhenUnsure.REFUSE;

    private int records;

    @BeforeEach
    void makeFolders() throws IOException {
        log = Files.createDirectory(home.resolve("logs")).resolve("access.log");
        state = Files.createDirectory(home.resolve("state"));
        arguments = List.of(log);
    }

    Shipper start() throws IOException {
        var options = new FollowOptions(arguments, state, cluster, format, fromEnd, whenUnsure);
        return new Shipper(options, new Courier(nodes, _ -> {}), readAhead);
    }

    void ship() throws IOException, InterruptedException {
        try (Shipper shipper = start()) {
            shipper.run(true);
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
}
