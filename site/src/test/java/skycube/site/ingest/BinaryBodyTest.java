package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.NullText;
import skycube.cube.Schema;
import skycube.site.SiteLog;
import skycube.site.SiteTime;

class BinaryBodyTest {
    private static final long NOW = 1_799_000_000_000L;
    private static final long DIGEST = BinaryBody.digestOf(Schema.CDN);
    private static final String LINE = "{\"ts\":" + NOW
            + ",\"domain\":\"münchen.example\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":2}\n";

    private final List<SiteLog.Submission> submitted = new ArrayList<>();
    private final BinaryBodyMaker maker = new BinaryBodyMaker(BinaryBodyMaker.offerOf(Schema.CDN));
    private final IngestService ingest = new IngestService(
            Schema.CDN,
            () -> SiteTime.exactly(NOW),
            submission -> {
                submitted.add(submission);
                return completedFuture(new SiteLog.Receipt(1, submission.batch().size(), 0, 0, List.of(), 0));
            },
            0);

    @Test
    void theLogCannotTellABinaryBodyFromItsLines() throws Exception {
        take(
                Format.BINARY,
                maker.convert(Zstd.compress(LINE.getBytes(UTF_8)), NOW).orElseThrow());
        take(Format.NDJSON, LINE.getBytes(UTF_8));

        assertThat(submitted.getFirst().sender()).isEqualTo(submitted.getLast().sender());
        assertThat(submitted.getFirst().context()).isEqualTo(submitted.getLast().context());
        assertThat(BatchCodec.encode(submitted.getFirst().batch()))
                .isEqualTo(BatchCodec.encode(submitted.getLast().batch()));
    }

    @Test
    void aMeasureMayBeNull() throws Exception {
        take(Format.BINARY, with(3, new Batch.Integers(new long[] {Column.NULL, 1})));

        assertThat(submitted).hasSize(1);
    }

    @Test
    void linesOfWhichOneIsBadAreLeftToTheSite() {
        assertThat(maker.convert(Zstd.compress((LINE + "{}").getBytes(UTF_8)), NOW))
                .isEmpty();
    }

    @Test
    void whatTheParserWouldNeverMakeIsRefusedBeforeTheLog() {
        int[] codes = {0, 1};
        List<byte[]> bodies = List.of(
                new BinaryBody(twoRecords(NOW), 0).encode(DIGEST + 1),
                new BinaryBody(twoRecords(NOW + 3_600_000), 0).encode(DIGEST),
                with(0, new Batch.Texts(2, new byte[] {'a', 'a'}, new int[] {0, 1, 2}, codes)),
                with(0, new Batch.Texts(2, "ü".getBytes(UTF_8), new int[] {0, 1, 2}, codes)),
                with(0, new Batch.Texts(2, NullText.bytes(), new int[] {0, 0, 1}, codes)),
                with(0, new Batch.Texts(2, new byte[20_000], new int[] {0, 1, 20_000}, codes)),
                with(0, new Batch.Texts(1, new byte[1], new int[] {0, 1}, codes)),
                with(2, new Batch.Integers(new long[] {Column.NULL, 1})),
                with(3, new Batch.Integers(new long[] {Column.MAX_INTEGER + 1, 1})),
                new byte[3]);

        assertThat(bodies)
                .allSatisfy(body -> assertThatThrownBy(() -> take(Format.BINARY, body))
                        .hasMessageStartingWith("send this batch as lines"));
        assertThat(submitted).isEmpty();
    }

    @Test
    void aSecondBatchInOneBodyIsNotPassedOver() {
        byte[] one = new BinaryBody(twoRecords(NOW), 0).encode(DIGEST);
        byte[] two = ByteBuffer.allocate(2 * one.length).put(one).put(one).array();

        assertThatThrownBy(() -> take(Format.BINARY, two)).hasMessageContaining("goes on after its batch");
    }

    @Test
    void aBodyHoldsNoMoreTextThanLinesCould() {
        var records = new BatchBuilder(Schema.CDN);
        IntStream.range(0, 1_100).forEach(_ -> records.add(NOW, "a", "p".repeat(16_000), 200, 1, 1));
        byte[] body = new BinaryBody(records.build(), 0).encode(DIGEST);

        assertThatThrownBy(() -> take(Format.BINARY, body)).hasMessageContaining("too much text");
    }

    private void take(Format format, byte[] body) throws BodyException {
        ingest.take(new IngestService.Request(
                new ByteArrayInputStream(body),
                format,
                BodyCompression.IDENTITY,
                new IngestService.Sequence("edge", 1),
                ""));
    }

    private static byte[] with(int field, Batch.Values values) {
        Batch good = twoRecords(NOW);
        var columns = new ArrayList<>(good.columns());
        columns.set(field, values);
        return new BinaryBody(new Batch(2, good.times(), columns), 0).encode(DIGEST);
    }

    private static Batch twoRecords(long time) {
        return new BatchBuilder(Schema.CDN)
                .add(time, "a", "/", 200, 1, 1)
                .add(time, "b", "/", 200, 1, 1)
                .build();
    }
}
