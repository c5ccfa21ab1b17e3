package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.CorruptException;
import skycube.wire.Report;

/** Only the tables of lanes with thousands of keys use the stream. */
final class SymbolStreamTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void anyCountsArriveAlsoIfTheStreamIsAllowedInTheMiddleOfAChain(int seed) {
        var link = new Link(new LearningCodec(seed % 2 == 0 ? 400_000 : LearningCodec.DEFAULT_MEMORY_BYTES));
        var listings = new LargeListings(new SplittableRandom(seed));
        for (int frame = 0; frame < 12; frame++) {
            if (frame == seed) {
                link.allowSymbolStreams();
            }
            link.send(List.of(frame % 3 == 2 ? listings.wild() : listings.steady()));
        }
    }

    @Test
    void steadyCountsCostHardlyMoreWithTheStream() {
        var without = new Link(new LearningCodec());
        var with = new Link(new LearningCodec());
        with.allowSymbolStreams();
        var listings = new LargeListings(new SplittableRandom(1));
        double[] bytes = new double[2];
        for (int frame = 0; frame < 20; frame++) {
            List<Report> reports = List.of(listings.steady());
            bytes[0] += without.send(reports).length;
            bytes[1] += with.send(reports).length;
        }

        assertThat(bytes[1]).isNotEqualTo(bytes[0]).isLessThan(1.03 * bytes[0]);
    }

    @Test
    void aFrameWithoutALargeTableIsTheSameAsInTheLastRelease() {
        var without = new Link(new LearningCodec());
        var with = new Link(new LearningCodec());
        with.allowSymbolStreams();
        var random = new RandomReports(new SplittableRandom(1));
        for (int frame = 0; frame < 20; frame++) {
            List<Report> reports = random.frame();
            assertThat(with.send(reports)).isEqualTo(without.send(reports));
        }
    }

    /** The last checksum stands for every byte of its chain. */
    @Test
    void thisVersionWritesTheSameBytesOnEveryMachine() {
        var link = new Link(new LearningCodec());
        link.allowSymbolStreams();
        var listings = new LargeListings(new SplittableRandom(1));
        link.send(List.of(listings.steady(), listings.steady(), listings.wild()));
        byte[] last = link.send(List.of(listings.steady()));

        assertThat(HexFormat.of().formatHex(last, last.length - 4, last.length)).isEqualTo("6c2ed5c5");
    }

    /** It goes round the checksum, as a hostile peer could. */
    @Test
    void aDamagedStreamIsRefusedOrGivesTheSameCells() {
        var random = new SplittableRandom(1);
        var listings = new LargeListings(random);
        var link = new Link(new LearningCodec());
        link.allowSymbolStreams();
        List<Report> reports = List.of(listings.steady(), listings.steady());
        byte[] frame = link.send(reports);
        int refused = 0;
        for (int attempt = 0; attempt < 100; attempt++) {
            byte[] body = Arrays.copyOf(frame, frame.length - 4);
            body[random.nextInt(attempt % 2 == 0 ? 20 : 2_000)] ^= (byte) random.nextInt(1, 256);
            try {
                assertThat(Link.describe(read(body))).isEqualTo(Link.describe(reports));
            } catch (CorruptException _) {
                refused++;
            }
        }

        assertThat(refused).isGreaterThan(90);
    }

    @Test
    void aStreamThatRunsOutIsRefused() {
        var stream = new SymbolStreamDecoder(new byte[2 * SymbolStreamDecoder.STATE_BYTES]);
        char[][] tables = {SymbolFrequencies.table(SymbolPriors.ofSmallCounts(4, 4))};
        int size = ValueBatch.CAPACITY;

        assertThatThrownBy(() -> stream.read(tables, new int[size], new int[size], size))
                .isInstanceOf(CorruptException.class);
    }

    private static List<Report> read(byte[] body) {
        var chain = new ChainCoder(LearningCodec.DEFAULT_MEMORY_BYTES);
        var coder = new RangeDecoder(body, true, DecodingLimit.NONE);
        var reports = new ArrayList<Report>();
        while (chain.continues(coder, false)) {
            reports.add(chain.read());
        }
        return reports;
    }
}
