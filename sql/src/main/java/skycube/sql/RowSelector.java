package skycube.sql;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import skycube.sql.UncertainGroupOrder.Case;

/**
 * Which groups HAVING and LIMIT surely let in, and which they may. A group is out once LIMIT others surely precede it,
 * and in once fewer than LIMIT others might. Not safe for several threads.
 */
final class RowSelector {
    private static final int NOBODY = -1;

    private final CompiledPlan plan;
    private final int limit;
    private final BitSet doubtful = new BitSet();
    private final int[] candidates;
    private final UncertainGroupOrder ordering;
    /** Of the rows that surely pass HAVING, the one whose worst place is the LIMIT-th. */
    private final int gatekeeper;

    private final int[] contenders;
    private final @Nullable GroupEvaluationCursor unseen;

    RowSelector(CompiledPlan plan, BoundedGroups groups) {
        this.plan = plan;
        this.limit = plan.limit().orElse(Integer.MAX_VALUE);
        this.candidates = passingHaving(groups);
        this.ordering = new UncertainGroupOrder(plan, groups, candidates);
        this.gatekeeper =
                nth(limit, doubtful.isEmpty() ? candidates : RowPicker.where(candidates, this::isSure), Case.WORST);
        this.contenders = limit == 0
                ? new int[0]
                : gatekeeper == NOBODY
                        ? candidates
                        : RowPicker.where(
                                candidates, row -> ordering.compare(Case.BEST, row, Case.WORST, gatekeeper) <= 0);
        this.unseen = groups.unseen() instanceof BoundedGroups.Bounds bounds && !excludes(bounds)
                ? GroupEvaluationCursor.unseen(plan, bounds)
                : null;
        if (plan.limit().isPresent()) {
            doubtThoseAtRisk();
        }
    }

    UncertainGroupOrder ordering() {
        return ordering;
    }

    /** The rows that HAVING may let pass. */
    int[] candidates() {
        return candidates;
    }

    /** The rows that may belong to the truth. */
    int[] contenders() {
        return contenders;
    }

    /** The groups that are no rows, if one of them may belong to the truth. */
    @Nullable
    GroupEvaluationCursor unseen() {
        return unseen;
    }

    /** The contenders that are not {@link #isSure sure}, among other rows. */
    BitSet doubtful() {
        return doubtful;
    }

    /** Whether a contender surely belongs to the truth. */
    boolean isSure(int row) {
        return !doubtful.get(row);
    }

    boolean excludes(BoundedGroups.Bounds bounds) {
        GroupEvaluationCursor group = GroupEvaluationCursor.unseen(plan, bounds);
        return limit == 0
                || group.high(0) == 0
                || plan.having().holds(group) == ThreeValuedTruth.NO
                || (gatekeeper != NOBODY && ordering.precedes(gatekeeper, group));
    }

    private int[] passingHaving(BoundedGroups groups) {
        var cursor = new GroupEvaluationCursor(plan, groups);
        int[] rows = new int[groups.keys().size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            boolean exists = cursor.at(row).low(0) > 0 || plan.groupBy().isEmpty();
            ThreeValuedTruth truth = exists ? plan.having().holds(cursor) : ThreeValuedTruth.NO;
            if (truth != ThreeValuedTruth.NO) {
                rows[count++] = row;
            }
            if (truth == ThreeValuedTruth.MAYBE) {
                doubtful.set(row);
            }
        }
        return count == rows.length ? rows : Arrays.copyOf(rows, count);
    }

    /** There may be any number of unseen groups, so one that can pass a row can push it out. */
    private void doubtThoseAtRisk() {
        int firstOutside = nth(limit + 1, contenders, Case.BEST);
        for (int row : contenders) {
            if ((firstOutside != NOBODY && ordering.compare(Case.BEST, firstOutside, Case.WORST, row) <= 0)
                    || (unseen != null && !ordering.precedes(row, unseen))) {
                doubtful.set(row);
            }
        }
    }

    private int nth(int place, int[] rows, Case which) {
        return place == 0 || rows.length < place ? NOBODY : RowPicker.first(place, rows, ordering.by(which))[place - 1];
    }
}
