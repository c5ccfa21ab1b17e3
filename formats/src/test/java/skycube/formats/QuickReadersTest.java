package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each quick way to read a part of a line must give what the plain way gives, also on damaged lines. */
class QuickReadersTest {
    private static final int LINES = 10_000;
    private static final List<String> DAMAGE = List.of(
            " ",
            "\"",
            "\\",
            "\\\"",
            "\\x22",
            "\\u00e9",
            "\\ud800",
            "\u00c3\u00a9",
            "\u00ff",
            "\t",
            "\n",
            "-",
            "0",
            ", ",
            " : ",
            "[",
            "]",
            "{",
            "}",
            "|",
            ".",
            ":",
            ",",
            "null",
            "\"a.b\":1,",
            "\"a\":[[],{\"b\":2}],",
            "e9",
            "\" \"",
            " [");

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            $remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_user_agent" $host $request_time ~ \
            203.0.113.9 - - [08/Jan/2027:09:00:07 +0000] "GET /a?b HTTP/1.1" 200 153 "curl/8 (x)" a.example 0.012
            $msec $host $request_uri $upstream_response_time, $upstream_addr $http_x_note $status ~ \
            1799398803.517 a.example /a 0.1, unix:/s note 200
            $time_iso8601|$uri|$http_x_note|$status|$args ~ 2027-01-08T09:00:07+00:00|/a b|c|200|x=1
            """)
    void nginxLinesSplitAlike(String format, String line) {
        var layout = new NginxLineParser(format);
        var show = show(Pattern.compile("\\$(\\w+)")
                .matcher(format)
                .results()
                .map(it -> it.group(1))
                .toList());

        assertAlike(
                line, bytes -> text(() -> layout.split(bytes, show)), it -> text(() -> layout.splitBothWays(it, show)));
    }

    @Test
    void jsonLinesSplitAlike() {
        List<String> names =
                List.of("ts", "a", "a.b", "a.b.c", "request.host", "request.headers.Agent", "ok", "none", "é");
        var layout = new JsonLayout(Set.copyOf(names));

        assertAlike(
                "x: {\"ts\":-1.5e3, \"other\":{\"ts\":[1,{}]},\"request\":{\"host\":\"a\\/\\u0026\",\"headers\":{\"Agent\":[\"one\",\"two\"]}},"
                        + "\"a\":{\"b\":{\"c\":0}},\"a.b\":\"dotted\",\"ok\":true,\"none\":null,\"ts\":2}",
                bytes -> text(() -> layout.split(bytes, show(names))),
                it -> text(() -> layout.splitLeniently(it, show(names))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            envoy ~ layout ~ [2027-01-08T09:00:11.639Z] "GET /a HTTP/2" 404 NR 0 7 3 - "203.0.113.5" "curl/8" "1c-b8" "a.example" "192.0.2.1:80"
            haproxy ~ layout ~ Jan  8 09:00:08 lb haproxy[8]: 203.0.113.5:340 [08/Jan/2027:09:00:08.366] in b/s 0/0/1/2/3 200 9 - - ---- 4/4/1/1/0 0/0 {a.example|x} {y} "GET /a HTTP/1.1"
            varnish ~ layout ~ 192.0.2.1 - - [08/Jan/2027:09:00:08 +0000] "GET http://a.example/a HTTP/1.1" 200 240 "-" "curl/8" 417
            nginx ~ skip ~ 2027/01/08 09:00:07 [error] 7#7: open() failed
            caddy ~ skip ~ {"level":"info","ts":1,"logger":"http","msg":"started"}
            envoy ~ skip ~ [2027-01-08 09:00:07.000][1][info][main] started
            haproxy ~ skip ~ Jan  8 09:00:08 lb haproxy[8]: Proxy in started.
            traefik ~ skip ~ {"level":"info","time":"2027","message":"started"}
            """)
    void stockPatternsMatchAlike(String format, String setting, String line) throws Exception {
        String regex = StockFormats.PRESENT
                .textOf(format)
                .orElseThrow()
                .lines()
                .filter(it -> it.startsWith(setting + " = "))
                .map(it -> it.replaceFirst("\\w+ = (regex )?", ""))
                .findFirst()
                .orElseThrow();
        var quick = new LinePattern(regex);
        var plain = Pattern.compile(regex, Pattern.DOTALL);
        Set<String> names = plain.namedGroups().keySet();

        assertAlike(
                line,
                bytes -> !quick.matchesBeginningOf(bytes)
                        ? "unfit"
                        : quick.groupsOf(bytes) instanceof Function<String, String> groups
                                ? names.stream().map(groups).toList().toString()
                                : "begins",
                it -> {
                    Matcher matcher = plain.matcher(Escapes.NONE.undo(it));
                    return !matcher.lookingAt()
                            ? "unfit"
                            : !matcher.matches()
                                    ? "begins"
                                    : names.stream()
                                            .map(name -> matcher.group(name) instanceof String text
                                                    ? LinePattern.bytesOf(text)
                                                    : "")
                                            .toList()
                                            .toString();
                });
    }

    @Test
    void plainDigitsAreShiftedAsADecimalIs() {
        var random = new Random(1);
        int read = 0;
        for (int attempt = 0; attempt < 200_000; attempt++) {
            var text = new StringBuilder();
            random.ints(random.nextInt(1, 24), 0, 41)
                    .forEach(it -> text.append(it < 38 ? (char) ('0' + it % 10) : "..e".charAt(it - 38)));
            int places = random.nextInt(-3, 10);
            long quick = LogValueParser.shiftedDigits(text.toString(), places);
            if (quick != -1) {
                read++;
                assertThat(quick)
                        .as("%s by %d", text, places)
                        .isEqualTo(LogValueParser.shifted(LogValueParser.decimal(text.toString()), places));
            }
        }
        assertThat(read).isGreaterThan(50_000);
    }

    private static void assertAlike(String line, Function<byte[], String> quick, Function<String, String> plain) {
        var random = new Random(line.hashCode());
        assertThat(plain.apply(line)).doesNotStartWith("unfit");
        IntStream.range(0, LINES)
                .mapToObj(_ -> damaged(line, random))
                .forEach(it ->
                        assertThat(quick.apply(it.getBytes(ISO_8859_1))).as(it).isEqualTo(plain.apply(it)));
    }

    private static String damaged(String line, Random random) {
        var text = new StringBuilder(line);
        for (int edits = random.nextInt(4); edits > 0; edits--) {
            int at = random.nextInt(text.length() + 1);
            text.replace(
                    at,
                    at + random.nextInt(3),
                    random.nextInt(5) == 0 ? "" : DAMAGE.get(random.nextInt(DAMAGE.size())));
        }
        return text.toString();
    }

    private static Function<LineLayout.Fields, ParsedLine> show(List<String> names) {
        return fields -> ParsedLine.Misfit.ofValue("fields "
                + names.stream().map(name -> String.valueOf(fields.get(name))).toList());
    }

    private static String text(Supplier<ParsedLine> split) {
        try {
            return split.get() instanceof ParsedLine.Misfit misfit
                    ? (misfit.reason().startsWith("fields") ? "" : "unfit ") + misfit
                    : "unfit record";
        } catch (BadValue e) {
            return "unfit " + e.getMessage();
        }
    }
}
