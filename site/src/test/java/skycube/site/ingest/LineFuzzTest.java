package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.formats.JsonGrammar;
import skycube.site.SiteTime;
import skycube.testing.Slow;

/**
 * The fast reader and Jackson must give every line the same verdict and the same values. With {@code JAZZER_FUZZ=1}
 * Jazzer searches for a line on which they differ. Each one found is kept here, and replayed without Jazzer, whose
 * agent would slow all later tests in the same process.
 */
class LineFuzzTest {
    private static final long NOW = 1799000041000L;
    private static final byte[] OTHER_FIELDS =
            "{\"domain\":\"d\",\"status\":200,\"bytes\":1,\"latency_us\":2,".getBytes(UTF_8);
    private static final List<String> SEEDS = List.of(
            "{\"ts\":1799000041000,\"domain\":\"img.example.com\",\"path\":\"/a.ts\",\"status\":200,\"bytes\":0,\"latency_us\":1099511627776}",
            " { \"\\u0074s\" : \"2027-01-03T19:14:01.25+01:00\" , \"domain\":\"bü€😀\",\"path\":\"\\ud83d\\ude00\\n\\\"\\u00e9\\/\",\"status\":-0,\"bytes\":10,\"latency_us\":9 }\r",
            "{\"x\":[1.5e-3,-0.0,true,false,null,{\"y\":{},\"\\ud800\\udc00\":[[]]},\"\\udc00\"],\"ts\":\"2027-01-03t18:14:60z\",\"domain\":\"\",\"path\":\"\",\"status\":1,\"bytes\":2,\"latency_us\":3,\"latency_usec\":4}");
    private static final byte[] TELLING_BYTES = "{}[]\",:\\ \t\r0189.-+eEuUdDtfnZ/\0\177".getBytes(UTF_8);

    private final FastLineParser fast = new FastLineParser(Schema.CDN);
    private final ReferenceLineParser careful = new ReferenceLineParser(Schema.CDN, false);
    private final BatchBuilder records = new BatchBuilder(Schema.CDN);

    // The search finds new lines on which the readers differ. It is off because its agent slows later tests. Turn it on
    // after a change to either reader. Three runs of 3 minutes tried 4,384,324 lines and found none
    // (journal/decisions/parser.md).
    @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
    @FuzzTest(maxDuration = "3m")
    void bothReadersAgreeOnAnyBytes(byte[] input) throws BodyException {
        agree(input);
        agree(splice(OTHER_FIELDS, OTHER_FIELDS.length, 0, input));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"\\ud800\":1", "\"x\":{\"\\udc00\":1}"})
    void bothReadersAgreeOnMembersThatOnceSplitThem(String member) throws BodyException {
        agree(SEEDS.getFirst().replace("{", "{" + member + ",").getBytes(UTF_8));
    }

    @Test
    @Slow
    void bothReadersAgreeOnGoodLinesWithAFewBytesChanged() throws BodyException {
        var random = new SplittableRandom(1);
        int rounds = Integer.getInteger("mutations", 200_000);
        int good = 0;
        for (int round = 0; round < rounds; round++) {
            byte[] line = SEEDS.get(round % SEEDS.size()).getBytes(UTF_8);
            for (int changes = random.nextInt(4); changes > 0; changes--) {
                line = mutate(line, random);
            }
            good += agree(line) ? 1 : 0;
        }
        assertThat(good).isBetween(rounds / 4, 3 * (rounds / 4));
    }

    /** Whether the first line of the input is good. */
    private boolean agree(byte[] input) throws BodyException {
        int end = 0;
        while (end < input.length && input[end] != '\n') {
            end++;
        }
        byte[] padded = Arrays.copyOf(input, end + 1 + JsonGrammar.PADDING);
        padded[end] = '\n';
        int lineFeed = fast.read(padded, 0, SiteTime.exactly(NOW), records);
        Batch byFast = records.build();
        Optional<String> flaw = careful.read(padded, 0, end, SiteTime.exactly(NOW), records);
        Batch byJackson = records.build();

        boolean same = lineFeed == (flaw.isEmpty() ? end : JsonGrammar.BAD)
                && valuesOf(byFast).equals(valuesOf(byJackson));
        assertThat(same)
                .withFailMessage(() -> "they differ on " + new String(input, UTF_8) + "; Jackson says " + flaw)
                .isTrue();
        return flaw.isEmpty();
    }

    private static List<String> valuesOf(Batch batch) {
        Stream<String> columns = batch.columns().stream().map(column -> switch (column) {
            case Batch.Integers integers -> Arrays.toString(integers.values());
            case Batch.Texts texts -> HexFormat.of().formatHex(texts.bytes());
        });
        return Stream.concat(Stream.of(Arrays.toString(batch.times())), columns).toList();
    }

    private static byte[] mutate(byte[] line, RandomGenerator random) {
        int from = random.nextInt(line.length);
        byte[] inserted = switch (random.nextInt(4)) {
            case 0 -> new byte[0];
            case 1 -> new byte[] {(byte) random.nextInt()};
            case 2 -> new byte[] {TELLING_BYTES[random.nextInt(TELLING_BYTES.length)]};
            default -> Arrays.copyOfRange(line, from, Math.min(line.length, from + random.nextInt(16)));
        };
        return splice(line, random.nextInt(line.length), random.nextInt(2), inserted);
    }

    private static byte[] splice(byte[] line, int at, int removed, byte[] inserted) {
        return ByteBuffer.allocate(line.length - removed + inserted.length)
                .put(line, 0, at)
                .put(inserted)
                .put(line, at + removed, line.length - at - removed)
                .array();
    }
}
