package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteTime;

/** What log agents send gives the same records as the clean form. */
class LineSyntaxTest {
    private static final long NOW = 1_799_082_005_250L;
    private static final String CLEAN = """
            {"ts":1799082005250,"domain":"a.b","path":"/x","status":200,"bytes":9,"latency_us":12000,"country":"no"}""";
    private static final Schema SCHEMA = new Schema(
            "requests",
            Stream.concat(
                            Schema.CDN.fields().stream(),
                            Stream.of(new Column.Field("country", Column.Type.TEXT, 5, false, true)))
                    .toList(),
            List.of());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            :200          | :"200"                           | :200
            :200          | :200.0                           | :200
            :200          | :"-"                             | :0
            12000         | "-"                              | null
            12000         | ""                               | null
            "a.b"         | null                             | "-"
            "no"          | "-"                              | null
            "no"          | 47                               | "47"
            1799082005250 | 1799082005.25                    | 1799082005250
            1799082005250 | "1799082005.250"                 | 1799082005250
            1799082005250 | 1.79908200525e12                 | 1799082005250
            1799082005250 | 1799082005250999999              | 1799082005250
            1799082005250 | "04/Jan/2027:18:00:05 +0100"     | 1799082005000
            1799082005250 | "2027-01-04T17:00:05.25+0000"    | 1799082005250
            1799082005250 | "2027-01-04 17:00:05,250 UTC"    | 1799082005250
            "ts"          | "date":"Monday","@timestamp"     | "ts"
            """)
    void aLooseSpellingGivesTheSameRecordAsTheCleanOne(String value, String loose, String clean) throws Exception {
        assertSameRecords(
                take(Format.JSON_ARRAY, LineSyntax.LOOSE, CLEAN.replaceFirst(value, loose)),
                CLEAN.replaceFirst(value, clean));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            12000         | 0.012                 | latency_us: expected an integer
            12000         | "12,000"              | latency_us: expected an integer
            12000         | "-1"                  | latency_us: expected 0 to 2^40
            "domain"      | "host"                | domain: missing
            1799082005250 | "2027-01-04 17:00:05" | ts: expected
            """)
    void whatIsInDoubtIsRejectedAlsoWhenLoose(String value, String doubtful, String error) throws Exception {
        Submission taken = take(Format.NDJSON, LineSyntax.LOOSE, CLEAN.replace(value, doubtful));

        assertThat(taken.rejected().getFirst().error()).startsWith(error);
    }

    @Test
    void dashesAndNullsAreOneValueAndLooseLinesCountBeyondTheListedBadOnes() throws Exception {
        String withNull = CLEAN.replace("\"no\"", "null") + "\n";
        String withDash = CLEAN.replace("\"no\"", "\"-\"").replace(":200", ":\"200\"");

        Submission taken =
                take(Format.NDJSON, LineSyntax.LOOSE, withNull + "a line of garbage\n".repeat(150) + withDash);

        assertSameRecords(taken, withNull + withNull);
        assertThat(taken.rejectedCount()).isEqualTo(150);
    }

    @Test
    void objectsNeedNoArrayAroundThem() throws Exception {
        String body = CLEAN.replace(",", ",\r\n") + "\n" + CLEAN;

        assertSameRecords(take(Format.JSON_ARRAY, LineSyntax.LOOSE, body), CLEAN + "\n" + CLEAN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    json | domain=host url.host;latency_us=seconds took | {"@timestamp":"2027-01-04T17:00:05.250Z","url":{"host":"A.b:1"},"path":"/x","status":"200","bytes":9,"took":0.012,"country":"no"}
    json | latency_us=milliseconds latency_us | {"ts":1799082005250,"domain":"a.b","path":"/x","status":200,"bytes":9,"latency_us":12,"country":"no"}
    caddy | country=text request.headers.Land | {"ts":1799082005.25,"request":{"host":"a.b","uri":"/x","headers":{"Land":["no"]}},"duration":0.012,"size":9,"status":200}
    envoy | envelope=log;country=default no | {"log":"[2027-01-04T17:00:05.250Z] \\"GET /x HTTP/2\\" 200 - 0 9 12 - \\"-\\" \\"-\\" \\"-\\" \\"a.b\\" \\"-\\"\\n"}
    """)
    void aMappingGivesTheCleanRecord(String format, String changes, String line) throws Exception {
        var syntax = LineSyntax.of(format, changes.replace(';', '\n'), SCHEMA);

        assertSameRecords(take(Format.NDJSON, syntax, line), CLEAN);
        assertSameRecords(take(Format.JSON_ARRAY, syntax, "[" + line + "]"), CLEAN);
        assertSameRecords(take(Format.OTLP_JSON, syntax, otlp(1, carried(line))), CLEAN);
    }

    @Test
    void aSenderCanNameNeitherAFileNorAPattern() {
        assertThatThrownBy(() -> LineSyntax.of("pom.xml", "", SCHEMA)).hasMessageContaining("must name one of");
        assertThatThrownBy(() -> LineSyntax.of("caddy", "skip = x", SCHEMA)).hasMessageContaining("only the shipper");
    }

    @Test
    void aLineThatOtlpCarriesHasTheTimeOfItsLogRecordUnlessItHasItsOwn() throws Exception {
        String earlier = CLEAN.replace("5250", "4000");

        assertSameRecords(take(Format.OTLP_JSON, LineSyntax.LOOSE, otlp(1, carried(earlier))), earlier);
        assertSameRecords(
                take(Format.OTLP_JSON, LineSyntax.LOOSE, otlp(1, carried(earlier.replace("\"ts\"", "\"x\"")))), CLEAN);
    }

    @Test
    void aMappingReadsOtlpsNestedMaps() throws Exception {
        String body = """
                {"kvlistValue":{"values":[{"key":"status","value":{"stringValue":"200"}},{"key":"bytes","value":{"intValue":9}},
                  {"key":"took","value":{"doubleValue":0.012}},{"key":"url.path","value":{"stringValue":"/x"}},
                  {"value":{"kvlistValue":{"values":[{"key":"address","value":{"stringValue":"a.b"}}]}},"key":"server"}]}}""";
        String changes =
                "domain=host server.address\npath=target url.path\nlatency_us=seconds took\ncountry=default no";

        assertSameRecords(take(Format.OTLP_JSON, LineSyntax.of("json", changes, SCHEMA), otlp(1, body)), CLEAN);
    }

    @Test
    void aCollectorsDefaultBatchOfLargeRecordsIsTaken() throws Exception {
        String large = CLEAN.replace("}", ",\"agent\":\"" + "x".repeat(2_400) + "\"}");

        assertThat(take(Format.OTLP_JSON, LineSyntax.LOOSE, otlp(8_192, carried(large)))
                        .batch()
                        .size())
                .isEqualTo(8_192);
    }

    @Test
    void anOtlpRequestWhoseOwnValuesAreTooLargeForTheLogIsRefused() {
        List<String> records = Stream.iterate(0, number -> number + 1)
                .limit(1_100)
                .map(number -> "{\"body\":" + carried(CLEAN.replace("/x", number + "x".repeat(16_000))) + "}")
                .toList();

        assertThatThrownBy(() -> take(Format.OTLP_JSON, LineSyntax.LOOSE, otlp(records)))
                .hasMessageContaining("16 MiB");
    }

    @Test
    void aLineThatOtlpCarriesTakesTheColumnsThatItLacksFromItsResource() throws Exception {
        String body = otlp(1, carried(CLEAN.replace(",\"country\":\"no\"", ",\"more\":{\"country\":[1]}")))
                .replace("{\"scopeLogs", """
                        {"resource":{"attributes":[{"key":"country","value":{"stringValue":"no"}},
                          {"key":"domain","value":{"stringValue":"other"}}]},"scopeLogs""");

        assertSameRecords(take(Format.OTLP_JSON, LineSyntax.LOOSE, body), CLEAN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            json           | domain = host server.address | server.address | {"ts":1799082005000,"path":"/x","status":200,"bytes":9}
            nginx-json     | ``                           | host           | {"msec":"1799082005","request_uri":"/x","status":"200","bytes_sent":"9"}
            nginx-combined | ``                           | domain         | ::1 - - [04/Jan/2027:17:00:05 +0000] "GET /x HTTP/1.1" 200 9 "-" "curl"
            """)
    void aMappedLineTakesWhatItLacksFromItsOwnResource(String format, String changes, String key, String line)
            throws Exception {
        String resourceLogs = """
                {"resource":{"attributes":[{"key":"%s","value":{"stringValue":"%s"}}]},"scopeLogs":[{"logRecords":[{"body":%s}]}]}""";
        String body = "{\"resourceLogs\":[%s,%s]}"
                .formatted(
                        resourceLogs.formatted(key, "a.b", carried(line)),
                        resourceLogs.formatted(key, "c.d", carried(line)));

        Submission taken = take(Format.OTLP_JSON, LineSyntax.of(format, changes, SCHEMA), body);

        Batch.Texts domains = taken.batch().texts(SCHEMA.fields().getFirst());
        assertThat(taken.rejected()).isEmpty();
        assertThat(new String(domains.bytes(), UTF_8)).startsWith("a.bc.d");
    }

    @ParameterizedTest
    @CsvSource({"observedTimeUnixNano, 4000", "timeUnixNano, 5250"})
    void anAgentsMemberForTheTimeOutranksOnlyTheTimeOfReading(String member, String millis) throws Exception {
        String record = """
                {"%s":"%d000000","attributes":[{"key":"timestamp","value":{"intValue":1799082004000}},
                  {"key":"domain","value":{"stringValue":"a.b"}},{"key":"path","value":{"stringValue":"/x"}},
                  {"key":"status","value":{"intValue":200}},{"key":"bytes","value":{"intValue":9}},
                  {"key":"latency_us","value":{"intValue":12000}},{"key":"country","value":{"stringValue":"no"}}]}""".formatted(member, NOW);

        assertSameRecords(
                take(Format.OTLP_JSON, LineSyntax.LOOSE, otlp(List.of(record))), CLEAN.replace("5250", millis));
    }

    @Test
    void aLineWithAPrefixAndTheEscapesOfNginxTakesColumnsFromItsResource() throws Exception {
        String line = "edge nginx: " + CLEAN.replace("\"country\":\"no\"", "\"agent\":\"\\xC3\\xA9\"");
        String body = otlp(1, carried(line)).replace("{\"scopeLogs", """
                {"resource":{"attributes":[{"key":"country","value":{"stringValue":"no"}}]},"scopeLogs""");

        assertSameRecords(take(Format.OTLP_JSON, LineSyntax.of("json", "path = target path", SCHEMA), body), CLEAN);
    }

    @ParameterizedTest
    @CsvSource({"access, 1", "error, 0"})
    void aServersMessageIsPassedOverAlsoIfACollectorHasParsedIt(String logger, int records) throws Exception {
        String body = """
                {"kvlistValue":{"values":[{"key":"logger","value":{"stringValue":"http.log.%s.log0"}},
                  {"key":"status","value":{"intValue":502}},{"key":"request.uri","value":{"stringValue":"/x"}},
                  {"key":"request.host","value":{"stringValue":"a.b"}}]}}""".formatted(logger);

        Submission taken = take(Format.OTLP_JSON, LineSyntax.of("caddy", "", SCHEMA), otlp(1, body));

        assertThat(taken.batch().size()).isEqualTo(records);
        assertThat(taken.rejected()).isEmpty();
    }

    @Test
    void aParsedRequestWithRenamedMembersIsNotTakenForAServersMessage() throws Exception {
        String body = """
                {"kvlistValue":{"values":[{"key":"level","value":{"stringValue":"info"}},{"key":"msg","value":{"stringValue":""}},
                  {"key":"time","value":{"intValue":%d}},{"key":"code","value":{"intValue":200}},
                  {"key":"RequestHost","value":{"stringValue":"a.b"}},{"key":"RequestPath","value":{"stringValue":"/x"}},
                  {"key":"DownstreamContentSize","value":{"intValue":5}},{"key":"Duration","value":{"intValue":9}}]}}""".formatted(NOW);

        Submission taken = take(
                Format.OTLP_JSON,
                LineSyntax.of("traefik", "ts = time time\nstatus = number code", SCHEMA),
                otlp(1, body));

        assertThat(taken.batch().size()).as("%s", taken.rejected()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n#Fields:"})
    void aBatchWithoutItsHeaderIsNotReadByTheFormatsOwnNamesAtAnyNode(String laterHeader) throws Exception {
        String header =
                "#Fields: date time a cs-bytes sc-bytes x-host-header cs-uri-stem b sc-status" + " c".repeat(24);
        String line = "2027-01-04\t17:00:05\t-\t70\t512\ta.b\t/x\t-\t200" + "\t-".repeat(24);
        var submitted = new ArrayList<Submission>();
        IngestService first = nodeThatAddsTo(submitted);

        post(first, Format.NDJSON, LineSyntax.of("cloudfront", "", SCHEMA), header + "\n" + line + laterHeader);
        post(nodeThatAddsTo(submitted), Format.NDJSON, LineSyntax.of("cloudfront", "", SCHEMA), line);

        assertThat(submitted).filteredOn(each -> each.batch().size() > 0).hasSize(1);
        assertThat(submitted.getLast().rejected().getFirst().error()).contains("#Fields");
    }

    private static String carried(String line) {
        return "{\"stringValue\":\"" + line.replace("\\", "\\\\").replace("\"", "\\\"") + "\"}";
    }

    private static String otlp(int copies, String body) {
        return otlp(Collections.nCopies(copies, "{\"timeUnixNano\":\"%d000000\",\"body\":%s}".formatted(NOW, body)));
    }

    private static String otlp(List<String> records) {
        return "{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[" + String.join(",", records) + "]}]}]}";
    }

    private static void assertSameRecords(Submission taken, String cleanLines) throws BodyException {
        Submission clean = take(Format.NDJSON, LineSyntax.STRICT, cleanLines);

        assertThat(clean.rejected()).isEmpty();
        assertThat(BatchCodec.encode(taken.batch()))
                .as("%s", taken.rejected())
                .isEqualTo(BatchCodec.encode(clean.batch()));
    }

    private static Submission take(Format format, LineSyntax syntax, String body) throws BodyException {
        var submitted = new ArrayList<Submission>();
        post(nodeThatAddsTo(submitted), format, syntax, body);
        return submitted.getFirst();
    }

    private static IngestService nodeThatAddsTo(List<Submission> submitted) {
        return new IngestService(
                SCHEMA,
                () -> SiteTime.exactly(NOW),
                submission -> {
                    if (submission.sender() instanceof SiteLog.Sender asker
                            && asker.sequence() == 0
                            && submitted.stream()
                                    .anyMatch(earlier ->
                                            new SiteLog.Sender(asker.producer(), 1, 0).equals(earlier.sender()))) {
                        return completedFuture(new SiteLog.Conflict(1));
                    }
                    submitted.add(submission);
                    return completedFuture(new SiteLog.Receipt(1, 1, 0, 0, List.of(), 0));
                },
                0);
    }

    private static void post(IngestService ingest, Format format, LineSyntax syntax, String body) throws BodyException {
        var bytes = new ByteArrayInputStream(body.getBytes(UTF_8));
        ingest.take(new IngestService.Request(
                bytes, format, syntax, BodyCompression.IDENTITY, new IngestService.Sequence("edge", 1), "", null));
    }
}
