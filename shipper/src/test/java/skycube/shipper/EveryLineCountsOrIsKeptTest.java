package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.FileOperations;
import skycube.formats.FormatResolver;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.state.RejectedLineStore;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * A line is done with when it counts, or when it is bad among good ones and kept. Otherwise the shipper says why, and
 * keeps it.
 */
class EveryLineCountsOrIsKeptTest extends ShippingFixture {
    private static final String LAYOUT = "$msec $host $request_uri $status $bytes_sent $request_time";

    private int requests;

    @Test
    void aLayoutThatChangesUnderARunningShipperCostsNoLineThoughItsFileIsDeleted() throws Exception {
        format = FormatResolver.nginx(LAYOUT, Map.of());
        serve(10, "");
        whileFollowing(() -> {
            await(() -> site.saved.size() == 10);
            serve(500, " HIT");
            await(() -> keptLines().size() == 500);
        });
        Files.delete(log);
        assertThat(ship()).singleElement().asString().contains("does not end as --log-format does");

        format = FormatResolver.nginx(LAYOUT + " $upstream_cache_status", Map.of());

        assertThat(ship()).isEmpty();
        assertEachRequestSavedOnce();
        assertThat(keptLines()).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aMissingFieldCostsNoLineThroughCrashes(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        site.crashes = () -> random.nextInt(3) == 0;
        site.rejects = line -> !line.contains("agent");
        format = FormatResolver.nginx(LAYOUT, Map.of());
        for (int round = 0; round < 5; round++) {
            serve(150, "");
            shipThroughCrashes();
        }
        assertThat(keptLines()).hasSize(750);

        format = FormatResolver.nginx(LAYOUT, Map.of("agent", "host"));
        shipThroughCrashes();

        assertEachRequestSavedOnce();
    }

    @Test
    void badLinesAmongGoodOnesAreKeptAndSentAgainOnlyOnRequest() throws Exception {
        write(log, 3_000);
        site.rejects = line -> line.contains("7,");

        assertThat(ship()).isEmpty();
        assertThat(ship()).isEmpty();
        assertThat(keptLines()).hasSize(300).isEqualTo(site.rejected);

        site.rejects = _ -> false;
        resendsRejected = true;
        ship();
        ship();
        assertEachSavedOnce();
    }

    @Test
    void aCrashBeforeTheCheckpointLeavesNoKeptLineTwice() throws Exception {
        write(log, 10);
        site.rejects = _ -> true;
        site.crashes = () -> !site.rejected.isEmpty();
        assertThatThrownBy(this::ship).isInstanceOf(FakeSite.Crash.class);
        var entry = new RejectedLineStore.Entry("", "", (written.getFirst() + "\n").getBytes(UTF_8), false);
        new RejectedLineStore(state, ShipperCheckpoint.load(state).orElseThrow()).add(List.of(entry), Instant.now());
        site.crashes = () -> false;
        site.rejects = _ -> false;

        ship();

        assertEachSavedOnce();
    }

    @Test
    void aRunOfWhichMostLinesDoNotCountFailsThoughItsLastAreGood() throws Exception {
        Files.writeString(log, "garbage\n".repeat(20));
        write(log, 10);

        assertThat(ship()).singleElement().asString().contains("most lines do not count");
    }

    @Test
    void aLogFailsAtEveryRunUntilItsKeptLinesAreTakenAway() throws Exception {
        write(log, 10);
        serve(1, "");
        assertThat(ship()).isNotEmpty();
        assertThat(ship()).isNotEmpty();

        Files.move(state.resolve("rejected"), home.resolve("looked-at"));

        assertThat(ship()).isEmpty();
    }

    @Test
    void nothingOfALineThatDoesNotFitReachesTheSite() throws Exception {
        Files.writeString(log, "203.0.113.7 GET /?token=secret\n{\"client\":\"203.0.113.7\"}\n");
        ship();
        format = FormatResolver.nginx(LAYOUT, Map.of());
        ship();

        assertThat(site.rejected).hasSize(4).noneMatch(line -> line.contains("203.0") || line.contains("secret"));
        assertThat(site.saved).isEmpty();
    }

    @Test
    void aRetiredSiteIsSpentNoLineAndAnotherSiteGetsEachOnce() throws Exception {
        write(log, 10);
        site.untilMillis = 1_000_008;
        assertThat(logOf(this::ship)).contains("outside the site's time in service");
        site.outOfService = "retired";
        write(log, 10);
        assertThatThrownBy(this::ship).hasMessageContaining("out of service");
        assertThat(site.leases).isEmpty();

        var other = new FakeSite("gru");
        nodes = List.of(other);
        formerNodes = List.of(site);
        addresses = List.of(URI.create("http://gru"));

        assertThat(ship()).isEmpty();
        assertThat(other.saved).containsExactlyInAnyOrderElementsOf(written.subList(8, 20));
    }

    @Test
    void aFollowerSpoolsUntilItsSiteIsInService() throws Exception {
        limits = readingAhead(Long.MAX_VALUE);
        site.outOfService = "not_yet";
        write(log, 10);
        whileFollowing(() -> {
            await(() -> ShipperCheckpoint.load(state).orElseThrow().hasBatch());
            write(log, 10);
            await(() -> !ShipperCheckpoint.load(state).orElseThrow().spoolFile().isEmpty());
        });
        Files.delete(log);
        site.outOfService = "";

        ship();

        assertEachSavedOnce();
    }

    @Test
    void withoutRoomForRejectedLinesTheRestWaitsInItsFile() throws Exception {
        limits = new Limits(Duration.ofDays(1), Duration.ZERO, 0, 1_000);
        writeBytes(log, 5 << 20);
        site.rejects = _ -> true;
        assertThatThrownBy(this::ship).hasMessageContaining("no room for more lines");

        site.rejects = _ -> false;

        assertThat(ship()).isEmpty();
        assertEachSavedOnce();
    }

    @Test
    void keptLinesAreDeletedOnceNoSiteWouldTakeThem() throws Exception {
        Files.writeString(log, "garbage\n");
        write(log, 10);
        ship();
        Path file = FileOperations.list(state.resolve("rejected")).getFirst();

        for (int days : List.of(7, 9)) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(days))));
            ship();
            assertThat(Files.exists(file)).isEqualTo(days == 7);
        }
    }

    @Test
    void aLastLineWithoutALineFeedIsSentIfItIsWholeAndOtherwiseFailsTheRun() throws Exception {
        Files.writeString(log, "{\"ts\":1}\n{\"ts\":2}");
        assertThat(ship()).isEmpty();
        Files.writeString(log, "\n{\"ts\":3", APPEND);
        assertThat(ship()).singleElement().asString().contains("without a line feed");
        Files.writeString(log, "3}\n", APPEND);

        assertThat(ship()).isEmpty();
        assertThat(site.saved).containsExactly("{\"ts\":1}", "{\"ts\":2}", "{\"ts\":33}");
    }

    @ParameterizedTest
    @CsvSource({"SEND, false, 15", "SKIP, false, 5", "REFUSE, true, 0"})
    void theOldLinesOfANewLogWaitUntilTheOperatorDecides(OldLinesPolicy decision, boolean isFromEnd, int saved)
            throws Exception {
        oldLines = OldLinesPolicy.REFUSE;
        format = FormatResolver.nginx(LAYOUT, Map.of());
        serve(10, Duration.ofMinutes(65), "");
        serve(5, Duration.ofMinutes(55), "");
        assertThatThrownBy(this::ship).hasMessageContaining("over an hour old");
        assertThat(site.saved).isEmpty();

        oldLines = decision;
        fromEnd = isFromEnd;

        assertThat(ship()).isEmpty();
        assertThat(site.saved).hasSize(saved);
    }

    @Test
    void aWrongFormatDoesNotLetThemPass() throws Exception {
        oldLines = OldLinesPolicy.REFUSE;
        serve(10, Duration.ofHours(2), "");
        ship();
        format = FormatResolver.nginx(LAYOUT, Map.of());
        assertThatThrownBy(this::ship).hasMessageContaining("over an hour old");

        oldLines = OldLinesPolicy.SEND;
        ship();

        assertEachRequestSavedOnce();
    }

    @Test
    void theLinesOfALongStopAreNotOld() throws Exception {
        oldLines = OldLinesPolicy.REFUSE;
        format = FormatResolver.nginx(LAYOUT, Map.of());
        serve(10, "");
        ship();
        serve(10, Duration.ofHours(5), "");

        ship();

        assertEachRequestSavedOnce();
    }

    private void serve(int count, String tail) throws IOException {
        serve(count, Duration.ZERO, tail);
    }

    private void serve(int count, Duration age, String tail) throws IOException {
        var text = new StringBuilder();
        for (int line = 0; line < count; line++) {
            text.append("%d.123 a.example /%d 200 6 0.004%s\n"
                    .formatted(Instant.now().minus(age).getEpochSecond(), requests++, tail));
        }
        Files.writeString(log, text, CREATE, APPEND);
    }

    private void assertEachRequestSavedOnce() {
        assertThat(site.saved).hasSize(requests).doesNotHaveDuplicates();
    }
}
