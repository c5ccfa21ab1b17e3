package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteTime;

class OtlpRequestTest {
    private static final String RECORD = "{\"timeUnixNano\": \"" + NOW + "000000\"}";

    private long heldAtTheLog;
    private final IngestService ingest = new IngestService(
            Schema.CDN,
            () -> SiteTime.exactly(NOW),
            batch -> {
                heldAtTheLog = held();
                return CompletableFuture.completedFuture(
                        new Receipt(1, batch.batch().size(), 0, 0, batch.rejected(), batch.rejectedCount()));
            },
            0);

    @Test
    void anUnfinishedRequestPaysForTheLinesThatItExpandsTo() {
        String body = request("x".repeat(16_000), Collections.nCopies(1_000, RECORD));

        assertThat(heldWhenItStops(body.substring(0, body.length() - 2))).isGreaterThan(16_000_000);
    }

    @Test
    void anUnfinishedRequestPaysForTheRecordsThatWaitForTheirResource() {
        String body = "{\"resourceLogs\": [{\"scopeLogs\": [{\"logRecords\": [" + "{},".repeat(100_000);

        assertThat(heldWhenItStops(body)).isGreaterThan(10_000_000);
    }

    @Test
    void anUnfinishedRequestPaysForTheCopiesOfALongText() {
        String body = "{\"resourceLogs\": [{\"scopeLogs\": [{\"logRecords\": [{\"body\": {\"stringValue\": \""
                + "x".repeat(4_000_000) + "\"}" + " ".repeat(20_000);

        assertThat(heldWhenItStops(body)).isGreaterThan(20_000_000);
    }

    @Test
    void aRequestThatIsAloneIsTakenHoweverSmallTheHeapIs() throws IOException {
        Receipt receipt = take(request("x".repeat(60), Collections.nCopies(100_000, RECORD)));

        assertThat(receipt.saved()).isEqualTo(100_000);
        assertThat(heldAtTheLog).isGreaterThan(64 << 20);
        assertThat(held()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"attributes\": [{\"key\": \"path\", \"value\": {\"stringValue\": \"/café\"}}]",
                "\"attributes\": [{\"key\": \"path\", \"value\": {\"stringValue\": \"/ÿ\\udc00\"}}]",
                "\"attributes\": [{\"key\": \"bytes\", \"value\": {\"intValue\": \"9223372036854775808\"}}]",
                "\"timeUnixNano\": \"18446744073709551615\""
            })
    void aBadValueCostsOnlyItsRecord(String member) throws IOException {
        Receipt receipt = take(request("/", List.of(RECORD, RECORD.replace("}", ", " + member + "}"), RECORD)));

        assertThat(receipt.saved()).isEqualTo(2);
        assertThat(receipt.rejectedCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "quota, 1e+21, 2",
        "quota, -1.7976931348623157e+308, 2",
        "bytes, 1e+21, 1",
        "bytes, 1.5, 1",
        "bytes, 1.5e3, 2"
    })
    void anIntegerMayHaveAnExponent(String key, String number, int saved) throws IOException {
        String member = "\"attributes\": [{\"key\": \"%s\", \"value\": {\"intValue\": %s}}]".formatted(key, number);

        Receipt receipt = take(request("/", List.of(RECORD, RECORD.replace("}", ", " + member + "}"))));

        assertThat(receipt.saved()).isEqualTo(saved);
    }

    @Test
    void namesWithUnderscoresAreReadToo() throws IOException {
        String body = request("/", List.of(RECORD)).replace("resourceLogs", "resource_logs");

        assertThat(take(body).saved()).isOne();
    }

    private static String request(String path, List<String> records) {
        return """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [%s]}], "resource": {"attributes": [
                  {"key": "domain", "value": {"stringValue": "a.example"}}, {"key": "path", "value": {"stringValue": "%s"}},
                  {"key": "status", "value": {"intValue": 200}}, {"key": "bytes", "value": {"intValue": 1}},
                  {"key": "latency_us", "value": {"intValue": 1}}]}}]}""".formatted(String.join(",", records), path);
    }

    private long held() {
        return ingest.stats().heldBytes();
    }

    private long heldWhenItStops(String start) {
        var held = new AtomicLong();
        var rest = new InputStream() {
            @Override
            public int read() throws IOException {
                held.set(held());
                throw new IOException("the client is gone");
            }
        };
        assertThatThrownBy(() -> take(new SequenceInputStream(bytesOf(start), rest)))
                .isInstanceOf(BodyException.class);
        return held.get();
    }

    private Receipt take(String body) throws IOException {
        return take(bytesOf(body));
    }

    private Receipt take(InputStream body) throws IOException {
        return (Receipt)
                ingest.take(new IngestService.Request(body, Format.OTLP_JSON, BodyCompression.IDENTITY, null, "peer"));
    }

    private static InputStream bytesOf(String body) {
        return new ByteArrayInputStream(body.getBytes(ISO_8859_1));
    }
}
