package skycube.sql;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.FirstRecords;
import skycube.cube.FirstRecords.ByColumn;
import skycube.cube.FirstRecords.ByScalar;
import skycube.cube.Scalar;

/**
 * Gives meaning to a query that lists log lines. Besides the dialect's conditions and columns, its WHERE and ORDER BY may have
 * terms of the form {@code duckdb('expression', column, ...)}, which the sites have DuckDB work out.
 */
record LineBinder(QueryNames names, Syntax.Select select) {

    /** Each takes a turn of a site's DuckDB for every few thousand records. */
    private static final int MAX_SCALARS = 16;

    /** Whether the query selects plain columns, and has no groups. */
    static boolean applies(Syntax.Select select) {
        return select.groupBy().isEmpty()
                && select.having() == null
                && select.items().stream().allMatch(item -> item.value() instanceof Syntax.Word);
    }

    /** The order in terms of the {@link #keys}. */
    static List<Ordering.Sort> orderByKeys(FirstRecords first) {
        return IntStream.range(0, first.order().size())
                .mapToObj(term -> new Ordering.Sort(
                        new Expression.KeyColumn(keyOf(first, term)),
                        first.order().get(term) instanceof ByColumn by && by.descending()))
                .toList();
    }

    private static Column keyOf(FirstRecords first, int term) {
        return first.order().get(term) instanceof ByColumn by ? by.column() : new Column.SortKey(term);
    }

    FirstRecords first(OptionalInt limit) {
        if (limit.isEmpty() || limit.getAsInt() > FirstRecords.MAX_LIMIT) {
            Syntax place = select.limit() != null
                    ? select.limit()
                    : select.items().getFirst().value();
            throw place.at()
                    .refuse(
                            "a query that lists records needs a LIMIT of at most " + FirstRecords.MAX_LIMIT
                                    + "; to have more, total them with GROUP BY, or export them from a site by GET /v1/records");
        }
        var first = new FirstRecords(
                limit.getAsInt(),
                conjuncts().filter(LineBinder::isScalar).map(this::scalar).toList(),
                select.orderBy().stream().map(this::sort).toList());
        if (first.scalars().count() > MAX_SCALARS) {
            throw SqlException.overLimit(
                    "log lines may be chosen and ordered by " + MAX_SCALARS + " expressions at most");
        }
        return first;
    }

    /** The columns that decide ties come first, since rows that tie go by their keys. */
    List<Column> keys(FirstRecords first) {
        Stream<Column> selected = select.items().stream().map(item -> key(item.value()));
        Stream<Column> sorted = IntStream.range(0, first.order().size()).mapToObj(term -> keyOf(first, term));
        return Stream.of(FirstRecords.TIES.stream(), selected, sorted)
                .flatMap(columns -> columns)
                .distinct()
                .toList();
    }

    @Nullable
    Syntax whereWithoutScalars() {
        List<Syntax> terms = conjuncts().filter(term -> !isScalar(term)).toList();
        return terms.isEmpty() ? null : new Syntax.Junction(terms.getFirst().at(), true, terms);
    }

    private Stream<Syntax> conjuncts() {
        return Stream.ofNullable(select.where()).flatMap(LineBinder::conjuncts);
    }

    private static Stream<Syntax> conjuncts(Syntax syntax) {
        return syntax instanceof Syntax.Junction(var _, boolean all, var terms) && all
                ? terms.stream().flatMap(LineBinder::conjuncts)
                : Stream.of(syntax);
    }

    private FirstRecords.Sort sort(Syntax.Sort sort) {
        if (isScalar(sort.value())) {
            return new ByScalar(scalar(sort.value()), sort.descending());
        }
        OptionalInt item = names.item(sort.value());
        return new ByColumn(
                key(item.isPresent() ? select.items().get(item.getAsInt()).value() : sort.value()), sort.descending());
    }

    private static boolean isScalar(Syntax term) {
        return term instanceof Syntax.AtSite;
    }

    private Scalar scalar(Syntax term) {
        return names.computed((Syntax.AtSite) term).scalar();
    }

    /** The key that has the value of a plain column. */
    Column key(Syntax syntax) {
        Column column = column(syntax);
        return column == Column.Location.site ? Column.Arrival.SITE : column;
    }

    private Column column(Syntax syntax) {
        if (syntax instanceof Syntax.Word word) {
            return names.requireColumn(word);
        }
        throw syntax.at().refuse("expected a plain column");
    }
}
