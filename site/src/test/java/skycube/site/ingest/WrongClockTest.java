package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.site.SiteLog.Receipt;
import skycube.site.log.state.SiteClock;

/** A line is rejected for its time only if two of the site's clocks reject it. */
class WrongClockTest {
    private static final long HOUR = 3_600_000;

    private final SiteClock clock = new SiteClock();
    private Now own = new Now(0, NOW);
    private final IngestService ingest = new IngestService(
            Schema.CDN,
            () -> clock.time(own),
            batch -> CompletableFuture.completedFuture(
                    new Receipt(1, batch.batch().size(), 0, 0, batch.rejected(), batch.rejectedCount())),
            0);

    @Test
    void withASlowClockAndANodeDownAPunctualLineWaitsForTheThirdClock() throws IOException {
        clock.onReading("slow", NOW - HOUR, own);
        assertMustBeSentAgain(GOOD);
        assertMustBeSentAgain("bad\n".repeat(2 * ParsedBody.MAX_LISTED) + GOOD);

        clock.onReading("third", NOW, own);

        assertThat(take(GOOD).saved()).isOne();
    }

    @Test
    void withAFastClockAndANodeDownAPunctualLineIsSaved() throws IOException {
        clock.onReading("fast", NOW + 300 * HOUR, own);

        assertThat(take(GOOD).saved()).isOne();
    }

    @Test
    void aLineThatBothClocksRejectCostsOnlyItself() throws IOException {
        clock.onReading("slow", NOW - HOUR, own);

        Receipt receipt = take(String.join("\n", at(NOW + HOUR), at(NOW - 300 * HOUR), "bad", at(NOW - HOUR)));

        assertThat(receipt.rejectedCount()).isEqualTo(3);
        assertThat(receipt.saved()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR, 300 * HOUR})
    void oneClockAloneRejectsNoLine(long errorMillis) {
        own = new Now(0, NOW + errorMillis);

        assertMustBeSentAgain(GOOD);
    }

    @Test
    void aMachineThatWasSuspendedDoesNotRejectByItsOldReadings() {
        clock.onReading("b", NOW - HOUR, new Now(0, NOW - HOUR));
        clock.onReading("c", NOW - HOUR, new Now(0, NOW - HOUR));

        assertMustBeSentAgain(GOOD);
    }

    private void assertMustBeSentAgain(String lines) {
        assertThatThrownBy(() -> take(lines))
                .isInstanceOfSatisfying(
                        BodyException.class, e -> assertThat(e.reason()).isEqualTo(BodyException.Reason.TIME_UNKNOWN));
        assertThat(ingest.rejectedLines().count()).isZero();
    }

    private static String at(long millis) {
        return GOOD.replace(Long.toString(NOW), Long.toString(millis));
    }

    private Receipt take(String lines) throws IOException {
        var body = new ByteArrayInputStream(lines.getBytes(UTF_8));
        return (Receipt)
                ingest.take(new IngestService.Request(body, Format.NDJSON, BodyCompression.IDENTITY, null, "peer"));
    }
}
