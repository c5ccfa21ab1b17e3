package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.Schema;

class NdjsonReaderTest {
    static final long NOW = 1799000041000L;
    static final String GOOD =
            "{\"ts\":1799000041000,\"domain\":\"a.example\",\"path\":\"/p\",\"status\":200,\"bytes\":512,\"latency_us\":7}";

    private static final Column.Field PATH = Schema.CDN.fields().get(1);

    private final NdjsonReader reader = new NdjsonReader(Schema.CDN);

    static Stream<Arguments> flaws() {
        return Stream.of(
                arguments("200", "\"OK\"", "status: expected an integer, found \"OK\""),
                arguments("200", "200.0", "status: expected an integer, found 200.0"),
                arguments("200", "null", "status: expected an integer, found null"),
                arguments("512", "-1", "bytes: expected 0 to 2^40, found -1"),
                arguments("512", "1099511627777", "bytes: expected 0 to 2^40, found 1099511627777"),
                arguments("512", "18446744073709551617", "bytes: expected 0 to 2^40"),
                arguments("512", "9".repeat(1_000_000), "bytes: expected 0 to 2^40, found 999"),
                arguments("512", "0512", "malformed JSON near column"),
                arguments("\"domain\"", "\"host\"", "domain: missing"),
                arguments("\"/p\"", "[]", "path: expected a string, found an array"),
                arguments("/p", "x".repeat(16_385), "path: longer than 16384 bytes"),
                arguments("/p", "\\u20ac".repeat(5_462), "path: longer than 16384 bytes"),
                arguments("/p", "\\ud83d", "path: has a \\u escape for half of a surrogate pair"),
                arguments("/p", "\u00ff", "the line is not valid UTF-8"),
                arguments("/p", "\u00c0\u00af", "the line is not valid UTF-8"),
                arguments("/p", "\u00ed\u00a0\u0080", "the line is not valid UTF-8"),
                arguments("/p", "\t", "malformed JSON near column"),
                arguments(
                        "1799000041000", "1799000641001", "ts: 2027-01-03T18:24:01.001Z is more than 10 minutes ahead"),
                arguments("1799000041000", "1798395240999", "ts: 2026-12-27T18:14:00.999Z is more than 7 days behind"),
                arguments(
                        "1799000041000", "\"yesterday\"", "ts: expected whole milliseconds since the epoch or an RFC"),
                arguments("7}", "7,\"bytes\":1}", "bytes: given twice"),
                arguments("7}", "7", "malformed JSON: the line ends too soon"),
                arguments("7}", "7}{}", "expected the line to end after its object, found an object"),
                arguments("7}", "7,\"x\":[1,]}", "malformed JSON near column"),
                arguments("7}", "7,\"x\":" + "[".repeat(128) + "]".repeat(128) + "}", "arrays and objects are nested"),
                arguments(GOOD, "[1]", "expected a JSON object, found an array"));
    }

    @ParameterizedTest(name = "{2}")
    @MethodSource("flaws")
    void aBadLineIsExplainedAndItsNeighboursAreSaved(String part, String flawed, String error) throws IOException {
        ParsedBody parsed =
                read(String.join("\n", GOOD, GOOD.replace(part, flawed), GOOD).getBytes(ISO_8859_1));

        assertThat(parsed.batch().size()).isEqualTo(2);
        assertThat(parsed.batch().texts(PATH).entries()).isEqualTo(1);
        assertThat(parsed.badLines()).singleElement().satisfies(bad -> {
            assertThat(bad.line()).isEqualTo(2);
            assertThat(bad.error()).startsWith(error).hasSizeLessThanOrEqualTo(200);
        });
    }

    @Test
    void valuesAtTheirLimitsAreGoodEvenAfterAHundredBadLines() throws IOException {
        var lines = List.of(
                GOOD.replace("512", "1099511627776"),
                GOOD.replace("1799000041000", "1799000641000"),
                GOOD.replace("1799000041000", "1798395241000"),
                GOOD.replace("/p", "x".repeat(16_384)),
                GOOD.replace("/p", "\\ud83d\\ude00".repeat(4_096)),
                GOOD.replace("7}", "7,\"x\":" + "[".repeat(127) + "]".repeat(127) + "}"),
                GOOD.replace("7}", "7,\"x\":\"" + "y".repeat(3 << 20) + "\"}"));

        ParsedBody parsed = read(("bad\n".repeat(150) + String.join("\n", lines)).getBytes(UTF_8));

        assertThat(parsed.batch().size()).isEqualTo(lines.size());
        assertThat(parsed.badLineCount()).isEqualTo(150);
        assertThat(parsed.badLines())
                .hasSize(100)
                .last()
                .extracting(ParsedBody.BadLine::line)
                .isEqualTo(100);
    }

    @Test
    void aByteOrderMarkCarriageReturnsAndBlankLinesDoNoHarm() throws IOException {
        ParsedBody parsed = read(("\ufeff" + GOOD + "\r\n\r\n \n" + GOOD + "\r\n?\r\n").getBytes(UTF_8));

        assertThat(parsed.batch().size()).isEqualTo(2);
        assertThat(parsed.badLines()).extracting(ParsedBody.BadLine::line).containsExactly(5);
    }

    @Test
    void linesOfAnyLengthSurviveTheEdgesOfTheBuffer() throws IOException {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20; round++) {
            List<String> paths = IntStream.range(0, random.nextInt(1, 4_000))
                    .mapToObj(index -> index + "é".repeat(random.nextInt(1 << random.nextInt(13))))
                    .toList();
            String body = paths.stream().map(path -> GOOD.replace("/p", path)).collect(Collectors.joining("\n"));

            Batch batch = read(body.getBytes(UTF_8)).batch();

            assertThat(IntStream.range(0, batch.size())
                            .mapToObj(batch.texts(PATH)::text)
                            .toList())
                    .isEqualTo(paths);
        }
    }

    @Test
    void theSchemaDecidesWhichFieldsCount() throws IOException {
        var country = new Column.Field("country_of_origin", Column.Type.TEXT, 0, false);
        var other = new NdjsonReader(new Schema("t", List.of(country), List.of()));
        String line = "{\"country_of_originx\":1,\"country_of_origin\":\"pt\",\"ts\":\"2027-01-03T18:14:01Z\"}";

        Batch batch =
                other.read(new ByteArrayInputStream(line.getBytes(UTF_8)), NOW).batch();

        assertThat(batch.times()).containsExactly(NOW);
        assertThat(batch.texts(country).text(0)).isEqualTo("pt");
    }

    private ParsedBody read(byte[] body) throws IOException {
        return reader.read(new ByteArrayInputStream(body), NOW);
    }
}
