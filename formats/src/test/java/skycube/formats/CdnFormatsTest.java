package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The formats of CDNs count visitors' requests only, and give each value as the visitor sent it. */
class CdnFormatsTest {
    private static final Map<String, String> REQUESTS = Map.of(
            "cloudflare", """
            "EdgeStartTimestamp":1799082005,"ClientRequestHost":"a.b","ClientRequestURI":"/x","EdgeResponseStatus":200""",
            "fastly", """
            "timestamp":1799082005,"host":"a.b","url":"/x","response_status":200""",
            "akamai", """
            "reqTimeSec":"1799082005","reqHost":"a.b","reqPath":"x","statusCode":200""");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    cloudflare | true  | "RayID":"1"
    cloudflare | true  | "ClientRequestSource":"eyeball","WorkerSubrequest":false,"ParentRayID":"00"
    cloudflare | true  | "ClientRequestSource":"","ParentRayID":"00"
    cloudflare | false | "ClientRequestSource":"edgeWorkerFetch"
    cloudflare | false | "ClientRequestSource":"earlyHintsCache","WorkerSubrequest":false
    cloudflare | false | "WorkerSubrequest":true
    cloudflare | false | "ParentRayID":"8ec7b94c9b18a95c"
    fastly     | true  | "fastly_is_edge":null
    fastly     | true  | "fastly_is_edge":true,"headers":{"fastly_is_edge":false}
    fastly     | true  | "fastly_is_edge":"True"
    fastly     | false | "fastly_is_edge" : false
    fastly     | false | "fastly_is_edge":"false"
    akamai     | true  | "isMidgress":"0"
    akamai     | true  | "isMidgress":"-"
    akamai     | false | "isMidgress":"1"
    akamai     | false | "isMidgress":2
    """)
    void anInnerRequestDoesNotCountButStillIdentifiesItsFile(String name, boolean counts, String members) {
        byte[] line = lineOf(name, members);

        assertThat(format(name).parse(line))
                .isInstanceOf(counts ? ParsedLine.Request.class : ParsedLine.NoRequest.class);
        assertThat(format(name).hasRecord(line)).isTrue();
        assertThat(format(name).millisOfLine(line)).hasValue(1_799_082_005_000L);
    }

    @Test
    void aSenderMayHaveInnerRequestsCountToo() {
        LineFormat format = FormatResolver.forRequest("like = fastly", "only_if = fastly_is_edge true false");

        assertThat(format.parse(lineOf("fastly", "\"fastly_is_edge\":false"))).isInstanceOf(ParsedLine.Request.class);
        assertThat(format.fields()).as("what is taken from OTLP's attributes").contains("fastly_is_edge");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"true\"", "'true'", "“true”", "true, 1", "!= false", "not false"})
    void aConditionInTheSyntaxOfAnotherLanguageIsRefused(String values) {
        assertThatThrownBy(() -> FormatResolver.forRequest("like = fastly", "only_if = fastly_is_edge " + values))
                .hasMessageContaining("bare words");
    }

    @Test
    void aConditionThatCouldNeverApplyIsRefused() {
        assertThatThrownBy(() -> FormatResolver.forRequest("like = nginx", "only_if = hop 0"))
                .hasMessageContaining("no field for only_if");
        assertThatThrownBy(() -> FormatResolver.forRequest("like = fastly", "only_if = hop"))
                .hasMessageContaining("a field and its values");
    }

    @ParameterizedTest
    @CsvSource({
        "/%7Eteam/%5b1%5D, /~team/[1]",
        "/annual%2520report.pdf, /annual%20report.pdf",
        "/%25C3%25A9/%C3%A9/%FF, /%C3%A9/é/\uFFFD",
        "/a+b%2Fc%3Fd%, /a+b%2Fc%3Fd%"
    })
    void cloudFrontsEscapesAreUndoneOnceBetweenTabsAsInJson(String logged, String path) throws IOException {
        LineFormat format = format("cloudfront").after(List.of("#Fields: date time sc-status sc-bytes cs-uri-stem"));
        String json = """
                {"date":"2027-01-04","time":"17:00:05","sc-status":"200","sc-bytes":"9","cs-uri-stem":"%s"}""";

        JsonNode record = read(format, "2027-01-04\t17:00:05\t200\t9\t" + logged);

        assertThat(record.path("path").asText()).isEqualTo(path);
        assertThat(read(format, json.formatted(logged))).isEqualTo(record);
    }

    @Test
    void cloudFrontsTimeHasItsMillisecondsIfTheLogHasThem() throws IOException {
        LineFormat format =
                format("cloudfront").after(List.of("#Fields: date time timestamp(ms) sc-status sc-bytes cs-uri-stem"));

        assertThat(read(format, "2027-01-04\t17:00:05\t1799082005250\t200\t9\t/x")
                        .path("ts")
                        .asLong())
                .isEqualTo(1_799_082_005_250L);
    }

    @Test
    void aPartOfAkamaisTimeIsNoLatency() throws IOException {
        String line = new String(lineOf("akamai", "\"reqEndTimeMSec\":\"2\",\"transferTimeMSec\":\"1\""), UTF_8);

        assertThat(read(format("akamai"), line).path("latency_us").isNull()).isTrue();
    }

    /** Release 0.3.0 printed these hashes. A member of a Kafka group stores one with each batch. */
    @ParameterizedTest
    @CsvSource({
        "akamai, 651340729",
        "cloudflare, -1921508137",
        "cloudfront, 1777737157",
        "fastly, 1200842107",
        "nginx-json, -1371706751"
    })
    void theLastReleasesFormatsAreAsItHadThem(String name, int hash) {
        LineFormat format = FormatResolver.of(name, Optional.empty(), Map.of(), StockFormats.LAST_RELEASE);

        assertThat(format.description().hashCode()).isEqualTo(hash);
    }

    private static byte[] lineOf(String name, String moreMembers) {
        return ("{" + REQUESTS.get(name) + "," + moreMembers + "}").getBytes(UTF_8);
    }

    private static LineFormat format(String name) {
        return FormatResolver.of(name, Optional.empty(), Map.of());
    }

    private static JsonNode read(LineFormat format, String line) throws IOException {
        return Json.MAPPER.readTree(((ParsedLine.Request) format.parse(line.getBytes(UTF_8))).json());
    }
}
