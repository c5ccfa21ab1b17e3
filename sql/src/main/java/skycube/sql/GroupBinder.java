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

    private final QueryNameResolver names;
    private final List<Column> groupBy;
    private final AggregateBinder aggregates;
    private final FunctionBinder functions = new FunctionBinder(this::number, syntax -> condition(syntax, false));
    /** Each use of an alias comes to the same call, whose FILTER can be long to compare. */
    private final IdentityHashMap<SyntaxNode.Call, TypedNumber> calls = new IdentityHashMap<>();
    /** The items of SELECT so far, whose aliases later text may use. */
    private int items;

    private int steps;
    private int depth;
    private boolean sawAggregate;

    GroupBinder(QueryNameResolver names, List<Column> groupBy, NormalizedFilterCache filters, TotalSlots slots) {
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

    Expression value(SyntaxNode syntax) {
        if (++steps > MAX_STEPS || ++depth > MAX_DEPTH) {
            throw syntax.at()
                    .refuse("the query's expressions are too large once its aliases are spelled out; split it");
        }
        Expression value = switch (syntax) {
            case SyntaxNode.Word word -> named(word);
            case SyntaxNode.TimeBucket bucket -> inSteps(bucket);
            case SyntaxNode.AtSite atSite
            when groupBy.contains(names.computed(atSite)) -> new Expression.KeyColumn(names.computed(atSite));
            case SyntaxNode.Numeral(var _, var number, boolean floating) -> TypedNumber.constant(number, floating);
            case SyntaxNode.Arithmetic(var _, var operator, var left, var right) ->
                number(left).apply(operator, number(right));
            case SyntaxNode.Cast cast -> functions.bind(cast);
            case SyntaxNode.Call call when FunctionBinder.binds(call) -> functions.bind(call);
            case SyntaxNode.Call call -> calls.computeIfAbsent(call, aggregates::bind);
            default -> throw syntax.at().refuse("expected a group column, an aggregate or a number");
        };
        if (value instanceof TypedNumber quantity && !quantity.staysFinite()) {
            throw syntax.at().refuse("this could leave the range of a double; use fewer factors or plainer numbers");
        }
        sawAggregate |= syntax instanceof SyntaxNode.Call call && !FunctionBinder.binds(call);
        depth--;
        return value;
    }

    HavingCondition condition(SyntaxNode syntax, boolean negated) {
        return switch (syntax) {
            case SyntaxNode.Not(var _, var term) -> condition(term, !negated);
            case SyntaxNode.Junction(var _, boolean all, var terms) ->
                new HavingCondition.Junction(
                        all != negated,
                        terms.stream().map(term -> condition(term, negated)).toList());
            case SyntaxNode.Compare(var _, var comparison, var left, var right)
            when left instanceof SyntaxNode.Timestamp || right instanceof SyntaxNode.Timestamp ->
                time(left).compare(negated ? comparison.negated() : comparison, time(right));
            case SyntaxNode.Compare(var _, var comparison, var left, var right)
            when !(left instanceof SyntaxNode.Text || right instanceof SyntaxNode.Text) ->
                number(left).compare(negated ? comparison.negated() : comparison, number(right));
            case SyntaxNode.Compare(var at, var _, SyntaxNode.AtSite _, var _) ->
                throw at.refuse("only records can be tested by an expression of the sites");
            case SyntaxNode.Compare _, SyntaxNode.Like _ -> {
                Filter filter = new FilterBinder(this::keyColumn).comparison(syntax);
                yield HavingCondition.OnKey.of(negated ? new Filter.Not(filter) : filter);
            }
            default -> throw syntax.at().refuse("expected a condition, such as count(*) > 100");
        };
    }

    private TypedNumber number(SyntaxNode syntax) {
        Expression value = value(syntax);
        if (value.type() == Plan.OutputType.TIMESTAMP) {
            throw syntax.at().refuse("this is a time, so it can only be compared with a TIMESTAMP");
        }
        return quantity(value, syntax);
    }

    /** A time, as its milliseconds. */
    private TypedNumber time(SyntaxNode syntax) {
        if (syntax instanceof SyntaxNode.Timestamp timestamp) {
            return TypedNumber.constant(timestamp.millis(), false);
        }
        Expression value = value(syntax);
        if (value.type() != Plan.OutputType.TIMESTAMP) {
            throw syntax.at().refuse("this is no time, so it cannot be compared with a TIMESTAMP");
        }
        return quantity(value, syntax);
    }

    private static TypedNumber quantity(Expression value, SyntaxNode syntax) {
        return switch (value) {
            case TypedNumber quantity -> quantity;
            case Expression.KeyColumn(var column)
            when column.type() == Column.Type.INTEGER -> TypedNumber.integer(new NumericTerm.KeyValue(column));
            case Expression.KeyColumn(var column) ->
                throw syntax.at()
                        .refuse(column.name() + " is text, so it can only be compared with a literal in single quotes");
        };
    }

    private Column keyColumn(SyntaxNode.Word word) {
        if (value(word) instanceof Expression.KeyColumn(var column)) {
            return column;
        }
        throw word.at().refuse(word.text() + " is not text, so it cannot be compared with text");
    }

    private Expression inSteps(SyntaxNode.TimeBucket bucket) {
        Column column = names.inSteps(bucket);
        if (!groupBy.contains(column)) {
            throw bucket.at().refuse("these steps of " + bucket.time().text() + " must be in GROUP BY");
        }
        return new Expression.KeyColumn(column);
    }

    /** As in DuckDB, a group column comes before an alias of the same name. */
    private Expression named(SyntaxNode.Word word) {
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
