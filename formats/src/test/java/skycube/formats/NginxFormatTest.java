package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NginxFormatTest {
    private static final String LAYOUT =
            "$remote_addr - $remote_user [$time_local] \"$request\" $status $body_bytes_sent \"$http_referer\" \"$http_user_agent\" $host $request_time";
    private static final String LINE =
            "203.0.113.7 - - [04/Jan/2027:18:00:05 +0100] \"GET /a/b.ts?x=1 HTTP/1.1\" 206 512"
                    + " \"-\" \"curl/8.0 (x)\" img.example 0.004";
    private static final String RECORD = """
            {"ts":1799082005000,"domain":"img.example","path":"/a/b.ts","status":206,"bytes":512,"latency_us":4000}""";

    private static final String HEAD = "$msec $uri $status $bytes_sent ";
    private static final String HEAD_VALUES = "1799082005.123 /a 200 9 ";

    private final LineFormat standard = FormatResolver.of("nginx", Optional.empty(), Map.of());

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
        var format = FormatResolver.nginx(
                "${msec}|$server_name|$status|$bytes_sent|$request_time|$upstream_cache_status|\"$uri\"",
                Map.of("cache", "$upstream_cache_status"));

        assertThat(convert(format, "1799082005.123|a|200|9|12.345|HIT|\"/\\\"?\\u0001\""))
                .isEqualTo("""
                        {"ts":1799082005123,"domain":"a","path":"/\\"?\\u0001","status":200,"bytes":9,"latency_us":12345000,"cache":"HIT"}""");
    }

    @Test
    void aLineThatDoesNotFitGetsAReasonThatQuotesNothingOfIt() {
        assertThat(convert(standard, "something else"))
                .isEqualTo("the line stops fitting --log-format at $remote_user");
        assertThat(convert(standard, LINE + " HIT"))
                .isEqualTo("the line does not end as --log-format does, after $request_time");
        assertThat(convert(standard, LINE.replace("Jan", "Foo"))).isEqualTo("the line's time is no valid date");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    $upstream_response_time $request_time $host $pipe | 5.004, 0.120 5.125 a.example .
    $request_time $upstream_response_time $host $upstream_cache_status | 5.125 0.016 : 0.032 a.example MISS
    $request_time $upstream_addr $host $http_user_agent | 5.125 10.0.0.1:80, [::1]:80 : unix:/a a.example Mozilla/5.0 (X11)
    $request_time $http_x_forwarded_for $host $pipe | 5.125 203.0.113.9, 198.51.100.7 a.example p
    $request_time $http_user_agent $host $pipe | 5.125 Mozilla/5.0 (X11; Linux) a.example .
    $request_time $http_host | 5.125 A.Example.:8443
    $request_time $http_host | 5.125 a.example.
    $request_time $host:$server_port | 5.125 a.example:443
    """)
    void listsSpacesAndFormsOfAHostChangeNoField(String layout, String values) {
        assertThat(convert(FormatResolver.nginx(HEAD + layout, Map.of()), HEAD_VALUES + values))
                .isEqualTo("""
{"ts":1799082005123,"domain":"a.example","path":"/a","status":200,"bytes":9,"latency_us":5125000}""");
    }

    @Test
    void aLineThatFitsInTwoWaysIsNotGuessedAt() {
        var format =
                FormatResolver.nginx(HEAD + "$request_time $http_x_forwarded_for $host $http_user_agent", Map.of());

        assertThat(convert(format, HEAD_VALUES + "5.125 10.0.0.1 a.example curl"))
                .contains("\"a.example\"");
        assertThat(convert(format, HEAD_VALUES + "5.125 10.0.0.1, 10.0.0.2 a.example curl"))
                .contains("in doubt where $host is");
    }

    @Test
    void aHeaderFullOfSpacesDoesNotStallTheShipper() {
        var format = FormatResolver.nginx(HEAD + "$http_a $http_b $http_c $http_d $host $request_time", Map.of());

        assertThat(convert(format, HEAD_VALUES + "x ".repeat(4_000))).contains("too many ways");
    }

    @ParameterizedTest
    @CsvSource({
        "GET /dl/price list.pdf HTTP/1.1, /dl/price list.pdf",
        "GET /a b?c d HTTP/2.0, /a b",
        "GET /old, /old",
        "OPTIONS * HTTP/1.1, *",
        "GET HTTP://a.example HTTP/1.1, /",
        "hello there, -",
        "GET  HTTP/1.1, -"
    })
    void aPathMayHoldSpacesAndAGarbledRequestHasNone(String request, String path) {
        assertThat(convert(standard, LINE.replace("GET /a/b.ts?x=1 HTTP/1.1", request)))
                .isEqualTo(RECORD.replace("/a/b.ts", path));
    }

    @Test
    void aFormatMayBeCopiedFromTheConfigurationAndALineMayEndInSpaces() {
        var format =
                FormatResolver.nginx(LAYOUT.replace("\"", "\\\"").replace(" $host ", "\\t$host\\t") + " ", Map.of());

        assertThat(convert(format, LINE.replace(" img.example ", "\timg.example\t") + " \r"))
                .isEqualTo(RECORD);
        assertThat(convert(standard, "\uFEFF" + LINE + " \t")).isEqualTo(RECORD);
    }

    @Test
    void otherLineEndsAndEncodingsAreNamedAndZerosBeforeALineAreNot() {
        var endsInAnyText = FormatResolver.nginx(LAYOUT + " $http_via", Map.of());

        assertThat(convert(endsInAnyText, LINE + " a\rb")).contains("carriage return");
        assertThat(convert(standard, String.join("\0", LINE.split("")))).contains("UTF-16");
        assertThat(convert(standard, "\0\0\0" + LINE)).isEqualTo(RECORD);
    }

    @Test
    void aFormatThatLacksATimeIsRefusedByName() {
        assertThatThrownBy(() -> FormatResolver.nginx(LAYOUT.replace("$time_local", ""), Map.of()))
                .hasMessageContaining("no field for ts = time msec");
    }

    @Test
    void aLineWhoseListsOrHostCouldEndInTwoPlacesIsNotGuessedAt() {
        var lists =
                FormatResolver.nginx("$msec, $upstream_status, $body_bytes_sent, $upstream_response_length", Map.of());
        var url = FormatResolver.nginx("$msec \"$scheme://$host$request_uri $server_protocol\"", Map.of());

        assertThat(convert(lists, "1799082005.000, 200, 512, 512")).contains("\"bytes\":512");
        assertThat(convert(lists, "1799082005.000, 502, 200, 512, 0, 512")).contains("in doubt");
        assertThat(convert(url, "1799082005.000 \"http://a.b/x?y HTTP/1.1\"")).contains("\"a.b\"");
        assertThat(convert(url, "1799082005.000 \"http://a.b?y HTTP/1.1\"")).contains("in doubt");
    }

    /** The record, or else why there is none. */
    private static String convert(LineFormat format, String line) {
        return switch (format.parse((line + "\n").getBytes(UTF_8))) {
            case ParsedLine.Request(byte[] json) -> new String(json, UTF_8);
            case ParsedLine.Misfit(String reason, boolean _) -> reason;
            case ParsedLine.NoRequest _ -> "";
        };
    }
}
