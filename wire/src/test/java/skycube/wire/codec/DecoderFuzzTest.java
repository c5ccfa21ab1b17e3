package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.testing.Slow;
import skycube.wire.Report;

/** A plain build replays the seeds and past findings. {@code JAZZER_FUZZ=1} searches for new ones. */
final class DecoderFuzzTest {
    private static final long MEMORY_BYTES = 1 << 14;

    /** Two frames each, without their checksums, so that the second meets a decoder that has learned something. */
    static Stream<byte[]> seeds() {
        return IntStream.range(0, 200)
                .mapToObj(seed -> {
                    var link = new Link(new LearningCodec(MEMORY_BYTES));
                    var reports = new RandomReports(new SplittableRandom(seed));
                    return new ByteWriter()
                            .bytes(body(link.send(reports.frame())))
                            .bytes(body(link.send(reports.frame())))
                            .toArray();
                })
                .filter(seed -> seed.length < 1500);
    }

    /** One frame, whose second table is of a large lane. */
    static Stream<byte[]> seedsWithStreams() {
        var link = new Link(new LearningCodec());
        link.allowSymbolStreams();
        var listings = new LargeListings(new SplittableRandom(1));
        byte[] frame = link.send(List.of(listings.steady(), listings.steady()));
        return Stream.of(new ByteWriter().bytes(body(frame)).toArray());
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "15m")
    @Slow
    void anyBytesAreDecodedOrRefusedAsCorrupt(byte[] input) {
        decodeOrRefuse(input, MEMORY_BYTES, false);
    }

    @MethodSource("seedsWithStreams")
    @FuzzTest(maxDuration = "15m")
    void anyBytesWithASymbolStreamAreDecodedOrRefusedAsCorrupt(byte[] input) {
        decodeOrRefuse(input, LearningCodec.DEFAULT_MEMORY_BYTES, true);
    }

    /** It goes round the checksum, as a hostile peer could. */
    private static void decodeOrRefuse(byte[] input, long memoryBytes, boolean haveStreams) {
        var chain = new ChainCoder(memoryBytes);
        var in = new ByteReader(input);
        try {
            while (in.remaining() > 0) {
                var coder = new RangeDecoder(
                        in.raw(Math.min((int) in.varint(), in.remaining())), haveStreams, DecodingLimit.NONE);
                while (chain.continues(coder, false)) {
                    Report report = chain.read();
                    report.blocks()
                            .forEach(block -> assertThat(block.totals().groups().width())
                                    .isEqualTo(report.shape().width()));
                }
            }
        } catch (CorruptException e) {
            assertThat(e).hasMessageMatching(".*[a-z].*");
        }
    }

    private static byte[] body(byte[] frame) {
        return Arrays.copyOf(frame, frame.length - 4);
    }
}
