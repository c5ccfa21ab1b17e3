package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.CorruptException;
import skycube.cube.GroupKeyBuilder;
import skycube.wire.FrameCodec;

final class DamageTest {
    private final FrameCodec codec = new LearningCodec();
    private final FrameCodec.Encoder encoder = codec.encoder();
    private final byte[] first = frame(40);
    private final byte[] second = frame(50);

    @Test
    void anyFlippedBitIsRefused() {
        for (int bit = 0; bit < 8 * first.length; bit++) {
            byte[] damaged = first.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            assertRefused(codec.decoder(), damaged);
        }
    }

    @Test
    void aFrameCutShortIsRefused() {
        for (int length = 0; length < first.length; length++) {
            assertRefused(codec.decoder(), Arrays.copyOf(first, length));
        }
    }

    @Test
    void aFrameAfterAMissedOneIsRefused() {
        assertRefused(codec.decoder(), second);
    }

    @Test
    void aRepeatedFrameIsRefused() {
        FrameCodec.Decoder decoder = codec.decoder();
        decoder.decode(first);
        assertRefused(decoder, first);
    }

    @Test
    void aDecoderThatHasLearnedOtherwiseGivesNoWrongCell() {
        FrameCodec.Decoder faithful = codec.decoder();
        faithful.decode(first);
        List<?> sent = Link.describe(faithful.decode(second).reports());
        int refused = 0;
        for (int memoryBytes = 0; memoryBytes <= 4_000; memoryBytes += 50) {
            FrameCodec.Decoder forgetful = new LearningCodec(memoryBytes).decoder();
            forgetful.decode(first);
            try {
                assertThat(Link.describe(forgetful.decode(second).reports())).isEqualTo(sent);
            } catch (CorruptException _) {
                refused++;
            }
        }
        assertThat(refused)
                .as("decoders that had too little memory for the first frame")
                .isGreaterThan(20);
    }

    @Test
    void aTinyFrameCannotAskForMuchWork() {
        var padded = new RangeEncoder();
        var chain = new ChainCoder(LearningCodec.DEFAULT_MEMORY_BYTES);
        chain.continues(padded, true);
        chain.code(Tables.report(Tables.COUNTS, cells -> cells.row(new GroupKeyBuilder().text("a".repeat(2_000_000)))));
        chain.continues(padded, false);
        byte[] body = Arrays.copyOf(padded.finish(), padded.size());

        var unpadded = new RangeDecoder(body);
        var decoder = new ChainCoder(LearningCodec.DEFAULT_MEMORY_BYTES);
        decoder.continues(unpadded, false);
        assertThatThrownBy(decoder::read).isInstanceOf(CorruptException.class).hasMessageContaining("its size allows");
    }

    @Test
    void anEncoderPadsAFrameThatAsksForMuchWork() {
        new Link(codec)
                .send(List.of(Tables.report(
                        Tables.COUNTS, cells -> cells.row(new GroupKeyBuilder().text("a".repeat(2_000_000))))));
    }

    private byte[] frame(int keys) {
        encoder.add(Tables.report(
                Tables.COUNTS,
                cells -> IntStream.range(0, keys).forEach(key -> Tables.add(cells, "key" + key, key + keys))));
        return encoder.finish();
    }

    private static void assertRefused(FrameCodec.Decoder decoder, byte[] frame) {
        assertThatThrownBy(() -> decoder.decode(frame)).isInstanceOf(CorruptException.class);
    }
}
