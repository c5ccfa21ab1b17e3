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
import skycube.site.SiteLog.LineRange;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.site.SiteTime;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.wire.DrainedTimes;
import skycube.wire.FleetSite;

class ServicePeriodCheckTest {
    private final LogState log = new LogState(new MemoryRecords());
    private FleetSite site = new FleetSite(
            new SiteLocation("fra", "europe"),
            List.of(),
            0,
            Long.MAX_VALUE,
            Optional.empty(),
            List.of(),
            DrainedTimes.NONE);
    private final ServicePeriodCheck check = new ServicePeriodCheck(
            Schema.CDN,
            () -> site,
            log::sealedBefore,
            submission -> CompletableFuture.completedFuture(
                    log.apply(new Command.Save(submission, BatchCodec.encode(submission.batch())))
                            .orElseThrow()));
    private final IngestService ingest = new IngestService(
            Schema.CDN, () -> SiteTime.exactly(NOW + 30_000).rejectingFrom(check.endOfService()), check::append, 0);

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
    void aBatchThatStraddlesUntilLosesJustItsLaterLinesAndKeepsItsReceipt() throws IOException {
        site = site.withTimes(0, NOW + 10_000);
        long[] times = LongStream.range(NOW + 9_990, NOW + 10_200).toArray();

        var receipt = (Receipt) send(1, times);

        assertThat(List.of(receipt.saved(), receipt.uncounted())).containsExactly(10, 0);
        assertThat(receipt.rejectedLines()).containsExactly(new LineRange(11, 210));
        assertThat(receipt.rejected().getFirst().error()).contains("after this site's time in service");
        log.apply(new Command.Seal(NOW + 10_000, 0));
        assertThat(send(1, times)).isEqualTo(receipt);
        site = site.withTimes(0, NOW + 900_000);
        assertThat(send(1, times)).isEqualTo(receipt);
    }

    @Test
    void aBatchThatStraddlesSinceWaitsUntilAllOfItIsBookedInService() throws IOException {
        site = site.withTimes(NOW + 5_000, Long.MAX_VALUE);

        assertThat(((Refusal) send(1, NOW + 5_000, NOW + 4_999)).trouble()).isEqualTo(Trouble.NOT_YET_IN_SERVICE);
        log.apply(new Command.Seal(NOW + 5_000, 0));
        var receipt = (Receipt) send(1, NOW + 5_000, NOW + 4_999);

        assertThat(List.of(receipt.saved(), receipt.late(), receipt.uncounted()))
                .containsExactly(2, 1, 0);
    }

    @Test
    void aRepeatedReceiptSaysHowManyRecordsAWriteOffHasTakenOutSince() throws IOException {
        send(1, NOW + 4_999, NOW + 5_000, NOW + 5_001);
        site = site.with(new FleetSite.WriteOff(NOW + 5_000, NOW + 10_000));

        assertThat(((Receipt) send(1, NOW + 4_999, NOW + 5_000, NOW + 5_001)).uncounted())
                .isEqualTo(2);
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
        String lines = LongStream.of(times)
                .mapToObj(time -> GOOD.replaceFirst("\"ts\":\\d+", "\"ts\":" + time))
                .collect(Collectors.joining("\n"));
        return ingest.take(new IngestService.Request(
                new ByteArrayInputStream(lines.getBytes(UTF_8)),
                Format.NDJSON,
                BodyCompression.IDENTITY,
                new IngestService.Sequence("edge", sequence),
                "test"));
    }
}
