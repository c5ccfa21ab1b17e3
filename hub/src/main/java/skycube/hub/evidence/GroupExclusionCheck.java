package skycube.hub.evidence;

import java.util.Arrays;
import java.util.List;
import skycube.cube.Fold;
import skycube.cube.HistogramBuckets;
import skycube.cube.ViewShape;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.CountAboveBucket;

/**
 * Asks a result whether it surely keeps out a group of which only one or two totals are known. The plan's own arithmetic
 * answers, so it does not matter how a query spells its condition, and a group on a threshold comes out as it does in the answer.
 */
public final class GroupExclusionCheck {
    private final Plan plan;
    private final ViewShape shape;
    private final Result result;
    private final BoundedGroups.Bounds anyGroup;
    private final long mostNulls;

    /** @param totals of the window, by measure. No group has more nulls than the window, which mostly has none. */
    public GroupExclusionCheck(Plan plan, Result result, long[] totals) {
        this.plan = plan;
        this.result = result;
        shape = plan.view().shape();
        anyGroup = BoundsMerger.within(
                plan, shape.folds().stream().mapToLong(Fold::noLimit).toArray());
        int firstNulls = ViewShape.widthBeforeNulls(shape.folds());
        System.arraycopy(totals, firstNulls, anyGroup.high(), firstNulls, shape.width() - firstNulls);
        mostNulls = Arrays.stream(totals, firstNulls, shape.width()).max().orElse(0);
    }

    /** Whether a group is out if that slot of {@link BoundedGroups} is at most so much. */
    public boolean isOut(int slot, long most) {
        BoundedGroups.Bounds group = anyGroup();
        group.high()[slot] = most;
        return result.excludes(group);
    }

    /**
     * Whether a group is out if its size by one measure is in that range, and it has at most so much of another.
     *
     * @param measure may be a {@link CountAboveBucket}
     */
    public boolean isOut(int per, long leastSize, long mostSize, int measure, long most) {
        BoundedGroups.Bounds group = anyGroup();
        group.low()[per] = leastSize;
        group.high()[per] = mostSize;
        CountAboveBucket.of(measure, shape)
                .ifPresentOrElse(values -> limitPercentiles(group, values, most), () -> group.high()[measure] = most);
        return result.excludes(group);
    }

    /** Whether HAVING lets in every group that has at least so much of that measure. */
    public boolean isIn(int measure, long least) {
        BoundedGroups.Bounds group = anyGroup();
        group.low()[measure] = least;
        return result.admits(group);
    }

    /** The number of values beyond a percentile's rank never falls as a group grows, so its least size decides. */
    private void limitPercentiles(BoundedGroups.Bounds group, CountAboveBucket values, long most) {
        List<Plan.Percentile> percentiles = plan.percentiles();
        for (int i = 0; i < percentiles.size(); i++) {
            Plan.Percentile percentile = percentiles.get(i);
            long count = Math.max(1, group.low()[percentile.counter()] - mostNulls);
            if (percentile.distribution() == values.distribution() && most <= count - percentile.rank(count)) {
                group.high()[shape.width() + i] = HistogramBuckets.high(values.bucket());
            }
        }
    }

    private BoundedGroups.Bounds anyGroup() {
        return new BoundedGroups.Bounds(anyGroup.low().clone(), anyGroup.high().clone());
    }
}
