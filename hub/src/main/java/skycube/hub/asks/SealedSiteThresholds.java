package skycube.hub.asks;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import skycube.cube.Fold;
import skycube.cube.ViewShape;
import skycube.hub.ledger.SiteContribution;
import skycube.wire.KeyBloomFilter;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** A site that has sealed a window and still withholds some of it. It says which thresholds would make it send more. */
record SealedSiteThresholds(SiteContribution contribution, ViewShape shape) {
    String name() {
        return contribution.site();
    }

    long cap(int measure) {
        return requireNonNull(contribution.caps())[measure];
    }

    /** The cap that holds for its named groups too. */
    long greatestCap(int measure) {
        return withheld().caps()[measure];
    }

    Optional<KeyBloomFilter> withheldKeys() {
        return Optional.ofNullable(withheld().keys());
    }

    /** How many it withholds. */
    long records() {
        return withheld().totals()[0];
    }

    /**
     * Returns a threshold that is within that part of the limit and that fraction of the present cap, if the cap is over it. The
     * fraction stops above a single record, since a flood's keys would all cross below that.
     */
    Optional<SendThreshold> lowered(WithholdingLimit limit, double part, double fraction) {
        if (limit.isRelative() && !canReportCap(limit)) {
            return Optional.empty();
        }
        double cap =
                limit.isRelative() ? relativeCap(limit) : (double) withheld().caps()[limit.measure()];
        double amount = Math.min(limit.amountFor(part), Math.max(fraction * cap, oneRecord(limit.measure())));
        SendThreshold threshold = limit.thresholdAt(amount);
        return Optional.of(threshold)
                .filter(_ -> Math.max(threshold.floor(), threshold.proportion().of(0)) < cap);
    }

    /** A hub keeps only so many caps, and a site reports none whose numbers are too large to be exact. */
    private boolean canReportCap(WithholdingLimit limit) {
        long most = withheld().caps()[limit.measure() < shape.width() ? limit.measure() : 0];
        return withheld().relativeCaps().size() < RelativeCap.MAX_COUNT
                && most < Fold.UNBOUNDED
                && most / (double) limit.proportion().factor() < ProportionalLimit.MAX_OFFSET;
    }

    private double relativeCap(WithholdingLimit limit) {
        ProportionalLimit wanted = limit.proportion();
        return withheld().relativeCaps().stream()
                .filter(cap -> cap.measure() == limit.measure())
                .map(RelativeCap::proportion)
                .filter(cap -> cap.per() == wanted.per() && cap.factor() <= wanted.factor())
                .mapToDouble(cap -> cap.of(0))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Returns an amount that most single records stay within. */
    private double oneRecord(int measure) {
        Fold fold = measure < shape.width() ? shape.folds().get(measure) : Fold.COUNT;
        return fold == Fold.SUM ? 2.0 * withheld().totals()[measure] / records() : 1;
    }

    private Withheld withheld() {
        return requireNonNull(requireNonNull(contribution.siteTotals()).withheld());
    }
}
