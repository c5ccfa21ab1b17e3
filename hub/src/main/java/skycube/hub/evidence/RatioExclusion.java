package skycube.hub.evidence;

import java.util.HashMap;
import java.util.Map;
import skycube.hub.ledger.MeasureRatio;

/**
 * Decides whether a {@link RatioBound} keeps a group out of a result. A result judges only intervals, so this cuts the group's
 * possible sizes into ranges, each with its own limit on the measure, until the result excludes every one.
 */
final class RatioExclusion {
    /** A bound that runs so close to the threshold that it needs finer ranges than these is given up. */
    private static final double FINEST_RANGE = 1.001;

    /** The excesses up to one are known to be out, and those from the other on are known not to be. */
    private static final class Verdicts {
        double outUpTo = Double.NEGATIVE_INFINITY;
        double inFrom = Double.POSITIVE_INFINITY;
    }

    private final MeasureRatio ratio;
    private final GroupExclusionCheck exclusion;
    private final long mostSize;
    private final Map<Long, Verdicts> byLeastSize = new HashMap<>();

    RatioExclusion(MeasureRatio ratio, GroupExclusionCheck exclusion, long mostSize) {
        this.ratio = ratio;
        this.exclusion = exclusion;
        this.mostSize = mostSize;
    }

    /** The size is rounded down to four bits, so that thousands of groups share a few verdicts. */
    boolean isOut(double excess, long leastSize) {
        long unit = Math.max(1, Long.highestOneBit(leastSize) >> 3);
        return isOutFrom(0, excess) || isOutFrom(leastSize / unit * unit, excess);
    }

    private boolean isOutFrom(long leastSize, double excess) {
        Verdicts known = byLeastSize.computeIfAbsent(leastSize, _ -> new Verdicts());
        if (excess > known.outUpTo && excess < known.inFrom) {
            if (isOutBetween(leastSize, Math.max(leastSize, mostSize), excess)) {
                known.outUpTo = excess;
            } else {
                known.inFrom = excess;
            }
        }
        return excess <= known.outUpTo;
    }

    private boolean isOutBetween(long least, long most, double excess) {
        long limit = Math.max(0, (long) (excess + ratio.factor() * (double) most));
        if (exclusion.isOut(ratio.per(), least, most, ratio.measure(), limit)) {
            return true;
        }
        if (most <= FINEST_RANGE * least) {
            return false;
        }
        long middle = Math.clamp((long) Math.sqrt((least + 1.0) * most), least, most - 1);
        return isOutBetween(least, middle, excess) && isOutBetween(middle + 1, most, excess);
    }
}
