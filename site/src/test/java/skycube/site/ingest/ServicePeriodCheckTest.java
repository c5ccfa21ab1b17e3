package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.wire.FleetSite;

class ServicePeriodCheckTest {
    private final LogState log = new LogState(new MemoryRecords());
    private FleetSite site =
            new FleetSite(new SiteLocation("fra", "europe"), List.of(), 0, Long.MAX_VALUE, Optional.empty(), List.of());
    private final ServicePeriodCheck check = new ServicePeriodCheck(
            Schema.CDN,
            () -> site,
            log::sealedBefore,
            submission -> CompletableFuture.completedFuture(
                    log.apply(new Command.Save(submission, BatchCodec.encode(submission.batch())))
                            .orElseThrow()));

    @BeforeEach
    void begin() {
        log.apply(new Command.Seal(NOW, 0));
    }

    @Test
    void aSiteThatIsWrittenOffSavesNothingNewAndStillRepeatsAReceipt() throws IOException {
        Outcome first = send(1, NOW);
        site = site.with(new FleetSite.WriteOff(NOW + 5_000, NOW + 10_000));

        assertThat(send(1, NOW)).isEqualTo(first);
        assertThat(send(2, NOW + 5_000)).isInstanceOf(Refusal.class);
        assertThat(log.position()).isEqualTo(((Receipt) first).position());
    }

    @Test
    void aReceiptSaysHowManyRecordsWereBookedOutsideSinceAndUntil() throws IOException {
        site = site.withTimes(NOW + 5_000, NOW + 10_000);

        var receipt = (Receipt) send(1, NOW + 4_999, NOW + 5_000, NOW + 9_999, NOW + 10_000, NOW + 20_000);

        assertThat(receipt.saved()).isEqualTo(5);
        assertThat(receipt.uncounted()).isEqualTo(3);
    }

    @Test
    void aBatchOfWhichNoRecordWouldCountIsNotSavedAndAnEarlierOneStillGetsItsReceipt() throws IOException {
        site = site.withTimes(NOW + 5_000, NOW + 10_000);

        assertThat(((Refusal) send(1, NOW + 4_999)).trouble()).isEqualTo(Trouble.NOT_YET_IN_SERVICE);
        Outcome inService = send(2, NOW + 5_000);
        assertThat(((Refusal) send(3, NOW + 10_000)).trouble()).isEqualTo(Trouble.RETIRED);
        log.apply(new Command.Seal(NOW + 10_000, 0));

        assertThat(send(2, NOW + 5_000)).isInstanceOf(Receipt.class).isEqualTo(inService);
        assertThat(((Refusal) send(3, NOW + 9_000)).trouble()).isEqualTo(Trouble.RETIRED);
        assertThat(log.position()).isEqualTo(3);
    }

    @Test
    void noLeaseIsTakenUntilTheSealHasReachedSince() {
        site = site.withTimes(NOW + 5_000, Long.MAX_VALUE);
        assertThat(check.takesLeases()).isFalse();
        log.apply(new Command.Seal(NOW + 5_000, 0));
        assertThat(check.takesLeases()).isTrue();
    }

    @Test
    void aLateRecordCountsByTheTimeAtWhichItIsBooked() throws IOException {
        site = site.withTimes(NOW, Long.MAX_VALUE);

        assertThat(((Receipt) send(1, NOW - 60_000)).uncounted()).isZero();
    }

    private Outcome send(long sequence, long... times) throws IOException {
        long clock = NOW + 30_000;
        String lines = LongStream.of(times)
                .mapToObj(time -> GOOD.replaceFirst("\"ts\":\\d+", "\"ts\":" + time))
                .collect(Collectors.joining("\n"));
        ParsedBody parsed = new NdjsonReader(Schema.CDN).read(new ByteArrayInputStream(lines.getBytes(UTF_8)), clock);
        var sender = new Sender("edge", sequence, lines.hashCode());
        return check.append(new Submission(sender, parsed.batch(), List.of(), 0, new ParseContext(clock, 0)))
                .join();
    }
}
