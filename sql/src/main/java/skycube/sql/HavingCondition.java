package skycube.sql;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Collectors;
import skycube.cube.Filter;
import skycube.cube.aggregate.TextMatcher;

/** HAVING. NOT has been pushed into the comparisons, so there is no need to tell false from null. */
sealed interface HavingCondition {
    ThreeValuedTruth holds(GroupEvaluationCursor group);

    String canonical();

    default boolean usesPercentile() {
        return switch (this) {
            case Junction junction -> junction.terms.stream().anyMatch(HavingCondition::usesPercentile);
            case Compare compare -> compare.left.usesPercentile() || compare.right.usesPercentile();
            case OnKey _ -> false;
        };
    }

    /** @param all AND rather than OR */
    record Junction(boolean all, List<HavingCondition> terms) implements HavingCondition {
        static final HavingCondition TRUE = new Junction(true, List.of());

        @Override
        public ThreeValuedTruth holds(GroupEvaluationCursor group) {
            ThreeValuedTruth truth = ThreeValuedTruth.of(all);
            for (int i = 0; i < terms.size() && truth != ThreeValuedTruth.of(!all); i++) {
                ThreeValuedTruth next = terms.get(i).holds(group);
                truth = all ? truth.and(next) : truth.or(next);
            }
            return truth;
        }

        @Override
        public String canonical() {
            return terms.stream()
                    .map(HavingCondition::canonical)
                    .sorted()
                    .collect(Collectors.joining(", ", all ? "AND(" : "OR(", ")"));
        }
    }

    record Compare(Comparison comparison, NumericTerm left, NumericTerm right) implements HavingCondition {
        @Override
        public ThreeValuedTruth holds(GroupEvaluationCursor group) {
            ThreeValuedTruth truth = comparison.holds(left.bound(group, 0), right.bound(group, 1));
            if (truth != ThreeValuedTruth.MAYBE || !left.isSettled(group) || !right.isSettled(group)) {
                return truth;
            }
            return ThreeValuedTruth.of(holdsExactly(group));
        }

        /** Only for a group in which both sides are settled. */
        boolean holdsExactly(GroupEvaluationCursor group) {
            return left.exact(group) instanceof Number a
                    && right.exact(group) instanceof Number b
                    && comparison.holds(order(a, b));
        }

        private static int order(Number a, Number b) {
            return a instanceof BigInteger whole
                    ? whole.compareTo((BigInteger) b)
                    : (int) Math.signum(a.doubleValue() - b.doubleValue());
        }

        @Override
        public String canonical() {
            return comparison + "(" + left.canonical() + ", " + right.canonical() + ")";
        }
    }

    /** A test of a text column of GROUP BY. It is compiled once, and not for each group. */
    record OnKey(Filter filter, TextMatcher matcher, boolean negated) implements HavingCondition {
        /** @param filter one test, under any number of negations */
        static OnKey of(Filter filter) {
            if (filter instanceof Filter.Not(var term)) {
                OnKey inner = of(term);
                return new OnKey(filter, inner.matcher, !inner.negated);
            }
            return new OnKey(filter, TextMatcher.of(filter), false);
        }

        @Override
        public ThreeValuedTruth holds(GroupEvaluationCursor group) {
            if (group.hasKey() && group.isNull(matcher.column())) {
                return ThreeValuedTruth.NO;
            }
            ThreeValuedTruth truth = group.passes(matcher);
            return negated ? truth.not() : truth;
        }

        @Override
        public String canonical() {
            return filter.canonical();
        }
    }
}
