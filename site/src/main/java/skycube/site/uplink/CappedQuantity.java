package skycube.site.uplink;

import skycube.cube.Fold;
import skycube.wire.ProportionalLimit;
import skycube.wire.SendThreshold;

/**
 * What a cap limits in each group: a measure, or the offset that a {@link ProportionalLimit} on that measure needs to allow the
 * group. A greater value is always further from what no records have, so a minimum is negated.
 *
 * @param per see {@link ProportionalLimit#per}. The group has sent nothing, so a limit on its growth goes by a size of 0.
 * @param factor 0 for the measure itself
 */
record CappedQuantity(int measure, Fold fold, int per, float factor) {
    static CappedQuantity plain(int measure, Fold fold) {
        return new CappedQuantity(measure, fold, measure, 0);
    }

    static CappedQuantity offsetOf(SendThreshold relative) {
        ProportionalLimit proportion = relative.proportion();
        return new CappedQuantity(relative.measure(), Fold.SUM, proportion.per(), proportion.factor());
    }

    /** The value of no records. */
    long least() {
        return valueOf(fold.identity(), 0);
    }

    long valueOf(GroupSums group) {
        return valueOf(group.of(measure), per == measure ? 0 : group.of(per));
    }

    /** The greatest value that any part of those records can have. */
    long mostWithin(GroupSums group) {
        return valueOf(group.of(measure), 0);
    }

    /** Turns a value of a plain quantity back into its measure's total. */
    long totalOf(long value) {
        return fold == Fold.MIN ? -value : value;
    }

    private long valueOf(long amount, long size) {
        if (factor == 0) {
            return totalOf(amount);
        }
        return amount == Fold.UNBOUNDED ? amount : (long) Math.ceil(amount / (double) factor - size);
    }
}
