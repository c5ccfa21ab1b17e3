package skycube.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;

/** One of two numbers, by a condition. While that is in doubt, its bounds hold both. */
record ConditionalTerm(HavingCondition condition, NumericTerm whenTrue, NumericTerm otherwise) implements NumericTerm {
    /** SQL's null. */
    record Null() implements NumericTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            return group.register(depth).setNull();
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return null;
        }

        @Override
        public String canonical() {
            return "NULL";
        }
    }

    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        ThreeValuedTruth truth = group.test(condition, depth);
        if (truth != ThreeValuedTruth.MAYBE) {
            return (truth == ThreeValuedTruth.YES ? whenTrue : otherwise).bound(group, depth);
        }
        Interval first = whenTrue.bound(group, depth);
        Interval second = otherwise.bound(group, depth + 1);
        return first.setEither(second, first.nullable || second.nullable);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        return (holdsExactly(condition, group) ? whenTrue : otherwise).exact(group);
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return isSettled(condition, group) && whenTrue.isSettled(group) && otherwise.isSettled(group);
    }

    @Override
    public boolean usesPercentile() {
        return condition.usesPercentile() || whenTrue.usesPercentile() || otherwise.usesPercentile();
    }

    @Override
    public boolean needsOnly(List<Column> keys) {
        return needsOnly(condition, keys) && whenTrue.needsOnly(keys) && otherwise.needsOnly(keys);
    }

    @Override
    public String canonical() {
        return "IF(" + condition.canonical() + ", " + whenTrue.canonical() + ", " + otherwise.canonical() + ")";
    }

    private static boolean isSettled(HavingCondition condition, GroupEvaluationCursor group) {
        return switch (condition) {
            case HavingCondition.Junction(var _, var terms) -> terms.stream().allMatch(term -> isSettled(term, group));
            case HavingCondition.Compare(var _, var left, var right) -> left.isSettled(group) && right.isSettled(group);
            case HavingCondition.OnKey _ -> group.hasKey();
        };
    }

    /** For a settled condition. It uses no register, since callers of {@link #exact} may still need theirs. */
    private static boolean holdsExactly(HavingCondition condition, GroupEvaluationCursor group) {
        return switch (condition) {
            case HavingCondition.Junction(boolean all, var terms) ->
                terms.stream().anyMatch(term -> holdsExactly(term, group) != all) != all;
            case HavingCondition.Compare compare -> compare.holdsExactly(group);
            case HavingCondition.OnKey test -> test.holds(group) == ThreeValuedTruth.YES;
        };
    }

    private static boolean needsOnly(HavingCondition condition, List<Column> keys) {
        return switch (condition) {
            case HavingCondition.Junction(var _, var terms) -> terms.stream().allMatch(term -> needsOnly(term, keys));
            case HavingCondition.Compare(var _, var left, var right) -> left.needsOnly(keys) && right.needsOnly(keys);
            case HavingCondition.OnKey test -> keys.stream().anyMatch(test.filter()::tests);
        };
    }
}
