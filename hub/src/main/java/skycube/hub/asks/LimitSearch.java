package skycube.hub.asks;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Fold;
import skycube.cube.HistogramBuckets;
import skycube.cube.ViewShape;
import skycube.hub.evidence.GroupExclusionCheck;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.wire.CountAboveBucket;
import skycube.wire.ProportionalLimit;

/**
 * Finds the {@link WithholdingLimit} that lets the sites withhold the most. It tests whether made-up groups would enter
 * the result, and never reads the SQL.
 */
final class LimitSearch {
    /** At this size, no floor on a count hides a threshold on a ratio. */
    private static final long LARGE_SIZE = 1L << 32;

    /** A site's factor lies this far along the way from the usual ratio to the threshold. journal/decisions/relative-caps.md compares others. */
    private static final double FACTOR_PLACE = 0.125;

    /** @param usual of all the window's records */
    private record RatioThreshold(int measure, int per, double threshold, double usual) {
        /** Returns the usual ratio as a part of the threshold. All records are never fewer than some, so that ratio begins at 1. */
        double nearness() {
            int least = measure == 0 ? 1 : 0;
            return threshold > least ? (usual - least) / (threshold - least) : 1;
        }
    }

    private final Plan plan;
    private final ViewShape shape;
    private final GroupExclusionCheck exclusion;
    private final long[] totals;
    /** By measure, the greatest total that keeps a group out whatever its other totals are; -1 if there is none. */
    private final long[] mostExcluded;

    /** @param totals of the window, by measure */
    LimitSearch(Plan plan, GroupExclusionCheck exclusion, long[] totals) {
        this.plan = plan;
        this.exclusion = exclusion;
        this.totals = totals;
        shape = plan.view().shape();
        mostExcluded = IntStream.range(0, shape.width())
                .mapToLong(measure -> shape.folds().get(measure) == Fold.MIN
                        ? -1
                        : greatest(measure == 0 ? 1 : 0, most -> exclusion.isOut(measure, most)))
                .toArray();
    }

    /** A ratio that is near its threshold in all the traffic rules out fewer groups than a floor does. */
    Optional<WithholdingLimit> best(BoundedGroups groups, int[] leaders) {
        Optional<WithholdingLimit> plain = plainLimit(groups, leaders);
        return Stream.concat(ratiosOfMeasures(), ratiosOfPercentiles())
                .min(Comparator.comparingDouble(RatioThreshold::nearness))
                .filter(ratio -> !plan.groupBy().isEmpty() && ratio.nearness() < (plain.isPresent() ? 0.6 : 0.95))
                .map(this::relativeLimit)
                .or(() -> plain);
    }

    /**
     * Of the measures that can rule a group out by themselves, takes the one that the fewest groups exceed. Caps right at the limit
     * would make every known group a candidate. So they are kept to the gap between the last row shown and the one
     * {@link DecidingGroups#DEPTH} times as far down, which leaves no more candidates than are watched.
     */
    private Optional<WithholdingLimit> plainLimit(BoundedGroups groups, int[] leaders) {
        boolean hasRunnerUp = leaders.length > 0
                && leaders.length == (long) DecidingGroups.DEPTH * plan.limit().orElse(0);
        return IntStream.range(0, shape.width())
                .filter(measure -> mostExcluded[measure] >= 0)
                .boxed()
                .min(Comparator.comparingLong(measure -> Arrays.stream(groups.low()[measure])
                        .filter(total -> total > mostExcluded[measure])
                        .count()))
                .map(measure -> {
                    long most = mostExcluded[measure];
                    long runnerUp = hasRunnerUp ? groups.low()[measure][leaders[leaders.length - 1]] : 0;
                    // A cap on a maximum is not added to what a group has, so it need not fit the gap.
                    long gap = shape.folds().get(measure).isAdditive() ? most - runnerUp : most;
                    long total = Math.clamp(gap, most / 16, most / 2);
                    return WithholdingLimit.plain(measure, total, most, (long) (DecidingGroups.PROMISED_WIDTH * most));
                });
    }

    /** A group at the threshold is ahead of the factor by a part of its measure, and the query's floors say how much that is at least. */
    private WithholdingLimit relativeLimit(RatioThreshold ratio) {
        // The part is rounded down to a few bits, so that the orders do not change with each report.
        float exactLead = (float) ((1 - FACTOR_PLACE) * (1 - ratio.usual / ratio.threshold));
        float lead = Float.intBitsToFloat(Float.floatToIntBits(exactLead) & -1 << 20);
        long floor = ratio.measure < shape.width() ? mostExcluded[ratio.measure] + 1 : 0;
        double leastMeasure = Math.max(ratio.threshold * (mostExcluded[ratio.per] + 1), floor);
        long most = (long) (lead * leastMeasure);
        return WithholdingLimit.relative(
                ratio.measure,
                most,
                new ProportionalLimit(ratio.per, (float) (ratio.threshold * (1 - lead)), 0),
                ratio.threshold);
    }

    private Stream<RatioThreshold> ratiosOfMeasures() {
        return IntStream.range(0, shape.width())
                .filter(per -> shape.folds().get(per) == Fold.COUNT && totals[per] > 0)
                .boxed()
                .flatMap(per -> IntStream.range(0, shape.width())
                        .filter(measure ->
                                measure != per && shape.folds().get(measure).isAdditive())
                        .mapToObj(measure -> new RatioThreshold(
                                measure, per, thresholdOf(measure, per), (double) totals[measure] / totals[per])));
    }

    /** The hub does not know how many of the withheld values are high, and takes them to be a quarter of what would pass. */
    private Stream<RatioThreshold> ratiosOfPercentiles() {
        return IntStream.range(0, plan.percentiles().size()).boxed().flatMap(index -> {
            Plan.Percentile percentile = plan.percentiles().get(index);
            long bucket = greatest(
                    0,
                    top -> top < HistogramBuckets.COUNT
                            && exclusion.isOut(shape.width() + index, HistogramBuckets.high((int) top)));
            if (bucket < 0) {
                return Stream.empty();
            }
            int measure = new CountAboveBucket(percentile.distribution(), (int) bucket).measure(shape);
            double threshold = thresholdOf(measure, percentile.counter());
            return Stream.of(new RatioThreshold(measure, percentile.counter(), threshold, threshold / 4));
        });
    }

    /** Returns the greatest ratio of the two that keeps a large group out, or 0 if what keeps it out does not grow with its size. */
    private double thresholdOf(int measure, int per) {
        long most = greatest(1, amount -> exclusion.isOut(per, LARGE_SIZE, LARGE_SIZE, measure, amount));
        boolean grows = most > 0
                && most < Fold.UNBOUNDED / 4
                && exclusion.isOut(per, 4 * LARGE_SIZE, 4 * LARGE_SIZE, measure, 3 * most);
        return grows ? (double) most / LARGE_SIZE : 0;
    }

    /** Returns the greatest number from that one on that passes the test, to within a 4,096th; -1 if none does. */
    private static long greatest(long least, LongPredicate test) {
        if (!test.test(least)) {
            return -1;
        }
        long passes = least;
        for (long fails = 1L << 62; fails - passes > Math.max(1, passes >> 12); ) {
            long middle = Math.clamp((long) Math.sqrt((passes + 1.0) * fails), passes + 1, fails - 1);
            if (test.test(middle)) {
                passes = middle;
            } else {
                fails = middle;
            }
        }
        return passes;
    }
}
