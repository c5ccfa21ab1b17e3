package skycube.hub.evidence;

import java.util.List;
import skycube.cube.Fold;
import skycube.cube.ViewShape;
import skycube.hub.ledger.MeasureRatio;
import skycube.hub.ledger.RatioExcessBounds.Excesses;
import skycube.hub.ledger.SiteTotals;
import skycube.wire.RelativeCap;

/**
 * Adds up the {@link RelativeCap}s of one panel's sites. It says of each group that {@code measure <= excess + factor * size}. So
 * a group's errors can be known to stay under 5% of its requests, although neither number is known.
 */
final class RatioBound {
    /** By the window's rows, how far the excess differs from that of a group without a name. */
    private final double[] differences;

    private double unnamed;
    /** What the rounding of doubles is relative to. */
    private double magnitude = 1;

    private long mostSize;

    RatioBound(MeasureRatio ratio, ViewShape shape, List<SiteTotals> panel, int windowRows) {
        differences = new double[windowRows];
        panel.forEach(site -> add(site, ratio, shape));
    }

    double excessOfUnnamed() {
        return unnamed + RelativeCap.SLACK * magnitude;
    }

    double excessOf(int windowRow) {
        return excessOfUnnamed() + differences[windowRow];
    }

    /** No group is larger than all of them together. */
    long mostSize() {
        return mostSize;
    }

    private void add(SiteTotals site, MeasureRatio ratio, ViewShape shape) {
        Excesses excesses = site.ratioCeilings().over(ratio);
        long total = site.total(ratio.measure() < shape.width() ? ratio.measure() : 0);
        unnamed += excesses.unnamed();
        mostSize = Fold.add(mostSize, site.total(ratio.per()));
        magnitude += total == Fold.UNBOUNDED
                ? Double.POSITIVE_INFINITY
                : excesses.unnamed() + total + ratio.factor() * (double) site.total(ratio.per());
        for (int row = 0; row < site.groups().size(); row++) {
            differences[(int) site.groups().number(row)] += excesses.of(row) - excesses.unnamed();
        }
    }
}
