package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.accounting.OldLines;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.Courier;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.files.Compression;
import skycube.shipper.refusal.Refusal;
import skycube.shipper.state.ShipperCheckpoint;
import skycube.testing.KnownBug;

/**
 * The shipper never claims a time before which it has a line that does not count yet, and does claim the present when
 * it has none.
 */
class LeaseTest extends TimedLogFixture {
    private static final int FIRST_SECOND = 1_799_000_000;

    private final List<Long> claims = new ArrayList<>();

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
        site.onLease = () -> site.leases.values().forEach(claim -> {
            claims.add(claim);
            var saved = new HashSet<>(site.saved);
            assertThat(written.stream().filter(line -> !saved.contains(line)))
                    .allMatch(line -> Long.parseLong(line.substring(6, 19)) >= claim);
        });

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
            Files.writeString(log, "garbage\n".repeat(4), APPEND);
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
            Files.writeString(log, "another layout\n".repeat(50), APPEND);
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

    @Test
    @KnownBug(value = "the first lines of a new layout pass for garbled requests", failsWith = "claim")
    void theLeaseWaitsForTheFirstLinesOfANewLayout() throws Exception {
        write(log, 10);
        ship();
        Files.writeString(log, "another layout\n".repeat(3), APPEND);
        long changedMillis = System.currentTimeMillis();

        assertThat(claimAfterKeeping(3)).as("claim").isLessThan(changedMillis);
    }

    @Test
    @KnownBug(value = "a few garbled requests on a quiet log pass for a new layout", failsWith = "claim")
    void garbledRequestsOnAQuietLogDoNotHoldTheLease() throws Exception {
        write(log, 10);
        ship();
        long garbledMillis = System.currentTimeMillis();
        Files.writeString(log, "garbage\n".repeat(4), APPEND);

        assertThat(claimAfterKeeping(4)).as("claim").isGreaterThanOrEqualTo(garbledMillis);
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
            assertThatThrownBy(this::ship).isInstanceOf(Refusal.class);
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
        oldLines = OldLines.REFUSE;
        write(log, 10);

        try (Shipper shipper = start()) {
            assertThatThrownBy(() -> shipper.run(false)).isInstanceOf(Refusal.class);
        }

        assertThat(site.leases).isEmpty();
        oldLines = OldLines.SEND;
        ship();
        assertEachSavedOnce();
    }

    @Test
    void anIdleShipperExitsWhenItsTokenIsRefused() {
        nodes = List.of(new Courier.Destination() {
            @Override
            public Courier.Reply post(Batch batch) {
                return site.post(batch);
            }

            @Override
            public Courier.Reply changeLease(LeaseChange change) {
                return new Courier.Reply(401, "{}", 0);
            }
        });

        assertThatThrownBy(this::ship).hasMessageContaining("refused the lease with 401");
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
                .backlog()
                .holds(part -> new String(part.lines(), UTF_8).contains(written.getLast()))));
        site.outOfService = "";
    }
}
