package skycube.hub.evidence;

import java.util.List;
import skycube.cube.Fold;
import skycube.cube.Shape;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.Tally;
import skycube.wire.RelativeCap;
import skycube.wire.RelativeCap.Beyond;
import skycube.wire.Report.Withheld;
import skycube.wire.ValuesAbove;

/**
 * Adds up the {@link RelativeCap}s of one panel's sites. It says of each group that {@code measure <= excess + factor * size}. So
 * a group's errors can be known to stay under 5% of its requests, although neither number is known.
 */
final class RatioBound {
    /** The part of the bound that all groups share. */
    record Ratio(int measure, int per, float factor) {
        static Ratio of(RelativeCap cap) {
            return new Ratio(
                    cap.measure(), cap.proportion().per(), cap.proportion().factor());
        }
    }

    /** By a site's rows: how much of the measure is known, and how much of that the present chain has delivered. */
    private record Delivered(long[] known, long[] own) {}

    private final Ratio ratio;
    private final Shape shape;
    /** By the window's rows, how far the excess differs from that of a group without a name. */
    private final double[] differences;

    private double unnamed;
    /** What the rounding of doubles is relative to. */
    private double magnitude = 1;

    private long mostSize;

    RatioBound(Ratio ratio, Shape shape, List<SiteTotals> panel, int windowRows) {
        this.ratio = ratio;
        this.shape = shape;
        differences = new double[windowRows];
        panel.forEach(this::add);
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

    private void add(SiteTotals site) {
        double beyondChain = capOf(site, Beyond.CHAIN);
        double beyondKnown = capOf(site, Beyond.KNOWN);
        double beyondSome = capOf(site, Beyond.SOME_KNOWN);
        double cap = Math.min(Math.min(plainCapOf(site), beyondChain), Math.min(beyondKnown, beyondSome));
        long total = site.total(isOwnMeasure() ? ratio.measure : 0);
        unnamed += cap;
        mostSize = Fold.add(mostSize, site.total(ratio.per));
        magnitude += total == Fold.UNBOUNDED
                ? Double.POSITIVE_INFINITY
                : cap + total + ratio.factor * (double) site.total(ratio.per);
        Tally groups = site.groups();
        Delivered delivered = deliveredBy(site);
        for (int row = 0; row < groups.size(); row++) {
            int group = (int) groups.number(row);
            double known = delivered.known[row] - ratio.factor * (double) groups.known(row, ratio.per);
            double own = delivered.own[row] - ratio.factor * (double) groups.own(row, ratio.per);
            int plain = isOwnMeasure() ? ratio.measure : 0;
            double withheld = (double) (site.furthest(row, plain) - groups.known(row, plain));
            double excess = Math.min(
                    known + Math.min(withheld, beyondKnown),
                    Math.min(own + beyondChain, delivered.known[row] + beyondSome));
            differences[group] += excess - cap;
        }
    }

    /** A plain cap is a relative one with the factor 0. */
    private double plainCapOf(SiteTotals site) {
        return site.caps() instanceof long[] caps ? (double) caps[isOwnMeasure() ? ratio.measure : 0] : 0;
    }

    /** Returns the least excess that the site's caps of this factor or a lower one allow. */
    private double capOf(SiteTotals site, Beyond beyond) {
        List<RelativeCap> caps = site.withheld() instanceof Withheld withheld ? withheld.relativeCaps() : List.of();
        return caps.stream()
                .filter(cap -> cap.measure() == ratio.measure && cap.beyond() == beyond)
                .map(RelativeCap::proportion)
                .filter(cap -> cap.per() == ratio.per && cap.factor() <= ratio.factor)
                .mapToDouble(cap -> cap.of(0))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private Delivered deliveredBy(SiteTotals site) {
        Tally groups = site.groups();
        var delivered = new Delivered(new long[groups.size()], new long[groups.size()]);
        for (int row = 0; isOwnMeasure() && row < groups.size(); row++) {
            delivered.known[row] = groups.known(row, ratio.measure);
            delivered.own[row] = groups.own(row, ratio.measure);
        }
        ValuesAbove.of(ratio.measure, shape).ifPresent(values -> {
            Tally histogram = site.histogram(values.distribution());
            for (int cell = 0; cell < histogram.size(); cell++) {
                if (SiteTotals.bucketOf(histogram.number(cell)) > values.bucket()) {
                    int row = groups.find(SiteTotals.groupOf(histogram.number(cell)));
                    delivered.known[row] += histogram.known(cell, 0);
                    delivered.own[row] += histogram.own(cell, 0);
                }
            }
        });
        return delivered;
    }

    private boolean isOwnMeasure() {
        return ratio.measure < shape.width();
    }
}
