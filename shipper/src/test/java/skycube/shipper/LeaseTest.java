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
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.formats.FormatResolver;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * The shipper never claims a time before which it has a line that does not count yet, and does claim the present when
 * it has none.
 */
class LeaseTest extends TimedLogFixture {
    private static final int FIRST_SECOND = 1_799_000_000;
    private static final String LAYOUT = "$msec $host \"$request\" $status $bytes_sent $request_time";
    private static final String REJECTED = "{\"ts\":1,\"skycube_unfit\":\"the site rejects this record\"}\n";

    private final List<Long> claims = new ArrayList<>();
    private final List<Long> claimsOfUnsentLines = new CopyOnWriteArrayList<>();
    private int requests;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileItWorksOffSeveralLogsItClaimsNoTimeOfAnUnsentLine(boolean isFromBacklog) throws Exception {
        Path quiet = log.resolveSibling("quiet.log");
        arguments = List.of(log, quiet);
        ship();
        int start = (int) (Instant.now().getEpochSecond() - FIRST_SECOND - 1_000);
        for (int second = start; second < start + 100; second++) {
            for (int line = 0; line < 10; line++) {
                request(line == 0 && second % 30 == 0 ? quiet : log, second, "/%010000d".formatted(written.size()));
            }
            if (second == start + 40) {
                FileTools.compress(Files.move(log, rotated(1)), Compression.GZIP);
            }
        }
        if (isFromBacklog) {
            spoolAll();
        }
        checkEachClaim();

        ship();

        assertEachSavedOnce();
        assertThat(claims.stream()
                        .filter(claim -> claim > (FIRST_SECOND + start) * 1_000L)
                        .distinct())
                .hasSizeGreaterThan(2);
    }

    @Test
    void anIdleShipperClaimsThePresentAndKeepsItsLeaseWhenItIsStoppedButNotAfterOnce() throws Exception {
        whileFollowing(() -> awaitClaimOf(System.currentTimeMillis() + 1_000));
        assertThat(site.leases).hasSize(1);

        ship();
        assertThat(site.leases).isEmpty();

        whileFollowing(() -> awaitClaimOf(System.currentTimeMillis()));
    }

    @Test
    void theLeaseStandsStillWhileALogsNewestLinesDoNotCount() throws Exception {
        write(log, 10);
        whileFollowing(() -> {
            awaitClaimOf(System.currentTimeMillis());
            Files.writeString(log, REJECTED.repeat(4), APPEND);
            long changedMillis = System.currentTimeMillis();
            await(() -> keptLines().size() == 4);
            Thread.sleep(2_500);
            assertThat(site.leases.values()).singleElement().matches(claim -> claim <= changedMillis);

            write(log, 1);
            awaitClaimOf(System.currentTimeMillis());
        });
    }

    @Test
    void aStrayLineInTheOldLayoutDoesNotMoveTheLeasePastManyKeptLines() throws Exception {
        write(log, 10);
        whileFollowing(() -> {
            awaitClaimOf(System.currentTimeMillis());
            Files.writeString(log, REJECTED.repeat(50), APPEND);
            long changedMillis = System.currentTimeMillis();
            await(() -> keptLines().size() == 50);
            write(log, 1);
            await(() -> site.saved.size() == 11);
            Thread.sleep(2_500);
            assertThat(site.leases.values()).singleElement().matches(claim -> claim <= changedMillis);

            write(log, 3);
            awaitClaimOf(System.currentTimeMillis());
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "1, 100", "50, 100"})
    void theLeaseWaitsForTheFirstLinesOfANewLayout(int newLines, int oldLinesAfter) throws Exception {
        format = FormatResolver.nginx(LAYOUT, Map.of());
        logRequests(10, "GET / HTTP/1.1", "");
        ship();
        logRequests(newLines, "GET / HTTP/1.1", " HIT");
        long changedMillis = System.currentTimeMillis();
        logRequests(oldLinesAfter, "GET / HTTP/1.1", "");

        for (int start = 0; start < 2; start++) {
            assertThat(claimAfterKeeping(newLines)).as("claim").isLessThan(changedMillis);
        }

        format = FormatResolver.nginx(LAYOUT + " $upstream_cache_status", Map.of());
        assertThat(claimAfterKeeping(0)).isGreaterThanOrEqualTo(changedMillis);
        assertThat(site.saved).hasSize(10 + newLines + oldLinesAfter);
    }

    @Test
    void itWaitsForThemOnlyUntilTheSiteHasSealedTheirWindow() throws Exception {
        format = FormatResolver.nginx(LAYOUT, Map.of());
        logRequests(1, "GET / HTTP/1.1", " HIT");
        logRequests(1, "GET / HTTP/1.1", "");
        whileFollowing(() -> {
            await(() -> keptLines().size() == 1);
            site.sealedBeforeMillis = System.currentTimeMillis() + 1;
            awaitClaimOf(System.currentTimeMillis());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void garbledRequestsOnAQuietLogDoNotHoldTheLease(int linesBefore) throws Exception {
        format = FormatResolver.nginx(LAYOUT, Map.of());
        logRequests(linesBefore, "GET / HTTP/1.1", "");
        ship();
        long garbledMillis = System.currentTimeMillis();
        logRequests(4, "\\x16\\x03\\x01", "");
        logRequests(4, "GET /" + "\\xFF".repeat(8_000) + " HTTP/1.1", "");
        site.rejects = site.rejects.or(line -> line.getBytes(UTF_8).length > 16_384);
        Files.writeString(log, "garbage\n".repeat(4), APPEND);

        assertThat(claimAfterKeeping(4)).as("claim").isGreaterThanOrEqualTo(garbledMillis);
        assertThat(site.saved).hasSize(linesBefore + 8);
    }

    @Test
    void aRunOnceThatEndsWithAFailingLogKeepsTheLeaseOfAStoppedShipper() throws Exception {
        write(log, 10);
        whileFollowing(() -> awaitClaimOf(System.currentTimeMillis()));
        long changedMillis = System.currentTimeMillis();
        write(log, 10);
        site.rejects = _ -> true;

        for (int run = 0; run < 2; run++) {
            assertThat(ship()).isNotEmpty();
            assertThat(site.leases.values()).singleElement().matches(claim -> claim <= changedMillis);
        }

        site.rejects = _ -> false;
        assertThat(ship()).isEmpty();
        assertThat(site.leases).isEmpty();
        assertEachSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOnceThatIsRefusedLeavesALeaseOnlyIfItFoundOne(boolean wasFollowing) throws Exception {
        write(log, 10);
        ship();
        if (wasFollowing) {
            whileFollowing(() -> awaitClaimOf(0));
        }
        site.outOfService = "not_yet";
        write(log, 10);

        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(this::ship).isInstanceOf(ShipperStopException.class);
            assertThat(site.leases).hasSize(wasFollowing ? 1 : 0);
        }
    }

    @Test
    void aRunOnceThatEndsWithAFailingLogLeavesNoLeaseOfItsOwn() throws Exception {
        write(log, 10);
        site.rejects = _ -> true;

        for (int run = 0; run < 2; run++) {
            assertThat(ship()).isNotEmpty();
            assertThat(site.leases).isEmpty();
        }
    }

    @Test
    void aFileThatWasMovedDuringAStopHoldsTheLeaseUntilItIsFound() throws Exception {
        serve(log, -100_000_000, 5);
        ship();
        serve(log, -99_999_995, 5);
        Files.move(log, inOldFolder("access.log.1"));
        serve(log, -99_999_990, 5);
        long startMillis = System.currentTimeMillis();

        whileFollowing(() -> {
            awaitClaimOf(startMillis);
            assertThat(site.saved).hasSameSizeAs(written);
        });
    }

    @Test
    void aShipperThatMovesGivesItsLeaseBackAtTheOldSite() throws Exception {
        whileFollowing(() -> awaitClaimOf(0));
        var other = new FakeSite("gru");
        nodes = List.of(other);
        formerNodes = List.of(site);
        addresses = List.of(URI.create("http://gru"));

        whileFollowing(() -> await(site.leases::isEmpty));

        assertThat(other.leases).hasSize(1);
    }

    @Test
    void aShipperThatIsToldToTakeNoneGivesBackTheOneThatItHad() throws Exception {
        whileFollowing(() -> awaitClaimOf(0));
        takesLease = false;
        write(log, 10);

        whileFollowing(() -> await(() -> site.saved.size() == 10));

        assertThat(site.leases).isEmpty();
    }

    @Test
    void aFirstStartThatIsRefusedLeavesNoLeaseBehind() throws Exception {
        oldLines = OldLinesPolicy.REFUSE;
        write(log, 10);

        try (Shipper shipper = start()) {
            assertThatThrownBy(() -> shipper.run(false)).isInstanceOf(ShipperStopException.class);
        }

        assertThat(site.leases).isEmpty();
        oldLines = OldLinesPolicy.SEND;
        ship();
        assertEachSavedOnce();
    }

    @Test
    void anIdleShipperExitsWhenItsTokenIsRefused() {
        nodes = List.of(new RetryingSender.Destination() {
            @Override
            public RetryingSender.Reply post(Batch batch) {
                return site.post(batch);
            }

            @Override
            public RetryingSender.Reply changeLease(LeaseChange change) {
                return new RetryingSender.Reply(401, "{}", 0);
            }
        });

        assertThatThrownBy(this::ship).hasMessageContaining("refused the lease with 401");
    }

    @Test
    void itClaimsNoTimeOfWhichEnvoyMayStillHaveLinesInItsBuffer() throws Exception {
        format = FormatResolver.of("envoy", Optional.empty(), Map.of());
        Files.createFile(log);
        site.onLease = () -> claims.addAll(site.leases.values());
        long start = System.currentTimeMillis();

        ship();

        assertThat(Collections.max(claims)).isBetween(start - 13_000, System.currentTimeMillis() - 10_000);
    }

    @Test
    void itClaimsNoTimeOfAnUnsentLineInFilesThatWereCopiedWithoutTheirTimes() throws Exception {
        ship();
        int start = secondsAgo(1_000);
        List<Path> byAge = List.of(rotated(3), rotated(2), rotated(1));
        for (int second = 0; second < 900; second++) {
            request(byAge.get(second / 300), start + second, "/%010000d".formatted(second));
        }
        Files.setLastModifiedTime(rotated(2), FileTime.from(Instant.now().plusSeconds(5)));
        checkEachClaim();

        ship();

        assertEachSavedOnce();
    }

    @Test
    void itClaimsNoTimeOfAnUnsentLineInACompressedLogThatWasMovedAway() throws Exception {
        Path plain = home.resolve("plain");
        for (int flush = 0; flush < 2; flush++) {
            ship();
            serve(plain, secondsAgo(100 - 10 * flush), 5);
            Files.write(log, FileTools.compress(Files.readAllBytes(plain), Compression.GZIP), CREATE, APPEND);
            Files.delete(plain);
        }
        Files.move(log, inOldFolder("access.log.1"));
        Files.createFile(log);
        checkEachClaim();

        whileFollowing(() -> await(() -> !claimsOfUnsentLines.isEmpty() || site.saved.size() == written.size()));
    }

    @Test
    void itClaimsNoTimeOfALineThatARotatedFileGainedBeforeItWasCompressed() throws Exception {
        ship();
        for (int line = 0; line < 4 * Compression.XZ.stepBytes() / 100_000; line++) {
            request(log, secondsAgo(200), "/%0100000d".formatted(line));
        }
        Files.move(log, rotated(1));
        Files.createFile(log);
        ship();
        serve(rotated(1), secondsAgo(100), 1);
        FileTools.compress(rotated(1), Compression.XZ);
        checkEachClaim();

        whileFollowing(() -> await(() -> !claimsOfUnsentLines.isEmpty() || site.saved.size() == written.size()));
    }

    @Test
    void linesFromAClockThatIsAheadDoNotMoveTheLeaseOverTheBacklogBehindThem() throws Exception {
        ship();
        for (int line = 0; line < 600; line++) {
            request(log, secondsAgo(-3_600), "/%010000d".formatted(line));
        }
        serve(log, secondsAgo(100), 1);
        checkEachClaim();

        ship();

        assertEachSavedOnce();
    }

    @AfterEach
    void noClaimHasPassedAnUnsentLine() {
        assertThat(claimsOfUnsentLines).isEmpty();
    }

    private void checkEachClaim() {
        site.onLease = () -> site.leases.values().forEach(claim -> {
            claims.add(claim);
            var saved = new HashSet<>(site.saved);
            if (written.stream()
                    .anyMatch(line -> Long.parseLong(line.substring(6, 19)) < claim && !saved.contains(line))) {
                claimsOfUnsentLines.add(claim);
            }
        });
    }

    private static int secondsAgo(int seconds) {
        return (int) (Instant.now().getEpochSecond() - FIRST_SECOND - seconds);
    }

    private void logRequests(int count, String request, String tail) throws IOException {
        for (int line = 0; line < count; line++) {
            String text = "%d.000 a.example \"%s\" 200 %d 0.004%s\n"
                    .formatted(Instant.now().getEpochSecond(), request, requests++, tail);
            Files.writeString(log, text, CREATE, APPEND);
        }
    }

    /** Ships the log, and returns how far the shipper then says that it has sent. */
    private long claimAfterKeeping(int lines) throws Exception {
        try (Shipper shipper = start()) {
            shipper.run(true);
            assertThat(keptLines()).hasSize(lines);
            return shipper.stats().sentThroughMillis();
        }
    }

    private void spoolAll() throws Exception {
        limits = readingAhead(Long.MAX_VALUE);
        site.outOfService = "not_yet";
        whileFollowing(() -> await(() -> ShipperCheckpoint.load(state)
                .orElseThrow()
                .spoolFile()
                .holds(part -> new String(part.lines(), UTF_8).contains(written.getLast()))));
        site.outOfService = "";
    }
}
