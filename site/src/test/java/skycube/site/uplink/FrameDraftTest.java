package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

class FrameDraftTest {
    @Test
    void namesThatAreCheapOnTheLinkAndCostlyAtTheHubFillAFrame() {
        var shape = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
        PartialTotals totals = PartialTotals.empty(shape);
        IntStream.range(0, 32).forEach(n -> totals.groups().row(new GroupKeyBuilder().text("x".repeat(16_000) + n)));
        var block = new Report.Block(
                IntStream.range(0, 60)
                        .mapToObj(n -> new Span(5_000L * n, 5_000L * n + 300_000))
                        .toList(),
                totals);
        var draft = new FrameDraft(
                FrameCodec.STANDARD.encoder(), new WorkTimer(Uplink.WORK_TAKES_NO_TIME), 0, 500_000, 3_000_000);

        assertThat(draft.add(new Report(1, shape, 0, List.of(), false, List.of(block), List.of())))
                .isLessThan(100_000);
        assertThat(draft.room()).isZero();
    }
}
