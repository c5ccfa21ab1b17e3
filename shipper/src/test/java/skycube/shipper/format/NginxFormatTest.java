package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class NginxFormatTest {
    private static final String LINE =
            "203.0.113.7 - - [04/Jan/2027:18:00:05 +0100] \"GET /a/b.ts?x=1 HTTP/1.1\" 206 512"
                    + " \"-\" \"curl/8.0 (x)\" img.example 0.004";
    private static final String RECORD = """
            {"ts":1799082005000,"domain":"img.example","path":"/a/b.ts","status":206,"bytes":512,"latency_us":4000}""";

    private final NginxFormat standard = new NginxFormat(NginxFormat.DEFAULT, Map.of());

    @Test
    void aCombinedLineWithHostAndRequestTimeBecomesARecord() {
        assertThat(convert(standard, LINE)).isEqualTo(RECORD);
        assertThat(convert(standard, LINE.replace("GET /", "GET http://img.example/")))
                .isEqualTo(RECORD);
    }

    @Test
    void aClientCannotForgeFieldsThroughItsUserNameOrHeaders() {
        String hostile = LINE.replace("- - [", "- x [01/Jan/2020:00:00:00 +0000] \\x22GET /\\x22 [")
                .replace("curl", "\\x22 evil.example 9.999".repeat(8_000));

        assertThat(convert(standard, hostile)).isEqualTo(RECORD);
    }

    @Test
    void escapedBytesAreRestoredAndAGarbledRequestStillCounts() {
        assertThat(convert(standard, LINE.replace("/a/b.ts", "/\\xC3\\xA9\\x22\\x5Cx41\\xFF")))
                .contains("\"path\":\"/é\\\"\\\\x41\ufffd\"");
        assertThat(convert(standard, LINE.replace("GET /a/b.ts?x=1 HTTP/1.1", "\\x16\\x03")))
                .contains("\"path\":\"-\"");
    }

    @Test
    void anyFormatWithTheNeededVariablesWillDo() {
        var format = new NginxFormat(
                "${msec}|$server_name|$status|$bytes_sent|$request_time|$upstream_cache_status|\"$uri\"",
                Map.of("cache", "$upstream_cache_status"));

        assertThat(convert(format, "1799082005.123|a|200|9|12.345|HIT|\"/\\\"?\\u0001\""))
                .isEqualTo("""
                        {"ts":1799082005123,"domain":"a","path":"/\\"?\\u0001","status":200,"bytes":9,"latency_us":12345000,"cache":"HIT"}""");
    }

    @Test
    void aLineThatDoesNotFitIsPassedOnForTheSiteToReject() {
        assertThat(convert(standard, "something else")).isEqualTo("something else");
        assertThat(convert(standard, LINE.replace("Jan", "Foo"))).isEqualTo(LINE.replace("Jan", "Foo"));
    }

    @Test
    void aFormatThatLacksAVariableIsRefusedByName() {
        assertThatThrownBy(() -> new NginxFormat(NginxFormat.DEFAULT.replace(" $request_time", ""), Map.of()))
                .hasMessage("--log-format: latency_us needs $request_time");
    }

    private static String convert(NginxFormat format, String line) {
        return new String(format.toJsonLines((line + "\n").getBytes(UTF_8)), UTF_8).stripTrailing();
    }
}
