package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatResolverTest {
    private static final String RECORD =
            "{\"ts\":1799082005000,\"domain\":\"a.b\",\"path\":\"/x\",\"status\":200,\"bytes\":9,\"latency_us\":%s}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    nginx-combined | null | ::1 - - [04/Jan/2027:17:00:05 +0000] "GET http://A.b/x HTTP/1.1" 200 9 "-" "-"
    nginx-json | 1001000 | {"msec":"1799082005.000","host":"a.b","uri":"/\\x78","status":"200","bytes_sent":"9","request_time":"1.001"}
    caddy | 12 | {"level":"info","ts":1799082005.0004,"logger":"http.log.access","request":{"host":"a.b:1","uri":"/x?y"},"duration":1.29e-5,"size":9,"status":200}
    envoy | 7000 | [2027-01-04T17:00:05.000Z] "GET /x HTTP/2" 200 - 0 9 7 - "-" "a "b" c" "id" "a.b." "-"
    envoy | 7000 | [2027-01-04T17:00:05.000Z] "GET /x HTTP/1.1" 200 - via_upstream - "-" 0 9 7 6 "-" "c" "id" "a.b:80" "10.0.0.1:80" inbound 10.0.0.2:1 - default
    envoy-json | null | {"start_time":"2027-01-04T17:00:05Z","authority":"a.b","path":"/x","response_code":200.0,"bytes_sent":9,"duration":null}
    traefik | 3 | {"StartUTC":"2027-01-04T17:00:05.000999Z","RequestAddr":"a.b","RequestPath":"/x","DownstreamStatus":200,"DownstreamContentSize":9,"Duration":3999}
    haproxy | 4000 | lb haproxy[1]: ::1:5 [04/Jan/2027:17:00:05.000 +0000] f b/s 0/0/-1/1/+4 200 +9 - - ---- 1/1/1/1/0 0/0 {a.b} "GET /#78 HTTP/1.1"
    varnish | null | ::1 - - [04/Jan/2027:18:00:05 +0100] "GET http://a.b:80/x HTTP/1.1" 200 9 "-" "\\"c"
    cloudflare | 2000 | {"EdgeStartTimestamp":1799082005000000000,"EdgeEndTimestamp":"2027-01-04T17:00:05.002Z","ClientRequestHost":"a.b","ClientRequestURI":"/x","EdgeResponseStatus":200,"EdgeResponseBytes":9}
    fastly | null | <134>c[1]: {"timestamp":"2027-01-04T17:00:05+0000","host":"a.b","url":"/x","response_status":200,"response_body_size":9}
    akamai | 5000 | {"reqTimeSec":"1799082005","reqHost":"a.b","reqPath":"x","statusCode":"200","bytes":"9","reqEndTimeMSec":"2","turnAroundTimeMSec":"3","transferTimeMSec":"0"}
    """)
    void aStockFormatReadsItsOwnLineAndNoOther(String name, String latency, String line) {
        assertThat(read(format(name), line)).isEqualTo(RECORD.formatted(latency));
        assertThat(format(name).parse("1799082005 GET /x".getBytes(UTF_8))).isInstanceOf(ParsedLine.Misfit.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    caddy | {"ts": 1799082005.1, "level": "error", "msg": "refused", "logger": "http.log.error", "request": {"host": "a.b", "uri": "/x"}, "status": 502}
    traefik | {"entryPointName":"web","level":"debug","msg":"Starting","time":"2027-01-04T17:00:05Z"}
    haproxy | Jan  4 17:00:05 lb haproxy[1]: 10.0.0.1:5 [04/Jan/2027:17:00:05.000] edge/1: SSL handshake failure
    nginx | 2027/01/04 17:00:05 [error] 29#29: *1 open() "/x" failed (2: No such file or directory)
    nginx-json | 2027/01/04 17:00:05 [notice] 1#1: start worker processes
    envoy | 2027-01-04T17:00:05.000123Z\tinfo\txdsproxy\tconnected to upstream XDS server
    envoy | {"level":"info","time":"2027-01-04T17:00:05.000123Z","scope":"xdsproxy","msg":"connected"}
    envoy-json | [2027-01-04 17:00:05.000][1][info][main] all clusters initialized
    traefik | 2027-01-04T17:00:05Z INF Starting provider
    traefik | time="2027-01-04T17:00:05Z" level=info msg="Configuration loaded"
    """)
    void aServersOwnMessageIsNoRequest(String name, String line) {
        assertThat(format(name).parse(line.getBytes(UTF_8))).isInstanceOf(ParsedLine.NoRequest.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    traefik | 2027-01-04T17:00:05Z FRA-edge1 traefik[1]: {"StartUTC":"2027-01-04T17:00:05Z","RequestHost":"a.b","RequestPath":"/x","DownstreamStatus":200,"Duration":1}
    envoy-json | 2027-01-04T17:00:05Z\tenvoy\t{"start_time":"2027-01-04T17:00:05Z","authority":"a.b","path":"/x","response_code":200,"duration":1}
    envoy-json | 2027-01-04T17:00:05Z\tinfo\t{"start_time":"2027-01-04T17:00:05Z","authority":"a.b","path":"/x","response_code":200,"duration":1}
    """)
    void aRequestBehindAnAgentsPrefixIsNoMessage(String name, String line) {
        assertThat(format(name).parse(line.getBytes(UTF_8))).isInstanceOf(ParsedLine.Request.class);
    }

    @Test
    void aFieldThatWasAppendedToEnvoysDoesNotShiftTheDomain() {
        String line = """
                [2027-01-04T17:00:05.000Z] "GET /x HTTP/2" 200 - 0 9 7 - "-" "c" "id" "a.b" "10.0.0.1:80" "HIT"
                """;

        assertThat(format("envoy").parse(line.getBytes(UTF_8))).isInstanceOf(ParsedLine.Misfit.class);
    }

    @ParameterizedTest
    @CsvSource({"http://a.b*, *", "http://c.dhttps://a.b/x, /x", "http://a.b?x, /"})
    void varnishsHostIsToldFromATargetWithoutASlash(String target, String path) {
        String line =
                "::1 - - [04/Jan/2027:17:00:05 +0000] \"OPTIONS %s HTTP/1.1\" 200 9 \"-\" \"-\"".formatted(target);

        assertThat(read(format("varnish"), line))
                .isEqualTo(RECORD.formatted("null").replace("/x", path));
    }

    @Test
    void theTimesOfSeveralUpstreamServersAreAdded() {
        LineFormat format = FormatResolver.forRequest("like = nginx-json", "latency_us = seconds upstream");
        String line = """
                {"msec":"1799082005","host":"a.b","uri":"/x","status":200,"bytes_sent":9,"upstream":"5.004, - : 0.120"}""";

        assertThat(read(format, line)).isEqualTo(RECORD.formatted("5124000"));
    }

    @ParameterizedTest
    @CsvSource({"nginx, $bytes_sent", "nginx, byte_sent", "nginx-json, bytes_sent # with headers"})
    void aColumnOfYourOwnThatCouldNeverHaveAValueIsRefused(String like, String field, @TempDir Path folder)
            throws IOException {
        Path file =
                Files.writeString(folder.resolve("own.format"), "like = %s\nbytes = number %s".formatted(like, field));

        assertThatThrownBy(() -> format(file.toString())).hasMessageContaining(field);
    }

    @Test
    void optionalColumnsDoNotLetALineOfAnotherLayoutPass() {
        String optional = Stream.of("a", "b", "c", "d", "e")
                .map("%1$s = text %1$s | default null\n"::formatted)
                .collect(Collectors.joining());
        LineFormat format = FormatResolver.forRequest("like = nginx-json", optional);

        assertThat(format.parse("{\"msec\":\"1799082005\",\"msg\":\"up\"}".getBytes(UTF_8)))
                .isInstanceOf(ParsedLine.Misfit.class);
    }

    @Test
    void aPatternMayHaveLettersBeyondAscii() {
        LineFormat format = new FormatFile("""
                layout = regex (?<t>\\d+)§(?<p>[^§]*)§\\dµ?s
                skip = .*/pr[uü]fung
                ts = time t
                path = text p""").toFormat();

        assertThat(read(format, "1799082005§/ç§2s")).contains("\"/ç\"");
        assertThat(format.parse("GET /prüfung".getBytes(UTF_8))).isInstanceOf(ParsedLine.NoRequest.class);
    }

    @Test
    void aPatternOfAsciiAloneMatchesSuchALetterAsOneCharacter() {
        for (String letter : List.of("\\xfc", "\\p{L}", ".")) {
            LineFormat format = new FormatFile("layout = json\nts = time t\nskip = .*/pr" + letter + "fung").toFormat();

            assertThat(format.parse("GET /prüfung".getBytes(UTF_8))).isInstanceOf(ParsedLine.NoRequest.class);
        }
    }

    @Test
    void aHeaderNamesTheColumnsOfCloudFront() {
        LineFormat format = format("cloudfront");

        assertThat(read(format, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem"))
                .isEmpty();
        assertThat(read(format, "2027-01-04\t17:00:05\t200\t9\ta.b\t/x")).isEqualTo(RECORD.formatted("null"));
    }

    @Test
    void aUsersFileAddsToAStockFormatAndItsSlipsAreNamed(@TempDir Path folder) throws Exception {
        Path file = Files.writeString(
                folder.resolve("my"), "\uFEFFlike = caddy\r\nland = text geo.land | default null\r\n");
        String line = "{\"ts\":1799082005,\"request\":{\"host\":\"a.b\",\"uri\":\"/x\"},\"status\":200,\"size\":9}";
        assertThat(read(format(file.toString()), line)).isEqualTo(RECORD.formatted("null,\"land\":null"));

        Files.writeString(file, "like = caddy\nland = txt geo.land");
        assertThatThrownBy(() -> format(file.toString())).hasMessageContaining("found txt");
    }

    @Test
    void aLineThatHaproxyHasCutWithinItsCapturedHeadersCountsWithoutItsPath() {
        String line = "::1:5 [04/Jan/2027:17:00:05.000 +0000] f b/s 0/0/0/1/4 200 9 - - ---- 1/1/1/1/0 0/0 {a.b|agent";

        assertThat(read(format("haproxy"), line + "x".repeat(900)))
                .isEqualTo(RECORD.formatted(4000).replace("/x", "-"));
        assertThat(format("haproxy").parse(line.getBytes(UTF_8))).as("torn").isInstanceOf(ParsedLine.Misfit.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    {"upstream":{"ts":1000000000000},"list":[{"ts":1}], "ts" : 1799082005000}
    {"date":1000000000.5,"@timestamp":"2027-01-04T17:00:05Z","timestamp":1}
    {"note":"\\"ts\\":1,","timestamp":"2027-01-04 17:00:05,000Z"}
    {"date":1799082005.0}
    """)
    void aRecordsTimeIsTheMemberThatASiteTakes(String line) {
        assertThat(LineFormat.json().millisOfLine(line.getBytes(UTF_8))).hasValue(1_799_082_005_000L);
        assertThat(LineFormat.json().isWholeRecord(line.getBytes(UTF_8))).isTrue();
    }

    private static LineFormat format(String name) {
        return FormatResolver.of(name, Optional.empty(), Map.of());
    }

    private static String read(LineFormat format, String line) {
        return format.parse(line.getBytes(UTF_8)) instanceof ParsedLine.Request(byte[] json)
                ? new String(json, UTF_8)
                : "";
    }
}
