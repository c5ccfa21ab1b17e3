package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.wire.FrameChainId;
import skycube.wire.Report;

final class SiteViewCoverageTest {
    private SiteViewCoverage marks = SiteViewCoverage.NONE;

    @Test
    void aWindowThatANewChainLeavesOutIsNoFresherForIt() {
        advance(new FrameChainId(1, 0), report(0, 107), 9_000);
        advance(new FrameChainId(2, 0), report(10_000, 130), 16_000);

        assertThat(marks.cutAt(new Span(0, 10_000))).isEqualTo(9_000);
        assertThat(marks.cutAt(new Span(10_000, 20_000))).isEqualTo(16_000);
    }

    @Test
    void aReportAtAnUnchangedPositionIsNewsOnlyIfItsCutIsLater() {
        var chain = new FrameChainId(1, 0);
        advance(chain, report(0, 107), 1_000);

        assertThat(advance(chain, report(0, 107), 6_000)).isZero();
        assertThat(advance(chain, report(0, 107), 6_000)).isEqualTo(Long.MAX_VALUE);
        assertThat(marks.cutAt(new Span(0, 10_000))).isEqualTo(6_000);
    }

    private long advance(FrameChainId chain, Report report, long cutAt) {
        SiteViewCoverage.Step step = marks.advance(chain, report, cutAt, 0);
        marks = step.after();
        return step.grownFrom();
    }

    private static Report report(long firstWindow, long position) {
        var shape = new ViewShape(List.of(), List.of(Fold.COUNT), 0);
        return new Report(
                1,
                shape,
                position,
                List.of(new WindowSeries(10_000, 10_000, firstWindow)),
                false,
                List.of(),
                List.of());
    }
}
