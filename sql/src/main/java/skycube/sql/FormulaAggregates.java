package skycube.sql;

import static skycube.sql.ArithmeticOperator.ADD;
import static skycube.sql.ArithmeticOperator.DIVIDE;
import static skycube.sql.ArithmeticOperator.MULTIPLY;
import static skycube.sql.ArithmeticOperator.SUBTRACT;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Formula;
import skycube.cube.FormulaEncoding;
import skycube.cube.FormulaOperator;
import skycube.cube.View;

/**
 * The aggregates of {@link Formula}s, over the records that pass a filter. Sums, and sums of squares and products, are exact integers, and
 * a variance subtracts them as such. So nothing cancels, and a result is rounded only in its last few steps.
 */
record FormulaAggregates(TotalSlots slots, Filter filter) {
    private static final Set<String> ALSO_OF_COLUMNS = Set.of("count", "sum", "min", "max");
    private static final Set<String> OF_ONE = Set.of("var_pop", "var_samp", "stddev_pop", "stddev_samp");
    private static final Set<String> OF_TWO = Set.of("covar_pop", "covar_samp", "corr");

    /** A double that a formula gives is below two to this power, and a multiple of two to minus the other. */
    private static final int TOP = 129;

    private static final int GRAIN = 192;

    static boolean binds(SyntaxNode.Call call) {
        return OF_ONE.contains(call.function())
                || OF_TWO.contains(call.function())
                || (ALSO_OF_COLUMNS.contains(call.function())
                        && call.arguments().stream().anyMatch(FormulaParser::isFormula));
    }

    TypedNumber bind(SyntaxNode.Call call, List<Formula> arguments) {
        if (arguments.size() != (OF_TWO.contains(call.function()) ? 2 : 1)) {
            throw call.at().refuse(call.function() + " takes another number of arguments");
        }
        Formula x = arguments.getFirst().whereDefined(arguments.getLast());
        Formula y = arguments.getLast().whereDefined(arguments.getFirst());
        return switch (call.function()) {
            case "count" -> count(x);
            case "sum" ->
                x.isDouble() ? inUnits(asDouble(sum(List.of(x))), x.range().unit()) : sum(List.of(x));
            case "min" -> extreme(Fold.MIN, x, call);
            case "max" -> extreme(Fold.MAX, x, call);
            case "var_pop", "covar_pop" -> covariance(x, y, 0);
            case "var_samp", "covar_samp" -> covariance(x, y, 1);
            case "stddev_pop" -> root(covariance(x, x, 0));
            case "stddev_samp" -> root(covariance(x, x, 1));
            case "corr" ->
                statistic(
                        coMoment(x, y).apply(DIVIDE, root(coMoment(x, x)).apply(MULTIPLY, root(coMoment(y, y)))),
                        -1,
                        1);
            default -> throw new IllegalArgumentException(call.function());
        };
    }

    private TypedNumber count(Formula value) {
        return TypedNumber.integer(new AggregateTerm.ValueCount(sumOf(
                        value instanceof Formula.Input(Column column)
                                ? column
                                : new Column.Derived(
                                        FormulaEncoding.Digit.of(List.of(value)).getFirst()))
                .values()));
    }

    /** The sum of the factors' product, in their units. That of one factor is null if it has no value in any record. */
    private TypedNumber sum(List<Formula> factors) {
        if (factors.size() == 1 && factors.getFirst() instanceof Formula.Input(Column column)) {
            return TypedNumber.sum(sumOf(column));
        }
        List<FormulaEncoding.Digit> digits = FormulaEncoding.Digit.of(factors);
        TypedNumber sum = TypedNumber.sum(sumOf(new Column.Derived(digits.getFirst())));
        for (FormulaEncoding.Digit digit : digits.subList(1, digits.size())) {
            var weight = TypedNumber.constant(BigDecimal.TWO.pow(FormulaEncoding.Digit.BITS * digit.place()), false);
            sum = sum.apply(
                    digit.isNegative() ? SUBTRACT : ADD,
                    TypedNumber.sum(sumOf(new Column.Derived(digit))).apply(MULTIPLY, weight));
        }
        return sum;
    }

    private AggregateTerm.Sum sumOf(Column column) {
        return slots.sum(column, AggregateBinder.forValuesOf(column, filter));
    }

    /** The covariance times the square of the count, in the product of the units. */
    private TypedNumber coMoment(Formula x, Formula y) {
        TypedNumber whole = count(x).apply(MULTIPLY, sum(List.of(x, y)))
                .apply(SUBTRACT, sum(List.of(x)).apply(MULTIPLY, sum(List.of(y))));
        return statistic(asDouble(whole), x.equals(y) ? 0 : -Interval.NO_LIMIT, Interval.NO_LIMIT);
    }

    /** @param lost 1 for a sample, and 0 for a population */
    private TypedNumber covariance(Formula x, Formula y, int lost) {
        TypedNumber pairs = count(x).apply(MULTIPLY, count(x).apply(SUBTRACT, integer(lost)));
        return statistic(
                inUnits(
                        coMoment(x, y).apply(DIVIDE, pairs),
                        x.range().unit() + y.range().unit()),
                x.equals(y) ? 0 : -Interval.NO_LIMIT,
                Interval.NO_LIMIT);
    }

    private TypedNumber extreme(Fold fold, Formula value, SyntaxNode.Call call) {
        var ordinal = new FormulaEncoding.Ordinal(value);
        if (!ordinal.fits()) {
            return extremeInHalves(fold, value, call);
        }
        int slot = slots.of(new View.Measure(fold, new Column.Derived(ordinal), filter));
        TypedNumber steps = TypedNumber.integer(new AggregateTerm.Extreme(slot, fold, true, false))
                .apply(SUBTRACT, integer(ordinal.ofZero()));
        return value.isDouble()
                ? TypedNumber.ofDouble(new Rounded(steps.term(), new Rounded.FromOrdinal(ordinal)), TOP, GRAIN)
                : steps;
    }

    /** A value is the sum of its part up to the middle of the longs and its part above. Both rise with it, so their extremes add up too. */
    private TypedNumber extremeInHalves(Fold fold, Formula value, SyntaxNode.Call call) {
        if (value.range().low() < 0) {
            throw call.at().refuse("this formula has too many values for " + call.function());
        }
        var middle = new Formula.Whole(1L << (Long.SIZE - 2));
        Formula below = FormulaOperator.LEAST.of(value, middle).whereDefined(value);
        Formula above = FormulaOperator.SUBTRACT.of(FormulaOperator.GREATEST.of(value, middle), middle);
        return extreme(fold, below, call).apply(ADD, extreme(fold, above.whereDefined(value), call));
    }

    private static TypedNumber asDouble(TypedNumber whole) {
        return TypedNumber.ofDouble(new Rounded(whole.term(), new Rounded.ToDouble()), whole.top(), 0);
    }

    private static TypedNumber inUnits(TypedNumber count, int unit) {
        return count.apply(MULTIPLY, TypedNumber.constant(new BigDecimal(Math.scalb(1.0, unit)), true));
    }

    private static TypedNumber root(TypedNumber square) {
        return TypedNumber.ofDouble(
                new Rounded(square.term(), new Rounded.SquareRoot()),
                square.top() / 2 + 1,
                square.grain() / 2 + Double.PRECISION + 1);
    }

    private static TypedNumber statistic(TypedNumber value, double least, double most) {
        return TypedNumber.ofDouble(new Statistic(value.term(), least, most), value.top(), value.grain());
    }

    private static TypedNumber integer(long value) {
        return TypedNumber.constant(BigDecimal.valueOf(value), false);
    }
}
