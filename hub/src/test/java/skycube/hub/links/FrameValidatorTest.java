package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.Frame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;

/** What a window store could not apply in pieces. */
final class FrameValidatorTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 1);
    private static final Span WINDOW = new Span(0, 5_000);

    @Test
    void aBlockMayNameAWindowOnlyOnce() {
        var block = new Block(List.of(WINDOW, WINDOW), PartialTotals.empty(SHAPE));

        assertThatThrownBy(() -> check(List.of(block), List.of())).hasMessageContaining("order of windows");
    }

    @Test
    void aStatusMayNotHaveManyMegabytesOfSplits() {
        var split = new RangeSplit(new DistributionValueRange(0, new GroupKey(new byte[16_000]), 0, 0), List.of());
        var status = new Status(WINDOW, true, 0, 0, null, Collections.nCopies(300, split));

        assertThatThrownBy(() -> check(List.of(), List.of(status))).hasMessageContaining("a status of a size");
    }

    private static void check(List<Block> blocks, List<Status> statuses) {
        var frame = new Frame(List.of(new Report(1, SHAPE, 0, List.of(), false, blocks, statuses)));
        FrameValidator.checkContents(frame);
        FrameValidator.checkHeadings(frame, new Progress(0, 0, 0, 0, 0, 0), new KnownViews() {
            @Override
            public Optional<ViewShape> shapeOf(long view) {
                return Optional.of(SHAPE);
            }

            @Override
            public int queriesOf(long view) {
                return 1;
            }
        });
    }
}
