package skycube.sql;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.View;

/** Gives meaning to calls of aggregate functions, by the totals that they need. */
record AggregateBinder(QueryNames names, RecordFilters filters, Slots slots) {
    private static final int MAX_SLOTS = 32;

    /** A double tells decimals of this many places apart. */
    private static final int MAX_FRACTION_PLACES = 15;

    Quantity bind(Syntax.Call call) {
        if (call.within() != null && !call.function().equals("percentile_disc")) {
            throw call.at().refuse("only percentile_disc takes WITHIN GROUP");
        }
        Filter filter = filters.inNormalForm(call.filter());
        Quantity result = switch (call.function()) {
            case "count" -> count(call, filter);
            case "sum" -> Quantity.sum(sum(call, filter));
            case "avg" -> Quantity.average(new Average(sum(call, filter), new Total.Count(slots.counter(filter))));
            case "min" -> extreme(Fold.MIN, call, filter);
            case "max" -> extreme(Fold.MAX, call, filter);
            case "percentile_disc" -> percentile(call, filter);
            default ->
                throw call.at()
                        .refuse("there is no function " + call.function()
                                + "; use count, sum, min, max, avg or percentile_disc");
        };
        if (slots.size() > MAX_SLOTS) {
            throw call.at().refuse("a query may need " + MAX_SLOTS + " different aggregates at most; split it");
        }
        return result;
    }

    private Quantity count(Syntax.Call call, Filter filter) {
        if (call.argument() != null) {
            throw call.at().refuse("write count(*): no column is ever null");
        }
        return Quantity.integer(new Total.Count(slots.counter(filter)));
    }

    private Total.Sum sum(Syntax.Call call, Filter filter) {
        int slot = slots.of(new View.Measure(Fold.SUM, column(call, call.argument()), filter));
        return new Total.Sum(slot, slots.counter(filter));
    }

    private Quantity extreme(Fold fold, Syntax.Call call, Filter filter) {
        int slot = slots.of(new View.Measure(fold, column(call, call.argument()), filter));
        return Quantity.integer(new Total.Extreme(slot, fold, !filter.equals(Filter.ALL)));
    }

    private Quantity percentile(Syntax.Call call, Filter filter) {
        Syntax.Sort within = call.within();
        if (within == null
                || !(call.argument() instanceof Syntax.Numeral(var _, var fraction, boolean floating))
                || floating
                || fraction.signum() < 0
                || fraction.compareTo(BigDecimal.ONE) > 0
                || fraction.stripTrailingZeros().scale() > MAX_FRACTION_PLACES) {
            throw call.at()
                    .refuse(
                            "write percentile_disc(p) WITHIN GROUP (ORDER BY column), with p a plain decimal from 0 to 1, of "
                                    + MAX_FRACTION_PLACES + " places at most");
        }
        int counter = slots.counter(filter);
        var values = new View.Distribution(column(call, within.value()), filter);
        // DuckDB too says DESC by the sign, which is why its 0th percentile is the least value in either order.
        int slot = slots.of(values, (within.descending() ? fraction.negate() : fraction).doubleValue());
        return Quantity.integer(new Total.Percentile(slot, counter));
    }

    private Column column(Syntax.Call call, @Nullable Syntax argument) {
        if (!(argument instanceof Syntax.Word word)) {
            throw call.at().refuse(call.function() + " takes a single column; do arithmetic outside it");
        }
        Column column = names.requireColumn(word);
        if (column.type() != Column.Type.INTEGER) {
            throw word.at().refuse(call.function() + " needs an integer column, and " + column.name() + " is text");
        }
        return column;
    }
}
