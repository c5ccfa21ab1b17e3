package skycube.hub.asks;

import skycube.sql.Plan;
import skycube.wire.Proportion;
import skycube.wire.SendThreshold;

/**
 * Says how much of one measure a panel's sites may together withhold of a group, so that none without a name can be in the answer.
 *
 * @param total what the sites should share among them. It leaves room to rule out most named groups too.
 * @param most what they could share at the very most
 * @param narrow if they share no more than this, any group that enters the answer is narrow without a reply
 * @param proportion what each may withhold on top of its share
 */
public record Limit(int measure, long total, long most, long narrow, Proportion proportion) {
    boolean isRelative() {
        return !proportion.equals(Proportion.NONE);
    }

    /** The measure by which a group or a site is large. */
    int sizeMeasure() {
        return isRelative() ? proportion.per() : measure;
    }

    /** Whether the sites' amounts add up. Each site may have all of a limit on a maximum. */
    boolean isShared(Plan plan) {
        return isRelative() || plan.view().measures().get(measure).fold().isAdditive();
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
        return new SendThreshold(measure, floor, 0, new Proportion(measure, (float) growth, 0));
    }

    /** A flood's keys have one record each, so a site is allowed one whenever all sites can be. */
    private double atLeastOne(double usual, double part) {
        return part * (most + 0.5) >= 1 ? Math.max(1, usual) : usual;
    }
}
