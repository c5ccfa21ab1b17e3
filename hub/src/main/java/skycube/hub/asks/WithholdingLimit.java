package skycube.hub.asks;

import java.util.List;
import skycube.hub.ledger.SiteContribution;
import skycube.sql.Plan;
import skycube.wire.ProportionalLimit;
import skycube.wire.SendThreshold;

/**
 * Says how much of one measure a panel's sites may together withhold of a group, so that none without a name can be in the answer.
 *
 * @param total what the sites should share among them. It leaves room to rule out most named groups too.
 * @param most what they could share at the very most
 * @param narrow if they share no more than this, any group that enters the answer is narrow without a reply
 * @param proportion what each may withhold on top of its share
 * @param threshold the ratio from which a group can be in the answer, if there is a proportion
 */
public record WithholdingLimit(
        int measure, long total, long most, long narrow, ProportionalLimit proportion, double threshold) {
    /** A site's ratio counts for little until it has many more records than this. */
    private static final double FEW_RECORDS = 1_000;

    /** How far a site's factor should lie above its usual ratio. */
    private static final double MARGIN = 1.25;

    static WithholdingLimit plain(int measure, long total, long most, long narrow) {
        return new WithholdingLimit(measure, total, most, narrow, ProportionalLimit.NONE, 0);
    }

    static WithholdingLimit relative(int measure, long most, ProportionalLimit proportion, double threshold) {
        return new WithholdingLimit(measure, most / 2, most, most / 2, proportion, threshold);
    }

    boolean isRelative() {
        return !proportion.equals(ProportionalLimit.NONE);
    }

    /** The measure by which a group or a site is large. */
    int sizeMeasure() {
        return isRelative() ? proportion.per() : measure;
    }

    /** Whether the sites' amounts add up. Each site may have all of a limit on a maximum. */
    boolean isShared(Plan plan) {
        return isRelative() || plan.view().measures().get(measure).fold().isAdditive();
    }

    /**
     * Returns the limit for those sites. One whose usual ratio is above the factor would send nearly all its groups, so the factor rises
     * to that ratio, but no more than half of the way to the threshold.
     */
    WithholdingLimit fittedTo(List<SiteContribution> panel, Plan plan) {
        if (!isRelative() || measure >= plan.view().measures().size()) {
            return this;
        }
        double greatest = panel.stream()
                .mapToDouble(site -> OpenWindowSteering.totalOf(site, measure)
                        / (OpenWindowSteering.totalOf(site, proportion.per()) + FEW_RECORDS))
                .max()
                .orElse(0);
        double room = threshold - proportion.factor();
        // It goes in steps, so that the orders do not change with each report.
        double way = Math.clamp(Math.floor(8 * (MARGIN * greatest - proportion.factor()) / room) / 8, 0, 0.5);
        var steeper = new ProportionalLimit(proportion.per(), (float) (proportion.factor() + way * room), 0);
        return way > 0 ? relative(measure, (long) ((1 - way) * (double) most), steeper, threshold) : this;
    }

    /** Returns what a site may withhold that has that part of the total. */
    double amountFor(double part) {
        return atLeastOne(part * total, part);
    }

    SendThreshold thresholdAt(double amount) {
        return isRelative()
                ? new SendThreshold(measure, 0, 0, proportion.startingAt(amount))
                : new SendThreshold(measure, (long) amount, 0);
    }

    /**
     * Returns a threshold under which a group crosses only when it has nearly doubled. A group with up to {@link #most} delivered
     * then withholds no more than that again, so one that passes by a factor of two is still known to pass.
     */
    SendThreshold growthThresholdFor(int sites) {
        long floor = (long) atLeastOne(most / 8.0 / sites, 0.5 / sites);
        double growth = 1 - (double) sites * floor / Math.max(1, most);
        return new SendThreshold(measure, floor, 0, new ProportionalLimit(measure, (float) growth, 0));
    }

    /** A flood's keys have one record each, so a site is allowed one whenever all sites can be. A part of one would spare
     * few reports, and leave more groups in doubt. */
    private double atLeastOne(double usual, double part) {
        return part * (most + 0.5) >= 1 ? Math.max(1, usual) : 0;
    }
}
