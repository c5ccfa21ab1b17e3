package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.codec.DecodingLimit;
import skycube.wire.codec.LearningCodec;

class OversizedInputTest {
    @Test
    void aTinyMessageFromASiteDoesNotUnpackToHundredsOfMegabytes() {
        byte[] message = new ByteWriter()
                .oneByte(2)
                .flag(true)
                .bytes(StatelessValueCodec.compress(new byte[20 << 20]))
                .flag(true)
                .toArray();

        assertThat(MessageCodec.decode(message)).isEqualTo(new CatalogMessage.Definitions(List.of(), true));
        assertThatThrownBy(() -> MessageCodec.decodeFromSite(message)).isInstanceOf(CorruptException.class);
    }

    @Test
    void aSiteSendsNoEndlessListOrName() {
        var epoch = new LogHistory.Epoch(1, 0, 0, 0, false);
        var log = new LogHistory(1, 0, Collections.nCopies(LogHistory.MAX_EPOCHS + 1, epoch));
        var out = new ByteWriter();
        log.write(out);

        assertThatThrownBy(() -> LogHistory.read(new ByteReader(out.toArray()))).isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> MessageCodec.decodeFromSite(
                        MessageCodec.encode(new CatalogMessage.CatalogSummary(Collections.nCopies(100_000, 1L)))))
                .isInstanceOf(CorruptException.class);
    }

    @Test
    void aFrameMayTakeOnlySoMuchMemoryAndTimeToDecode() {
        var shape = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
        PartialTotals totals = PartialTotals.empty(shape);
        IntStream.range(0, 200).forEach(n -> totals.groups().row(new GroupKeyBuilder().text("x".repeat(10_000) + n)));
        FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
        encoder.add(new Report(1, shape, 0, List.of(), false, List.of(new Report.Block(List.of(), totals)), List.of()));
        byte[] frame = encoder.finish();
        var clock = new AtomicLong();

        assertThat(decode(frame, new DecodingLimit(1 << 24, 1_000, clock::incrementAndGet, _ -> true))
                        .reports())
                .hasSize(1);
        assertThatThrownBy(() -> decode(frame, new DecodingLimit(1 << 20, 1_000, () -> 0, _ -> true)))
                .isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> decode(frame, new DecodingLimit(1 << 24, 3, clock::incrementAndGet, _ -> true)))
                .isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> decode(frame, new DecodingLimit(1 << 24, 1_000, () -> 0, work -> work < 1 << 20)))
                .hasMessageContaining("heap");
    }

    private static Frame decode(byte[] frame, DecodingLimit limit) {
        return new LearningCodec(LearningCodec.DEFAULT_MEMORY_BYTES, limit)
                .decoder()
                .decode(frame);
    }
}
