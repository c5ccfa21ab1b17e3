package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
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

    /** It goes round the checksum, as a hostile peer could. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "15m")
    void anyBytesAreDecodedOrRefusedAsCorrupt(byte[] input) {
        var chain = new ChainCoder(MEMORY_BYTES);
        var in = new ByteReader(input);
        try {
            while (in.remaining() > 0) {
                var coder = new RangeDecoder(in.raw(Math.min((int) in.varint(), in.remaining())));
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
