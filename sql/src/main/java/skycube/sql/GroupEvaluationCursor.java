package skycube.sql;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.LargeSumConverter;
import skycube.cube.NumberedKeySet;
import skycube.cube.View;

/** Points at one group at a time, and holds the scratch space for computing on it. Each thread needs its own. */
final class GroupEvaluationCursor implements PartialRecord {
    private final CompiledPlan plan;
    private final BoundedGroups groups;
    private final long[][] low;
    private final long[][] high;
    private final boolean hasKey;
    private final List<Interval> registers = new ArrayList<>();
    private byte[] key = new byte[0];
    private int row;
    private int firstRegister;

    GroupEvaluationCursor(CompiledPlan plan, BoundedGroups groups) {
        this(plan, groups, true);
    }

    private GroupEvaluationCursor(CompiledPlan plan, BoundedGroups groups, boolean hasKey) {
        this.plan = plan;
        this.groups = groups;
        this.low = groups.low();
        this.high = groups.high();
        this.hasKey = hasKey;
    }

    /** At a group that has records and lies within those bounds, but whose key is not known. */
    static GroupEvaluationCursor unseen(CompiledPlan plan, BoundedGroups.Bounds bounds) {
        BoundedGroups one = oneRow(bounds.low(), bounds.high());
        one.low()[0][0] = Math.max(1, bounds.low()[0]);
        return new GroupEvaluationCursor(plan, one, false);
    }

    static BoundedGroups oneRow(long[] low, long[] high) {
        var keys = new NumberedKeySet();
        keys.add(new byte[0]);
        return new BoundedGroups(keys, columns(low), columns(high), null);
    }

    private static long[][] columns(long[] row) {
        return LongStream.of(row).mapToObj(total -> new long[] {total}).toArray(long[][]::new);
    }

    GroupEvaluationCursor at(int row) {
        this.row = row;
        return this;
    }

    long low(int slot) {
        return low[slot][row];
    }

    long high(int slot) {
        return high[slot][row];
    }

    BigInteger lowSum(int slot) {
        return groups.largeSum(slot, row) instanceof LargeSumBounds.Ends ends
                ? ends.low()
                : BigInteger.valueOf(low(slot));
    }

    /** {@link LargeSumConverter#NO_LIMIT} or more if there is none. */
    BigInteger highSum(int slot) {
        return groups.largeSum(slot, row) instanceof LargeSumBounds.Ends ends
                ? ends.high()
                : LargeSumConverter.of(high(slot));
    }

    double least(int slot) {
        return groups.least(slot, row);
    }

    double most(int slot) {
        return groups.most(slot, row);
    }

    /** {@link Fold#UNBOUNDED} is exact as the minimum of no records, but a large sum goes by its ends in full. */
    boolean isExact(int slot) {
        return low(slot) == high(slot)
                && (low(slot) != Fold.UNBOUNDED
                        || isMinimum(slot)
                        || lowSum(slot).equals(highSum(slot)));
    }

    boolean isExact() {
        int measures = plan.view().measures().size();
        for (int slot = 0; slot < low.length; slot++) {
            if (!isExact(slot)
                    && (slot < measures
                            || plan.percentiles().get(slot - measures).values().most(this) > 0)) {
                return false;
            }
        }
        return true;
    }

    Interval register(int depth) {
        while (registers.size() <= firstRegister + depth) {
            registers.add(new Interval());
        }
        return registers.get(firstRegister + depth);
    }

    /** Tests a condition, and leaves the registers before that depth as they are. */
    ThreeValuedTruth test(HavingCondition condition, int depth) {
        firstRegister += depth;
        ThreeValuedTruth truth = condition.holds(this);
        firstRegister -= depth;
        return truth;
    }

    boolean hasKey() {
        return hasKey;
    }

    boolean isNull(Column column) {
        return column.canBeNull() && value(column) == null;
    }

    @Nullable
    Object value(Column column) {
        int at = find(column);
        return GroupKeyBuilder.valueAt(column.type(), key, at);
    }

    long integer(Column column) {
        int at = find(column);
        return GroupKeyBuilder.integerAt(key, at);
    }

    @Override
    public @Nullable String text(Column column) {
        if (!hasKey) {
            return null;
        }
        int at = find(column);
        return GroupKeyBuilder.textAt(key, at);
    }

    /** Bytes that sort as the column does, with null last. */
    byte[] encoded(Column column, boolean descending) {
        int from = find(column);
        GroupKeyBuilder part = new GroupKeyBuilder().encoded(key, from, GroupKeyBuilder.skip(column.type(), key, from));
        return (descending ? part.reverse(column.type(), 0) : part).toArray();
    }

    /** Orders this group and another by one column of their keys. */
    int compare(Column column, GroupEvaluationCursor other, boolean descending) {
        int from = find(column);
        int otherFrom = other.find(column);
        boolean hasNull = column.canBeNull()
                && (GroupKeyBuilder.isNull(column.type(), key, from)
                        || GroupKeyBuilder.isNull(column.type(), other.key, otherFrom));
        return (descending && !hasNull ? -1 : 1)
                * Arrays.compareUnsigned(
                        key,
                        from,
                        GroupKeyBuilder.skip(column.type(), key, from),
                        other.key,
                        otherFrom,
                        GroupKeyBuilder.skip(column.type(), other.key, otherFrom));
    }

    /** Reads the key, and says where in it that column begins. */
    private int find(Column column) {
        int length = groups.keys().length(row);
        if (key.length < length) {
            key = new byte[2 * length];
        }
        groups.keys().copy(row, key, 0);
        int at = 0;
        for (int before = 0; !plan.groupBy().get(before).equals(column); before++) {
            at = GroupKeyBuilder.skip(plan.groupBy().get(before).type(), key, at);
        }
        return at;
    }

    private boolean isMinimum(int slot) {
        List<View.Measure> measures = plan.view().measures();
        return slot < measures.size() && measures.get(slot).fold() == Fold.MIN;
    }
}
