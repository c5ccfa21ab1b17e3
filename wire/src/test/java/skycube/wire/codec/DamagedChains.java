package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import skycube.cube.CorruptException;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** Damages one frame of a chain whose tables all count as large. It mends the checksum, as a hostile peer could. */
final class DamagedChains {
    private static final FrameCodec CODEC = new LearningCodec(1 << 20, DecodingLimit.NONE, 8);
    private static final int ATTEMPTS = 60;

    private DamagedChains() {}

    static void check(List<List<Report>> frames, RandomGenerator random) {
        Link link = Link.withSymbolStreams(CODEC);
        List<byte[]> coded = frames.stream().map(link::send).toList();
        int refused = 0;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int at = random.nextInt(1, coded.size());
            FrameCodec.Decoder decoder = CODEC.decoder();
            coded.subList(0, at).forEach(decoder::decode);
            try {
                byte[] frame = damaged(coded.get(at), checksumOf(coded.get(at - 1)), random);
                assertThat(blocksOf(decoder.decode(frame).reports())).isEqualTo(blocksOf(frames.get(at)));
            } catch (CorruptException _) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(ATTEMPTS / 2);
    }

    /** The digest does not cover a view's id, which only the checksum guards. */
    private static List<?> blocksOf(List<Report> reports) {
        return Link.describe(reports.stream()
                .map(one -> new Report(0, one.shape(), one.position(), List.of(), false, one.blocks(), List.of()))
                .toList());
    }

    private static byte[] damaged(byte[] frame, int previous, RandomGenerator random) {
        byte[] body = Arrays.copyOf(frame, frame.length - 4);
        int mark = checksumOf(frame) ^ LearningCodec.checksum(previous, body);
        body[random.nextInt(body.length)] ^= (byte) random.nextInt(1, 256);
        return ByteBuffer.allocate(frame.length)
                .put(body)
                .putInt(LearningCodec.checksum(previous, body) ^ mark)
                .array();
    }

    private static int checksumOf(byte[] frame) {
        return ByteBuffer.wrap(frame).getInt(frame.length - 4);
    }
}
