package skycube.sql;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;

/** Gives meaning to values and conditions over groups: in SELECT, HAVING and ORDER BY. */
final class GroupBinder {
    /** Aliases can double an expression with every use, so the limit is on what they expand to. */
    private static final int MAX_STEPS = 2_000;

    private static final int MAX_DEPTH = 300;

    private final QueryNames names;
    private final List<Column> groupBy;
    private final AggregateBinder aggregates;
    private final FunctionBinder functions = new FunctionBinder(this::number, syntax -> condition(syntax, false));
    /** Each use of an alias comes to the same call, whose FILTER can be long to compare. */
    private final IdentityHashMap<Syntax.Call, Quantity> calls = new IdentityHashMap<>();
    /** The items of SELECT so far, whose aliases later text may use. */
    private int items;

    private int steps;
    private int depth;
    private boolean sawAggregate;

    GroupBinder(QueryNames names, List<Column> groupBy, RecordFilters filters, Slots slots) {
        this.names = names;
        this.groupBy = groupBy;
        this.aggregates = new AggregateBinder(names, filters, slots);
    }

    boolean sawAggregate() {
        return sawAggregate;
    }

    Expression nextItem() {
        Expression value = value(names.items().get(items).value());
        items++;
        return value;
    }

    Expression value(Syntax syntax) {
        if (++steps > MAX_STEPS || ++depth > MAX_DEPTH) {
            throw syntax.at()
                    .refuse("the query's expressions are too large once its aliases are spelled out; split it");
        }
        Expression value = switch (syntax) {
            case Syntax.Word word -> named(word);
            case Syntax.TimeBucket bucket -> inSteps(bucket);
            case Syntax.AtSite atSite
            when groupBy.contains(names.computed(atSite)) -> new Expression.KeyColumn(names.computed(atSite));
            case Syntax.Numeral(var _, var number, boolean floating) -> Quantity.constant(number, floating);
            case Syntax.Arithmetic(var _, var operator, var left, var right) ->
                number(left).apply(operator, number(right));
            case Syntax.Cast cast -> functions.bind(cast);
            case Syntax.Call call when FunctionBinder.binds(call) -> functions.bind(call);
            case Syntax.Call call -> calls.computeIfAbsent(call, aggregates::bind);
            default -> throw syntax.at().refuse("expected a group column, an aggregate or a number");
        };
        if (value instanceof Quantity quantity && !quantity.staysFinite()) {
            throw syntax.at().refuse("this could leave the range of a double; use fewer factors or plainer numbers");
        }
        sawAggregate |= syntax instanceof Syntax.Call call && !FunctionBinder.binds(call);
        depth--;
        return value;
    }

    Condition condition(Syntax syntax, boolean negated) {
        return switch (syntax) {
            case Syntax.Not(var _, var term) -> condition(term, !negated);
            case Syntax.Junction(var _, boolean all, var terms) ->
                new Condition.Junction(
                        all != negated,
                        terms.stream().map(term -> condition(term, negated)).toList());
            case Syntax.Compare(var _, var comparison, var left, var right)
            when left instanceof Syntax.Timestamp || right instanceof Syntax.Timestamp ->
                time(left).compare(negated ? comparison.negated() : comparison, time(right));
            case Syntax.Compare(var _, var comparison, var left, var right)
            when !(left instanceof Syntax.Text || right instanceof Syntax.Text) ->
                number(left).compare(negated ? comparison.negated() : comparison, number(right));
            case Syntax.Compare(var at, var _, Syntax.AtSite _, var _) ->
                throw at.refuse("only records can be tested by an expression of the sites");
            case Syntax.Compare _, Syntax.Like _ -> {
                Filter filter = new FilterBinder(this::keyColumn).comparison(syntax);
                yield Condition.OnKey.of(negated ? new Filter.Not(filter) : filter);
            }
            default -> throw syntax.at().refuse("expected a condition, such as count(*) > 100");
        };
    }

    private Quantity number(Syntax syntax) {
        Expression value = value(syntax);
        if (value.type() == Plan.OutputType.TIMESTAMP) {
            throw syntax.at().refuse("this is a time, so it can only be compared with a TIMESTAMP");
        }
        return quantity(value, syntax);
    }

    /** A time, as its milliseconds. */
    private Quantity time(Syntax syntax) {
        if (syntax instanceof Syntax.Timestamp timestamp) {
            return Quantity.constant(timestamp.millis(), false);
        }
        Expression value = value(syntax);
        if (value.type() != Plan.OutputType.TIMESTAMP) {
            throw syntax.at().refuse("this is no time, so it cannot be compared with a TIMESTAMP");
        }
        return quantity(value, syntax);
    }

    private static Quantity quantity(Expression value, Syntax syntax) {
        return switch (value) {
            case Quantity quantity -> quantity;
            case Expression.KeyColumn(var column)
            when column.type() == Column.Type.INTEGER -> Quantity.integer(new Term.KeyValue(column));
            case Expression.KeyColumn(var column) ->
                throw syntax.at()
                        .refuse(column.name() + " is text, so it can only be compared with a literal in single quotes");
        };
    }

    private Column keyColumn(Syntax.Word word) {
        if (value(word) instanceof Expression.KeyColumn(var column)) {
            return column;
        }
        throw word.at().refuse(word.text() + " is not text, so it cannot be compared with text");
    }

    private Expression inSteps(Syntax.TimeBucket bucket) {
        Column column = names.inSteps(bucket);
        if (!groupBy.contains(column)) {
            throw bucket.at().refuse("these steps of " + bucket.time().text() + " must be in GROUP BY");
        }
        return new Expression.KeyColumn(column);
    }

    /** As in DuckDB, a group column comes before an alias of the same name. */
    private Expression named(Syntax.Word word) {
        Optional<Column> column = names.column(word).filter(groupBy::contains);
        if (column.isPresent()) {
            return new Expression.KeyColumn(column.get());
        }
        int item = names.aliased(word).orElse(items);
        if (item >= items) {
            throw word.at().refuse(names.requireColumn(word).name() + " must be in GROUP BY or inside an aggregate");
        }
        int visible = items;
        items = item;
        Expression value = value(names.items().get(item).value());
        items = visible;
        return value;
    }
}
