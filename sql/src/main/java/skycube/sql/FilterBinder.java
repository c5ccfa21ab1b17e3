package skycube.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;

/**
 * Turns the conditions on records, in WHERE and FILTER, into filters. They stay as written until the {@link
 * FilterNormalizer} rewrites them.
 */
record FilterBinder(Function<SyntaxNode.Word, Column> columns) {
    private static final BigDecimal BELOW_ALL = BigDecimal.valueOf(-1);

    Filter bind(@Nullable SyntaxNode syntax) {
        return syntax == null ? Filter.all() : bind(syntax, false);
    }

    /** A null passes neither a comparison nor its negation. So under an odd number of NOTs, it is taken to pass. */
    private Filter bind(SyntaxNode syntax, boolean isNegated) {
        return switch (syntax) {
            case SyntaxNode.Junction(var _, boolean all, var terms) -> {
                List<Filter> filters =
                        terms.stream().map(term -> bind(term, isNegated)).toList();
                yield all ? new Filter.And(filters) : new Filter.Or(filters);
            }
            case SyntaxNode.Not(var _, var term) -> new Filter.Not(bind(term, !isNegated));
            case SyntaxNode.IsNull(var _, SyntaxNode.Word subject) ->
                new Filter.Not(Filter.isNotNull(columns.apply(subject)));
            default -> withNulls(comparison(syntax), isNegated);
        };
    }

    private static Filter withNulls(Filter test, boolean passing) {
        Filter hasValue = Filter.isNotNull(test.columns().findFirst().orElseThrow());
        if (hasValue.equals(Filter.all())) {
            return test;
        }
        return passing
                ? new Filter.Or(List.of(test, new Filter.Not(hasValue)))
                : new Filter.And(List.of(test, hasValue));
    }

    /** Binds one comparison, for values that are not null. */
    Filter comparison(SyntaxNode syntax) {
        return switch (syntax) {
            case SyntaxNode.Like(var _, SyntaxNode.Word subject, var pattern) -> like(subject, pattern);
            case SyntaxNode.Compare(var _, var comparison, SyntaxNode.Word left, var right) ->
                compare(left, comparison, right);
            case SyntaxNode.Compare(var _, var comparison, var left, SyntaxNode.Word right) ->
                compare(right, comparison.mirrored(), left);
            case SyntaxNode.Compare(var _, var comparison, SyntaxNode.AtSite left, SyntaxNode.Text right) ->
                compare(left.bind(columns), comparison, right.value());
            default ->
                throw syntax.at()
                        .refuse(
                                "expected a column compared with a literal, such as status >= 500; conditions on aggregates belong in HAVING");
        };
    }

    private Filter like(SyntaxNode.Word subject, SyntaxNode pattern) {
        Column column = columns.apply(subject);
        if (column.type() != Column.Type.TEXT) {
            throw subject.at().refuse("LIKE needs text, and " + column.name() + " is not text; use BETWEEN");
        }
        return new Filter.Like(column, text(column, pattern));
    }

    private Filter compare(SyntaxNode.Word subject, Comparison comparison, SyntaxNode literal) {
        Column column = columns.apply(subject);
        if (column.type() == Column.Type.TEXT) {
            return compare(column, comparison, text(column, literal));
        }
        BigDecimal aboveAll = BigDecimal.valueOf(column.greatest() + 1);
        return compare(
                column, comparison, number(column, literal).max(BELOW_ALL).min(aboveAll));
    }

    private static BigDecimal number(Column column, SyntaxNode literal) {
        boolean isTime = column instanceof Column.Time;
        return switch (literal) {
            case SyntaxNode.Timestamp timestamp when isTime -> timestamp.millis();
            case SyntaxNode.Numeral numeral when !isTime -> numeral.value();
            default ->
                throw literal.at()
                        .refuse(column.name()
                                + (isTime
                                        ? " is a time; compare it with one such as TIMESTAMP '2027-01-31 23:59:59'"
                                        : " is an integer; compare it with a plain number"));
        };
    }

    private static Filter compare(Column column, Comparison comparison, String text) {
        return switch (comparison) {
            case EQUAL -> new Filter.In(column, List.of(text));
            case LESS, AT_MOST -> new Filter.Before(column, text, comparison == Comparison.AT_MOST);
            case UNEQUAL, GREATER, AT_LEAST -> new Filter.Not(compare(column, comparison.negated(), text));
        };
    }

    private static Filter compare(Column column, Comparison comparison, BigDecimal number) {
        long floor = number.setScale(0, RoundingMode.FLOOR).longValue();
        long ceiling = number.setScale(0, RoundingMode.CEILING).longValue();
        return switch (comparison) {
            case EQUAL -> new Filter.Between(column, ceiling, floor);
            case AT_MOST -> new Filter.Between(column, 0, floor);
            case AT_LEAST -> new Filter.Between(column, ceiling, column.greatest());
            case UNEQUAL, GREATER, LESS -> new Filter.Not(compare(column, comparison.negated(), number));
        };
    }

    private static String text(Column column, SyntaxNode literal) {
        if (literal instanceof SyntaxNode.Text text) {
            return text.value();
        }
        throw literal.at().refuse(column.name() + " is text; compare it with a literal in single quotes");
    }
}
