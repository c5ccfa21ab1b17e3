package skycube.sql;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;

/** An aggregate that one slot of {@link BoundedGroups} holds. Over no records, all but a count are null. */
sealed interface AggregateTerm extends NumericTerm {
    int slot();

    @Override
    default String canonical() {
        return "#" + slot();
    }

    @Override
    default boolean isSettled(GroupEvaluationCursor group) {
        return group.isExact(slot());
    }

    @Override
    default @Nullable Number exact(GroupEvaluationCursor group) {
        return BigInteger.valueOf(group.low(slot()));
    }

    record Count(int slot) implements AggregateTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            long low = group.low(slot);
            return group.register(depth).setTotals(low, high(group), low, false);
        }

        long high(GroupEvaluationCursor group) {
            return Math.max(group.low(slot), Math.min(group.high(slot), group.high(0)));
        }
    }

    /** How many records have a value. Its slot is that of all of them. */
    record ValueCount(NonNullCount values) implements AggregateTerm {
        @Override
        public int slot() {
            return values.records();
        }

        @Override
        public String canonical() {
            return "#" + values.records() + " - #" + values.nulls();
        }

        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            long low = values.fewest(group);
            return group.register(depth).setTotals(low, values.most(group), low, false);
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return values.isExact(group);
        }

        @Override
        public Number exact(GroupEvaluationCursor group) {
            return BigInteger.valueOf(values.fewest(group));
        }
    }

    record Sum(int slot, NonNullCount values) implements AggregateTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            double low = group.least(slot);
            return values.most(group) == 0
                    ? group.register(depth).setNull()
                    : group.register(depth)
                            .set(low, group.most(slot), low, mayBeEmpty(group))
                            .outward();
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return values.most(group) == 0 || (group.isExact(slot) && !mayBeEmpty(group));
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return values.most(group) == 0 ? null : group.lowSum(slot);
        }

        private boolean mayBeEmpty(GroupEvaluationCursor group) {
            return values.fewest(group) == 0 && group.low(slot) == 0;
        }
    }

    /** A minimum or maximum. It needs no counter, since no value equals its fold's identity. */
    record Extreme(int slot, Fold fold, boolean skipsRecords, boolean isTime) implements AggregateTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            if (isEmpty(group)) {
                return group.register(depth).setNull();
            }
            long seen = fold == Fold.MIN ? group.high(slot) : group.low(slot);
            boolean sawNone = seen == fold.identity();
            boolean nullable = sawNone && (skipsRecords || group.low(0) == 0);
            return group.register(depth)
                    .setTotals(Math.max(0, group.low(slot)), group.high(slot), sawNone ? Double.NaN : seen, nullable);
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return isEmpty(group) ? null : AggregateTerm.super.exact(group);
        }

        private boolean isEmpty(GroupEvaluationCursor group) {
            return (fold == Fold.MIN ? group.low(slot) : group.high(slot)) == fold.identity();
        }
    }

    /** @param number its slot if nulls were not counted, which is what a fingerprint has */
    record Percentile(int slot, int number, NonNullCount values, double fraction) implements AggregateTerm {
        @Override
        public String canonical() {
            return "#" + number;
        }

        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            if (values.most(group) == 0) {
                return group.register(depth).setNull();
            }
            long low = group.low(slot);
            long high = group.high(slot);
            long middle = high == Fold.UNBOUNDED ? low : low + (high - low) / 2;
            return group.register(depth).setTotals(low, high, middle, values.fewest(group) == 0);
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return values.most(group) == 0 || (values.fewest(group) > 0 && group.isExact(slot));
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return values.most(group) == 0 ? null : AggregateTerm.super.exact(group);
        }
    }
}
