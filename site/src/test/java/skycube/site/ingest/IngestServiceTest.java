package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteTime;
import skycube.site.ingest.BodyException.Reason;

class IngestServiceTest {
    private static final byte[] TWO_LINES = (GOOD + "\n" + GOOD + "\n").getBytes(UTF_8);
    private static final Outcome SAVED = new Receipt(1, 2, 0, 0, List.of(), 0);

    private final List<Submission> submitted = new CopyOnWriteArrayList<>();
    private long clock = NOW;
    private final IngestService ingest = new IngestService(Schema.CDN, () -> SiteTime.exactly(clock), this::append, 0);

    @Test
    void aBodyHasOneHashHoweverItIsCompressedAndAnotherBodyHasAnother() throws IOException {
        for (BodyCompression encoding : BodyCompression.values()) {
            take(encode(TWO_LINES, encoding), Format.NDJSON, encoding);
        }
        take((GOOD + "\n" + GOOD).getBytes(UTF_8), Format.NDJSON, BodyCompression.IDENTITY);

        assertThat(submitted).allMatch(each -> each.batch().size() == 2);
        assertThat(submitted.subList(0, 3))
                .extracting(Submission::sender)
                .containsOnly(submitted.getFirst().sender());
        assertThat(submitted.getLast().sender())
                .isNotEqualTo(submitted.getFirst().sender());
    }

    @Test
    void aRetryWhoseTimesHaveGrownTooOldStillReachesTheLogAsTheSameSender() throws IOException {
        take(TWO_LINES, Format.NDJSON, BodyCompression.IDENTITY);
        clock += 8 * 86_400_000L;

        assertThat(take(TWO_LINES, Format.NDJSON, BodyCompression.IDENTITY)).isEqualTo(SAVED);
        assertThat(submitted.getLast().batch().size()).isZero();
        assertThat(submitted.getLast().sender()).isEqualTo(submitted.getFirst().sender());
    }

    @ParameterizedTest
    @EnumSource
    void sixteenMebibytesAreTakenAndOneByteMoreIsNot(BodyCompression encoding) throws IOException {
        byte[] body = Arrays.copyOf(TWO_LINES, (16 << 20) + 1);
        Arrays.fill(body, TWO_LINES.length, body.length, (byte) ' ');

        assertRefused(Reason.TOO_LARGE, () -> take(encode(body, encoding), Format.NDJSON, encoding));
        assertThat(take(encode(Arrays.copyOf(body, 16 << 20), encoding), Format.NDJSON, encoding))
                .isEqualTo(SAVED);
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "ZSTD"})
    void everyPartOfAConcatenatedBodyCountsAndAnEndlessOneIsStopped(BodyCompression encoding) throws IOException {
        byte[] part = encode(TWO_LINES, encoding);
        byte[] empty = encode(new byte[0], encoding);
        var endless = new SequenceInputStream(new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
                return true;
            }

            @Override
            public InputStream nextElement() {
                return new ByteArrayInputStream(empty);
            }
        });

        assertRefused(Reason.TOO_LARGE, () -> ingest.take(request(endless, Format.NDJSON, encoding)));
        var twice = new SequenceInputStream(new ByteArrayInputStream(part), new ByteArrayInputStream(part));
        ingest.take(request(twice, Format.NDJSON, encoding));
        assertThat(submitted.getFirst().batch().size()).isEqualTo(4);
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "ZSTD"})
    void aCompressedBodyThatIsCutShortSavesNothing(BodyCompression encoding) throws IOException {
        byte[] whole = encode(TWO_LINES, encoding);
        for (int length = 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            byte[] cutInSecondPart = ByteBuffer.allocate(whole.length + length)
                    .put(whole)
                    .put(cut)
                    .array();
            assertRefused(Reason.MALFORMED, () -> take(cut, Format.NDJSON, encoding));
            assertRefused(Reason.MALFORMED, () -> take(cutInSecondPart, Format.NDJSON, encoding));
        }
    }

    @Test
    void whileOneRequestHoldsAllTheMemoryAnotherIsRefusedAndLaterTaken() throws Exception {
        var arrived = new CountDownLatch(1);
        var outcome = new CompletableFuture<Outcome>();
        var small = new IngestService(
                Schema.CDN,
                () -> SiteTime.exactly(NOW),
                _ -> {
                    arrived.countDown();
                    return outcome;
                },
                0);
        var largest = new ByteArrayInputStream(Arrays.copyOf(TWO_LINES, 16 << 20));
        var first = new FutureTask<>(() -> small.take(request(largest, Format.NDJSON, BodyCompression.IDENTITY)));
        Supplier<IngestService.Request> second =
                () -> request(new ByteArrayInputStream(TWO_LINES), Format.NDJSON, BodyCompression.IDENTITY);
        Thread.ofVirtual().start(first);
        arrived.await();

        assertRefused(Reason.NO_ROOM, () -> small.take(second.get()));
        outcome.complete(SAVED);
        assertThat(first.get()).isEqualTo(SAVED);
        assertThat(small.take(second.get())).isEqualTo(SAVED);
        assertThat(small.stats().heldBytes()).isZero();
    }

    @Test
    void anArraysElementsAreNumberedLikeLinesAndFailOneByOne() throws IOException {
        String pretty = GOOD.replace(",", ",\n  ").replace("/p", "],[\\\"\\\\");
        String body = " [\n" + String.join(",\n", pretty, "[1,2]", GOOD.replace("/p", "\n"), GOOD) + "\n]\n";

        take(body.getBytes(UTF_8), Format.JSON_ARRAY, BodyCompression.IDENTITY);

        assertThat(submitted
                        .getFirst()
                        .batch()
                        .texts(Schema.CDN.fields().get(1))
                        .text(0))
                .isEqualTo("],[\"\\");
        assertThat(submitted.getFirst().batch().size()).isEqualTo(2);
        assertThat(submitted.getFirst().rejected())
                .extracting(SiteLog.Rejection::line)
                .containsExactly(2, 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                GOOD + "," + GOOD,
                GOOD + "[]",
                "[]" + GOOD,
                "{",
                "{]",
                "[" + GOOD,
                "[" + GOOD + "][]",
                "[" + GOOD + "}",
                "[\"]"
            })
    void whatIsNeitherWholeObjectsNorOneWholeArraySavesNothing(String body) {
        assertRefused(Reason.MALFORMED, () -> take(body.getBytes(UTF_8), Format.JSON_ARRAY, BodyCompression.IDENTITY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\r", "\n", "\r\n"})
    void objectsWithoutAnArrayAreARecordEachWhateverStandsBetweenThem(String gap) throws IOException {
        String body = "\ufeff" + (GOOD + gap).repeat(2_000) + "{}" + gap + GOOD;

        take(body.getBytes(UTF_8), Format.JSON_ARRAY, BodyCompression.IDENTITY);

        assertThat(submitted.getFirst().batch().size()).isEqualTo(2_001);
        assertThat(submitted.getFirst().rejected())
                .extracting(SiteLog.Rejection::line)
                .containsExactly(2_001);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"boolValue": true} | true
            {"arrayValue": {"values": [{"stringValue": "first"}, {"stringValue": "second"}]}} | first
            {"bytesValue": "AQI="} | AQI=
            {"arrayValue": {}} | -
            {} | -
            """)
    void everyKindOfOtlpValueMeansWhatItDoesInJson(String value, String domain) throws IOException {
        String request = """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "1799000041000000000", "attributes": [
                  {"key": "domain", "value": %s}, {"key": "path", "value": {}}, {"key": "ts", "value": {}},
                  {"key": "status", "value": {"intValue": 200}}, {"key": "bytes", "value": {}}, {"key": "latency_us"}]}]}],
                 "resource": {"attributes": [{"key": "path", "value": {"stringValue": "/resource"}}]}}]}
                """.formatted(value);

        var body = new ByteArrayInputStream(request.getBytes(UTF_8));
        ingest.take(new IngestService.Request(
                body, Format.OTLP_JSON, LineSyntax.LOOSE, BodyCompression.IDENTITY, null, "test", null));

        Batch expected = new BatchBuilder(Schema.CDN)
                .add(NOW, domain, "/resource", 200, null, null)
                .build();
        assertThat(BatchCodec.encode(submitted.getFirst().batch())).isEqualTo(BatchCodec.encode(expected));
    }

    @Test
    void otlpFieldsComeFromAttributesThenTheBodyThenTheResource() throws IOException {
        String request = """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [
                  {"observedTimeUnixNano": "1799000041000999999", "traceId": "5b8e", "body": {"kvlistValue": {"values": [
                    {"key": "path", "value": {"stringValue": "/body"}}, {"key": "bytes", "value": {"intValue": 1}}]}},
                   "attributes": [{"key": "bytes", "value": {"intValue": "512"}}, {"key": "status", "value": {"doubleValue": 200}},
                    {"value": {"intValue": 7}, "key": "latency_us"}, {"key": "x", "value": {"arrayValue": {"values": []}}}]},
                  {"body": {"stringValue": "%s"}},
                  {"body": {"stringValue": ""}}]}],
                 "resource": {"attributes": [{"key": "domain", "value": {"stringValue": "r.example"}},
                   {"key": "path", "value": {"stringValue": "/resource"}}]}}]}
                """.formatted(GOOD.replace("\"", "\\\""));

        take(request.getBytes(UTF_8), Format.OTLP_JSON, BodyCompression.IDENTITY);

        Batch expected = new BatchBuilder(Schema.CDN)
                .add(NOW, "r.example", "/body", 200, 512, 7)
                .add(NOW, "a.example", "/p", 200, 512, 7)
                .build();
        assertThat(BatchCodec.encode(submitted.getFirst().batch())).isEqualTo(BatchCodec.encode(expected));
        assertThat(submitted.getFirst().rejected()).containsExactly(new SiteLog.Rejection(3, "ts: missing"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0a", "0a05", "0a0412021205", "0801", "0affffffff0f", "0a0612041202080a"})
    void malformedProtobufSavesNothing(String hex) {
        assertRefused(
                Reason.MALFORMED,
                () -> take(HexFormat.of().parseHex(hex), Format.OTLP_PROTOBUF, BodyCompression.IDENTITY));
    }

    @Test
    void theSampleOfRejectedLinesIsBoundedButTheirCountIsNot() throws IOException {
        for (int body = 0; body < 50; body++) {
            take(("oops " + body + "\n").repeat(500).getBytes(UTF_8), Format.NDJSON, BodyCompression.IDENTITY);
        }

        assertThat(ingest.rejectedLines().count()).isEqualTo(25_000);
        assertThat(ingest.rejectedLines().newestFirst()).hasSize(200);
        assertThat(ingest.rejectedLines().newestFirst().getFirst().line().excerpt())
                .isEqualTo("oops 49");
    }

    private void assertRefused(Reason reason, ThrowingCallable taking) {
        assertThatThrownBy(taking)
                .isInstanceOfSatisfying(
                        BodyException.class, e -> assertThat(e.reason()).isEqualTo(reason));
        assertThat(submitted).isEmpty();
        assertThat(ingest.stats().heldBytes()).isZero();
    }

    private CompletableFuture<Outcome> append(Submission submission) {
        submitted.add(submission);
        return CompletableFuture.completedFuture(SAVED);
    }

    private Outcome take(byte[] body, Format format, BodyCompression encoding) throws BodyException {
        return ingest.take(request(new ByteArrayInputStream(body), format, encoding));
    }

    private static IngestService.Request request(InputStream body, Format format, BodyCompression encoding) {
        return new IngestService.Request(body, format, encoding, new IngestService.Sequence("edge-1", 5), "127.0.0.1");
    }

    private static byte[] encode(byte[] body, BodyCompression encoding) throws IOException {
        if (encoding != BodyCompression.GZIP) {
            return encoding == BodyCompression.ZSTD ? Zstd.compress(body) : body;
        }
        var encoded = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(encoded)) {
            gzip.write(body);
        }
        return encoded.toByteArray();
    }
}
