package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.Span;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.FrameChainId;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** The bounds of one group's large sum. */
final class SiteTotalsTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(), List.of(Fold.COUNT, Fold.SUM), 0);
    private static final Span WINDOW = new Span(0, 60_000);
    private static final BigInteger SUM = BigInteger.ONE.shiftLeft(70).add(BigInteger.ONE);
    private static final int GROUP = 0;

    @Test
    void aCapAddsToItInFull() {
        assertHasTheBounds(withheld());
    }

    @Test
    void startingOverAtEqualCoverageKeepsBothBoundsAlsoOnDisk() {
        SiteTotals siteTotals = withheld();
        siteTotals.begin(new FrameChainId(2, 0), 0, false, status(true, Fold.UNBOUNDED, 10));
        var out = new ByteWriter();
        siteTotals.write(out);
        var reread = new SiteTotals(SHAPE, WINDOW);
        reread.read(new ByteReader(out.toArray()));

        assertHasTheBounds(siteTotals);
        assertHasTheBounds(reread);
    }

    @Test
    void aWiderCapAtEqualCoverageWidensNoBoundAlsoOnDisk() {
        SiteTotals siteTotals = withheld();
        siteTotals.begin(new FrameChainId(1, 0), 2, false, status(false, 8, 2));
        var out = new ByteWriter();
        siteTotals.write(out);
        var reread = new SiteTotals(SHAPE, WINDOW);
        reread.read(new ByteReader(out.toArray()));

        assertHasTheBounds(siteTotals);
        assertHasTheBounds(reread);
        assertThat(reread.furthest(GROUP, 0)).isEqualTo(10);
    }

    @Test
    void aCopyAboutTheSameRecordsBringsBothBounds() {
        var siteTotals = new SiteTotals(SHAPE, WINDOW);
        siteTotals.begin(new FrameChainId(2, 0), 0, true, status(true, Fold.UNBOUNDED, 10));

        siteTotals.learnFrom(withheld(), new int[] {GROUP});

        assertHasTheBounds(siteTotals);
    }

    @Test
    void anOldChainIsNotOutdoneByASmallerLargeSum() {
        SiteTotals siteTotals = withheld();
        siteTotals.begin(new FrameChainId(2, 0), 0, true, status(true, 5, 1));
        siteTotals.addGroup(GROUP, totals(SUM.subtract(BigInteger.ONE)));

        assertThat(siteTotals.outdoneSources()).isZero();
    }

    private static void assertHasTheBounds(SiteTotals siteTotals) {
        assertThat(siteTotals.leastSum(GROUP, 1)).isEqualTo(SUM);
        assertThat(siteTotals.greatestSum(GROUP, 1)).isEqualTo(SUM.add(BigInteger.valueOf(5)));
    }

    /** Nine records have come, and a tenth of up to 5 is withheld. */
    private static SiteTotals withheld() {
        var siteTotals = new SiteTotals(SHAPE, WINDOW);
        siteTotals.begin(new FrameChainId(1, 0), 0, true, status(true, 5, 1));
        siteTotals.addGroup(GROUP, totals(SUM));
        siteTotals.begin(new FrameChainId(1, 0), 1, true, status(false, 5, 1));
        return siteTotals;
    }

    private static Status status(boolean fresh, long cap, long records) {
        long[] caps = {records, cap};
        return new Status(WINDOW, fresh, Status.OPEN, 0, new Withheld(caps, caps, false, null), List.of());
    }

    private static ByteReader totals(BigInteger sum) {
        var totals = new Totals(SHAPE.folds());
        totals.setSum(totals.ensure(0), 1, sum);
        var out = new ByteWriter().varint(9);
        totals.write(0, 1, out);
        return new ByteReader(out.toArray());
    }
}
