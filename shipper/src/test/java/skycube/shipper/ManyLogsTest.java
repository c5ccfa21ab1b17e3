package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.refusal.UncertainLinesPolicy;

/** A real site takes about 40 ms for each round of requests, and no line is sent until those about marks are over. */
class ManyLogsTest extends ShippingFixture {
    private int rounds;
    private int requestsTogether;
    private int roundsWithoutHold;
    private int mostThatFitTheWay = Integer.MAX_VALUE;
    private IntPredicate isRefused = _ -> false;

    @BeforeEach
    void writeLogs() throws IOException {
        arguments = IntStream.range(0, 100)
                .mapToObj(n -> log.resolveSibling("host" + n + "x.log"))
                .toList();
        for (Path each : arguments) {
            write(each, 5);
        }
        nodes = List.of(new RetryingSender.Destination() {
            @Override
            public RetryingSender.Reply changeLease(LeaseChange change) {
                return site.changeLease(change);
            }

            @Override
            public RetryingSender.Reply post(Batch batch) {
                rounds++;
                roundsWithoutHold += areFinalsHeld() ? 0 : 1;
                return site.post(batch);
            }

            @Override
            public List<RetryingSender.Reply> postTogether(List<Batch> requests) {
                rounds++;
                roundsWithoutHold += areFinalsHeld() ? 0 : 1;
                if (requests.size() > mostThatFitTheWay) {
                    return Collections.nCopies(requests.size(), RetryingSender.Reply.none("timed out"));
                }
                return requests.stream()
                        .map(one -> isRefused.test(requestsTogether++)
                                ? new RetryingSender.Reply(429, "{}", 0)
                                : site.post(one))
                        .toList();
            }
        });
    }

    @Test
    void aFirstStartTakesFarFewerRoundsThanItHasFiles() throws Exception {
        ship();

        assertEachSavedOnce();
        assertThat(rounds).isLessThan(40);
    }

    @Test
    void fewerGoTogetherOnAWayOnWhichManyTimeOut() throws Exception {
        mostThatFitTheWay = 20;
        ship();

        assertEachSavedOnce();
        assertThat(rounds).isLessThan(150);
    }

    @Test
    void theLeaseHoldsTheFinalsWhileTheSiteIsAskedAboutAllLogs() throws Exception {
        ship();

        assertEachSavedOnce();
        assertThat(roundsWithoutHold).isZero();
    }

    @Test
    void rotatedFilesThatTheSiteCannotRememberCostNoRounds() throws Exception {
        for (Path each : arguments) {
            for (int weeks = 2; weeks < 12; weeks++) {
                Path old = Path.of(each + "." + weeks);
                write(old, 5);
                written.subList(written.size() - 5, written.size()).clear();
                Files.setLastModifiedTime(old, FileTime.from(Instant.now().minus(Duration.ofDays(7L * weeks))));
            }
        }

        aFirstStartTakesFarFewerRoundsThanItHasFiles();
    }

    @ParameterizedTest(name = "one in {0} is refused")
    @ValueSource(ints = {1, 3, 1_000})
    void aLostStateIsNoticedForEveryLogThoughRequestsAreRefused(int period) throws Exception {
        isRefused = request -> request % period == 0;
        ship();

        state = Files.createDirectory(home.resolve("other-state"));
        assertThatThrownBy(this::ship)
                .isInstanceOf(ShipperStopException.class)
                .hasMessageContaining("has lines of this log already");
        whenUnsure = UncertainLinesPolicy.SKIP;
        ship();

        assertEachSavedOnce();
    }

    /** Whether a lease is held, and claims no time that lies beyond a line which the site lacks. */
    private boolean areFinalsHeld() {
        var saved = Set.copyOf(site.records());
        long oldestUnsent = written.stream()
                .filter(line -> !saved.contains(line))
                .mapToLong(line -> format.millisOfLine(line.getBytes(UTF_8)).orElseThrow())
                .min()
                .orElse(Long.MAX_VALUE);
        return site.leases.values().stream().anyMatch(claim -> claim <= oldestUnsent);
    }
}
