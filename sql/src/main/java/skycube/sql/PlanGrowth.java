package skycube.sql;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.View;

/** Translates a plan's terms and conditions into their {@link Growth}. */
final class PlanGrowth {
    private static final PlanGrowth USUAL = new PlanGrowth(_ -> false);

    /** Says which slots are taken to have no records. */
    private final IntPredicate isEmpty;

    private PlanGrowth(IntPredicate isEmpty) {
        this.isEmpty = isEmpty;
    }

    static boolean hasUpperLimit(CompiledPlan plan) {
        return USUAL.of(plan.having()).mayEnd()
                || isTrueOfAnEmptyFilter(plan)
                || (plan.limit().isPresent()
                        && plan.orderBy().stream()
                                .filter(sort -> isOfRecords(sort) || isByNumericKey(sort))
                                .limit(1)
                                .anyMatch(sort -> isByNumericKey(sort) || USUAL.putsLeastFirst(sort)));
    }

    /** Unlike the lack of an upper limit, this rules out a test of a mean, which one record can undo. */
    static boolean staysTrue(HavingCondition condition) {
        return switch (condition) {
            case HavingCondition.Junction junction -> junction.terms().stream().allMatch(PlanGrowth::staysTrue);
            case HavingCondition.Compare(Comparison comparison, NumericTerm left, NumericTerm right) ->
                comparison.holds(1) != comparison.holds(-1)
                        && neverFalls(comparison.holds(1) ? left : right)
                        && (comparison.holds(1) ? right : left) instanceof NumericTerm.Constant;
            case HavingCondition.OnKey _ -> true;
        };
    }

    static ValueTrend trendOf(NumericTerm term) {
        return switch (term) {
            case AggregateTerm.Extreme extreme
            when !extreme.isTime() -> extreme.fold() == Fold.MIN ? ValueTrend.MINIMUM : ValueTrend.MAXIMUM;
            case AggregateTerm.Percentile _, ContinuousPercentile _, Average _ ->
                USUAL.of(term).isSteady() ? ValueTrend.TYPICAL : ValueTrend.UNKNOWN;
            default -> ValueTrend.UNKNOWN;
        };
    }

    private static boolean neverFalls(NumericTerm term) {
        return term instanceof AggregateTerm.Count
                || term instanceof AggregateTerm.ValueCount
                || term instanceof AggregateTerm.Sum;
    }

    private static boolean isTrueOfAnEmptyFilter(CompiledPlan plan) {
        List<List<Filter>> filters = plan.view().measures().stream()
                .map(View.Measure::filter)
                .map(filter -> filter.equals(Filter.all()) ? List.<Filter>of() : FilterNormalizer.conjuncts(filter))
                .toList();
        return filters.stream()
                .filter(terms -> !terms.isEmpty())
                .distinct()
                .map(terms -> new PlanGrowth(
                        slot -> slot < filters.size() && filters.get(slot).containsAll(terms)))
                .anyMatch(growth -> growth.verdictOn(plan.having()) == EmptyVerdict.TRUE);
    }

    private EmptyVerdict verdictOn(HavingCondition condition) {
        return switch (condition) {
            case HavingCondition.Junction(boolean all, var terms) ->
                terms.stream()
                        .map(this::verdictOn)
                        .reduce(all ? EmptyVerdict::and : EmptyVerdict::or)
                        .orElse(EmptyVerdict.OPEN);
            case HavingCondition.Compare(Comparison comparison, NumericTerm left, NumericTerm right) ->
                of(left).verdictOn(comparison, of(right)).beside(USUAL.of(left).verdictOn(comparison, USUAL.of(right)));
            case HavingCondition.OnKey _ -> EmptyVerdict.OPEN;
        };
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

    private boolean putsLeastFirst(UncertainGroupOrder.Sort sort) {
        return sort.value() instanceof TypedNumber number && of(number.term()).putsLeastFirst(sort.descending());
    }

    private Growth.Condition of(HavingCondition condition) {
        return switch (condition) {
            case HavingCondition.Junction junction ->
                junction.terms().stream().map(this::of).reduce(Growth.Condition.STEADY, Growth.Condition::joined);
            case HavingCondition.Compare(Comparison comparison, NumericTerm left, NumericTerm right) ->
                of(left).compared(comparison, of(right));
            case HavingCondition.OnKey _ -> Growth.Condition.STEADY;
        };
    }

    private Growth of(NumericTerm term) {
        return switch (term) {
            case AggregateTerm.Sum sum when isEmpty.test(sum.slot()) -> Growth.NULL;
            case AggregateTerm.Count count when isEmpty.test(count.slot()) -> Growth.of(0);
            case AggregateTerm.ValueCount count when isEmpty.test(count.slot()) -> Growth.of(0);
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

            case Rounded rounded -> rounded(of(rounded.operand()));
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

    /** Rounding may change a number's scale, so only its sign is still known. */
    private static Growth rounded(Growth value) {
        return value.isZeroOrNull() ? value : value.times(Growth.STEADY);
    }

    /** The dialect spells a null as {@code nullif(0, 0)}, whose other branch is never taken. */
    private Growth ofChoice(HavingCondition condition, NumericTerm whenTrue, NumericTerm otherwise) {
        if (condition instanceof HavingCondition.Compare(var comparison, NumericTerm.Constant left, var right)
                && left.equals(right)) {
            return of(comparison.holds(0) ? whenTrue : otherwise);
        }
        Growth one = of(whenTrue);
        Growth other = of(otherwise);
        // Without GROUP BY, countif is spelled as a count that is null until the window's first record.
        boolean isEmptyCount = one.isZeroOrNull()
                && other.isZeroOrNull()
                && Stream.of(whenTrue, otherwise).anyMatch(AggregateTerm.Count.class::isInstance);
        return Growth.choice(isEmptyCount ? Growth.Condition.STEADY : of(condition), one, other);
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
