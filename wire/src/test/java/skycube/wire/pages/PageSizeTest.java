package skycube.wire.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.testing.Slow;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** Compares pages with the frames that carried a flood's names before them. */
@Execution(ExecutionMode.CONCURRENT)
class PageSizeTest {
    private static final int FRAMES = 20;
    private static final int NAMES_IN_FRAME = 20_000;

    @ParameterizedTest
    @EnumSource
    @Slow
    void onlyNamesMadeOfWordsCostMoreInPagesThanInFrames(FloodNames names) {
        var random = new SplittableRandom(1);
        FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
        var sorter = new GroupSorter(names.shape());
        long inFrames = 0;
        for (int frame = 0; frame < FRAMES; frame++) {
            PartialTotals totals = names.totals(NAMES_IN_FRAME, random);
            sorter.add(totals.groups());
            var block = new Report.Block(List.of(new Span(0, 60_000)), totals);
            encoder.add(new Report(1, names.shape(), frame, List.of(), false, List.of(block), List.of()));
            inFrames += encoder.finish().length;
        }
        long inPages = SortedPage.bytesOf(sorter.finish());

        // Each page spells its vocabulary anew, which the frames of a chain did once.
        assertThat(inPages).isLessThanOrEqualTo(names == FloodNames.WORDS ? inFrames * 3 / 2 : inFrames);
    }
}
