package skycube.sql;

import skycube.cube.Fold;

/** Translates a plan's terms and conditions into their {@link Growth}. */
final class PlanGrowth {
    private PlanGrowth() {}

    static boolean hasUpperLimit(CompiledPlan plan) {
        return of(plan.having()).mayEnd()
                || (plan.limit().isPresent()
                        && plan.orderBy().stream()
                                .filter(sort -> isOfRecords(sort) || isByNumericKey(sort))
                                .limit(1)
                                .anyMatch(sort -> isByNumericKey(sort) || putsLeastFirst(sort)));
    }

    /** Many rows can share a key, so the first sort that is by no key decides among them. */
    private static boolean isOfRecords(UncertainGroupOrder.Sort sort) {
        return sort.value() instanceof TypedNumber number && !(number.term() instanceof NumericTerm.KeyValue);
    }

    /** Its first row is the records' maximum or minimum, which a further record can displace. */
    private static boolean isByNumericKey(UncertainGroupOrder.Sort sort) {
        return (sort.value() instanceof Expression.KeyColumn(var column) && column.isNumber())
                || (sort.value() instanceof TypedNumber number
                        && number.term() instanceof NumericTerm.KeyValue(var key)
                        && key.isNumber());
    }

    private static boolean putsLeastFirst(UncertainGroupOrder.Sort sort) {
        return sort.value() instanceof TypedNumber number && of(number.term()).putsLeastFirst(sort.descending());
    }

    private static Growth.Condition of(HavingCondition condition) {
        return switch (condition) {
            case HavingCondition.Junction junction ->
                junction.terms().stream().map(PlanGrowth::of).reduce(Growth.Condition.STEADY, Growth.Condition::joined);
            case HavingCondition.Compare(Comparison comparison, NumericTerm left, NumericTerm right) ->
                of(left).compared(comparison, of(right));
            case HavingCondition.OnKey _ -> Growth.Condition.STEADY;
        };
    }

    private static Growth of(NumericTerm term) {
        return switch (term) {
            case AggregateTerm.Count _, AggregateTerm.ValueCount _, AggregateTerm.Sum _ -> Growth.TOTAL;
            case AggregateTerm.Extreme extreme ->
                extreme.fold() == Fold.MIN
                        ? Growth.STEADY.minimum()
                        : extreme.isTime() ? Growth.LATEST_TIME : Growth.STEADY.maximum();
            case AggregateTerm.Percentile percentile -> Growth.STEADY.percentile(percentile.fraction());
            case ContinuousPercentile percentile -> Growth.STEADY.percentile(percentile.fraction());
            case Average _, Statistic _, NumericTerm.KeyValue _ -> Growth.STEADY;
            case NumericTerm.Constant(Number value) -> Growth.of(value.doubleValue());
            case ConditionalTerm.Null _ -> Growth.NULL;
            case NumericTerm.Floating(NumericTerm whole, double divisor) ->
                of(whole).over(Growth.of(divisor));
            // Rounding may change a number's scale, so only its sign is still known.
            case Rounded rounded -> of(rounded.operand()).times(Growth.STEADY);
            case NumericTerm.Quotient quotient -> of(quotient.dividend()).over(of(quotient.divisor()));
            case IntegerDivision(NumericTerm dividend, NumericTerm divisor) ->
                of(dividend).over(of(divisor));
            case ConditionalTerm(var condition, var whenTrue, var otherwise) ->
                ofChoice(condition, whenTrue, otherwise);
            case NullSkippingTerm(var _, var left, var right)
            when testsForNull(left) -> Growth.choice(of(left).isNotNull(), Growth.of(0), of(right));
            case NullSkippingTerm(var rule, var left, var right) ->
                switch (rule) {
                    case COALESCE -> of(left).orElse(of(right));
                    case GREATEST -> of(left).greatest(of(right));
                    case LEAST -> of(left).least(of(right));
                };
            case NumericTerm.Arithmetic(ArithmeticOperator operator, NumericTerm left, NumericTerm right, boolean _) ->
                switch (operator) {
                    case ADD -> of(left).plus(of(right));
                    case SUBTRACT -> of(left).minus(of(right));
                    case MULTIPLY -> of(left).times(of(right));
                    case DIVIDE -> of(left).over(of(right));
                };
        };
    }

    /** The dialect spells a null as {@code nullif(0, 0)}, whose other branch is never taken. */
    private static Growth ofChoice(HavingCondition condition, NumericTerm whenTrue, NumericTerm otherwise) {
        if (condition instanceof HavingCondition.Compare(var comparison, NumericTerm.Constant left, var right)
                && left.equals(right)) {
            return of(comparison.holds(0) ? whenTrue : otherwise);
        }
        return Growth.choice(of(condition), of(whenTrue), of(otherwise));
    }

    /** The dialect spells {@code x IS NULL}, for an aggregate, as {@code coalesce(x * 0, 1) = 1}. */
    private static boolean testsForNull(NumericTerm term) {
        return term
                        instanceof
                        NumericTerm.Arithmetic(var operator, var value, NumericTerm.Constant(Number factor), var _)
                && operator == ArithmeticOperator.MULTIPLY
                && factor.doubleValue() == 0
                && !(value instanceof NumericTerm.KeyValue);
    }
}
