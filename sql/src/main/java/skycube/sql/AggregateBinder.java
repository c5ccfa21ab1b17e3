package skycube.sql;

import java.math.BigDecimal;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.FormulaEncoding;
import skycube.cube.View;

/** Gives meaning to calls of aggregate functions, by the totals that they need. */
record AggregateBinder(QueryNameResolver names, NormalizedFilterCache filters, TotalSlots slots) {
    private static final int MAX_SLOTS = 32;

    /** A double tells decimals of this many places apart. */
    private static final int MAX_FRACTION_PLACES = 15;

    TypedNumber bind(SyntaxNode.Call call) {
        if (call.within() != null && !call.function().startsWith("percentile_")) {
            throw call.at().refuse("only percentile_disc and percentile_cont take WITHIN GROUP");
        }
        Filter filter = filters.inNormalForm(call.filter());
        TypedNumber result = FormulaAggregates.binds(call)
                ? new FormulaAggregates(slots, filter)
                        .bind(
                                call,
                                call.arguments().stream()
                                        .map(new FormulaParser(names)::argument)
                                        .toList())
                : ofColumn(call, filter);
        if (slots.size() > MAX_SLOTS) {
            throw call.at().refuse("a query may need " + MAX_SLOTS + " different aggregates at most; split it");
        }
        return result;
    }

    private TypedNumber ofColumn(SyntaxNode.Call call, Filter filter) {
        return switch (call.function()) {
            case "count" -> count(call, filter);
            case "sum" -> TypedNumber.sum(sum(call, filter));
            case "avg" -> TypedNumber.average(new Average(sum(call, filter)));
            case "min" -> extreme(Fold.MIN, call, filter);
            case "max" -> extreme(Fold.MAX, call, filter);
            case "median" -> continuous(new View.Distribution(number(call, call.arguments()), filter), 0.5);
            case "percentile_disc", "percentile_cont" -> percentile(call, filter);
            case "quantile_disc", "quantile_cont" -> quantile(call, filter);
            default ->
                throw call.at()
                        .refuse("there is no function " + call.function()
                                + "; use count, sum, min, max, avg, median, quantile_disc or quantile_cont");
        };
    }

    private TypedNumber count(SyntaxNode.Call call, Filter filter) {
        if (!call.arguments().isEmpty()) {
            throw call.at().refuse("write count(*), with FILTER (WHERE column IS NOT NULL) if need be");
        }
        return TypedNumber.integer(new AggregateTerm.Count(slots.counter(filter)));
    }

    private AggregateTerm.Sum sum(SyntaxNode.Call call, Filter filter) {
        Column column = number(call, call.arguments());
        return slots.sum(column, forValuesOf(column, filter));
    }

    private TypedNumber extreme(Fold fold, SyntaxNode.Call call, Filter filter) {
        Column column = numberOrTime(call, call.arguments());
        int slot = slots.of(new View.Measure(fold, column, forValuesOf(column, filter)));
        return TypedNumber.integer(new AggregateTerm.Extreme(
                slot, fold, column.canBeNull() || !filter.equals(Filter.all()), column instanceof Column.Time));
    }

    private TypedNumber percentile(SyntaxNode.Call call, Filter filter) {
        String form = "(p) WITHIN GROUP (ORDER BY column)";
        if (!(call.within() instanceof SyntaxNode.Sort within)
                || call.arguments().size() != 1) {
            throw misspelt(call, form);
        }
        BigDecimal fraction = fraction(call, form);
        var values = new View.Distribution(number(call, List.of(within.value())), filter);
        // DuckDB too says DESC by the sign, which is why its 0th percentile is the least value in either order.
        return ranked(call, values, within.descending() ? fraction.negate() : fraction);
    }

    private TypedNumber quantile(SyntaxNode.Call call, Filter filter) {
        String form = "(column, p)";
        if (call.arguments().size() != 2) {
            throw misspelt(call, form);
        }
        BigDecimal fraction = fraction(call, form);
        return ranked(call, new View.Distribution(number(call, call.arguments().subList(0, 1)), filter), fraction);
    }

    private TypedNumber ranked(SyntaxNode.Call call, View.Distribution values, BigDecimal fraction) {
        return call.function().endsWith("_cont")
                ? continuous(values, fraction.doubleValue())
                : TypedNumber.integer(picked(values, fraction.doubleValue(), Plan.Pick.DISCRETE));
    }

    private TypedNumber continuous(View.Distribution values, double fraction) {
        return TypedNumber.interpolation(new ContinuousPercentile(
                picked(values, fraction, Plan.Pick.BEFORE), picked(values, fraction, Plan.Pick.AFTER), fraction));
    }

    private AggregateTerm.Percentile picked(View.Distribution values, double fraction, Plan.Pick pick) {
        return slots.percentile(
                new View.Distribution(values.column(), forValuesOf(values.column(), values.filter())), fraction, pick);
    }

    /** An aggregate passes over nulls by itself, so a filter that says so would only cost a further count. */
    static Filter forValuesOf(Column column, Filter filter) {
        List<Filter> terms = FilterNormalizer.conjuncts(filter);
        Filter implied = Filter.isNotNull(column);
        return terms.contains(implied)
                ? FilterNormalizer.join(true, terms.stream().filter(term -> !term.equals(implied)))
                : filter;
    }

    /** Reads the call's last argument. */
    private static BigDecimal fraction(SyntaxNode.Call call, String form) {
        if (call.arguments().getLast() instanceof SyntaxNode.Numeral(var _, var fraction, boolean floating)
                && !floating
                && fraction.signum() >= 0
                && fraction.compareTo(BigDecimal.ONE) <= 0
                && fraction.stripTrailingZeros().scale() <= MAX_FRACTION_PLACES) {
            return fraction;
        }
        throw misspelt(call, form);
    }

    private static SqlException misspelt(SyntaxNode.Call call, String form) {
        return call.at()
                .refuse("write " + call.function() + form + ", with p a plain decimal from 0 to 1, of "
                        + MAX_FRACTION_PLACES + " places at most");
    }

    private Column number(SyntaxNode.Call call, List<SyntaxNode> arguments) {
        if (arguments.size() == 1 && FormulaParser.isFormula(arguments.getFirst())) {
            var values = new FormulaEncoding.Ordinal(new FormulaParser(names).argument(arguments.getFirst()));
            if (!values.fitsHistogram()) {
                throw call.at().refuse(call.function() + " needs integers from 0 to " + Column.MAX_INTEGER);
            }
            return new Column.Derived(values);
        }
        Column column = numberOrTime(call, arguments);
        if (column instanceof Column.Time) {
            throw call.at().refuse(call.function() + " needs an integer column; of a time, take min or max");
        }
        return column;
    }

    private Column numberOrTime(SyntaxNode.Call call, List<SyntaxNode> arguments) {
        if (arguments.size() != 1 || !(arguments.getFirst() instanceof SyntaxNode.Word word)) {
            throw call.at().refuse(call.function() + " takes a single column; do arithmetic outside it");
        }
        Column column = names.requireColumn(word);
        if (column.type() != Column.Type.INTEGER) {
            throw word.at().refuse(call.function() + " needs an integer column, and " + column.name() + " is text");
        }
        return column;
    }
}
