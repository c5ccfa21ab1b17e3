package skycube.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;

/** One of two numbers, by a condition. While that is in doubt, its bounds hold both. */
record Choice(Condition condition, Term whenTrue, Term otherwise) implements Term {
    /** SQL's null. */
    record Null() implements Term {
        @Override
        public Interval bound(Cursor group, int depth) {
            return group.register(depth).setNull();
        }

        @Override
        public @Nullable Number exact(Cursor group) {
            return null;
        }

        @Override
        public String canonical() {
            return "NULL";
        }
    }

    @Override
    public Interval bound(Cursor group, int depth) {
        Verdict verdict = group.test(condition, depth);
        if (verdict != Verdict.MAYBE) {
            return (verdict == Verdict.YES ? whenTrue : otherwise).bound(group, depth);
        }
        Interval first = whenTrue.bound(group, depth);
        Interval second = otherwise.bound(group, depth + 1);
        return first.setEither(second, first.nullable || second.nullable);
    }

    @Override
    public @Nullable Number exact(Cursor group) {
        return (holdsExactly(condition, group) ? whenTrue : otherwise).exact(group);
    }

    @Override
    public boolean isSettled(Cursor group) {
        return isSettled(condition, group) && whenTrue.isSettled(group) && otherwise.isSettled(group);
    }

    @Override
    public boolean needsOnly(List<Column> keys) {
        return needsOnly(condition, keys) && whenTrue.needsOnly(keys) && otherwise.needsOnly(keys);
    }

    @Override
    public String canonical() {
        return "IF(" + condition.canonical() + ", " + whenTrue.canonical() + ", " + otherwise.canonical() + ")";
    }

    private static boolean isSettled(Condition condition, Cursor group) {
        return switch (condition) {
            case Condition.Junction(var _, var terms) -> terms.stream().allMatch(term -> isSettled(term, group));
            case Condition.Compare(var _, var left, var right) -> left.isSettled(group) && right.isSettled(group);
            case Condition.OnKey _ -> group.hasKey();
        };
    }

    /** For a settled condition. It uses no register, since callers of {@link #exact} may still need theirs. */
    private static boolean holdsExactly(Condition condition, Cursor group) {
        return switch (condition) {
            case Condition.Junction(boolean all, var terms) ->
                terms.stream().anyMatch(term -> holdsExactly(term, group) != all) != all;
            case Condition.Compare compare -> compare.holdsExactly(group);
            case Condition.OnKey test -> test.holds(group) == Verdict.YES;
        };
    }

    private static boolean needsOnly(Condition condition, List<Column> keys) {
        return switch (condition) {
            case Condition.Junction(var _, var terms) -> terms.stream().allMatch(term -> needsOnly(term, keys));
            case Condition.Compare(var _, var left, var right) -> left.needsOnly(keys) && right.needsOnly(keys);
            case Condition.OnKey test -> keys.stream().anyMatch(test.filter()::tests);
        };
    }
}
