package skycube.sql;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.RecordListingSpec.ByScalar;
import skycube.cube.ScalarExpression;

/**
 * Gives meaning to a query that lists log lines. Besides the dialect's conditions and columns, its WHERE and ORDER BY may have
 * terms of the form {@code duckdb('expression', column, ...)}, which the sites have DuckDB work out.
 */
record LogLineQueryBinder(QueryNameResolver names, SyntaxNode.Select select) {

    /** Each takes a turn of a site's DuckDB for every few thousand records. */
    private static final int MAX_SCALARS = 16;

    /** Whether the query selects plain columns, and has no groups. */
    static boolean applies(SyntaxNode.Select select) {
        return select.groupBy().isEmpty()
                && select.having() == null
                && select.items().stream().allMatch(item -> item.value() instanceof SyntaxNode.Word);
    }

    /** The order in terms of the {@link #keys}. */
    static List<UncertainGroupOrder.Sort> orderByKeys(RecordListingSpec listing) {
        return IntStream.range(0, listing.order().size())
                .mapToObj(term -> new UncertainGroupOrder.Sort(
                        new Expression.KeyColumn(keyOf(listing, term)),
                        listing.order().get(term) instanceof ByColumn by && by.descending()))
                .toList();
    }

    private static Column keyOf(RecordListingSpec listing, int term) {
        return listing.order().get(term) instanceof ByColumn by ? by.column() : new Column.SortKey(term);
    }

    RecordListingSpec first(OptionalInt limit) {
        if (limit.isEmpty() || limit.getAsInt() > RecordListingSpec.MAX_LIMIT) {
            SyntaxNode place = select.limit() != null
                    ? select.limit()
                    : select.items().getFirst().value();
            throw place.at()
                    .refuse(
                            "a query that lists records needs a LIMIT of at most " + RecordListingSpec.MAX_LIMIT
                                    + "; to have more, total them with GROUP BY, or export them from a site by GET /v1/records");
        }
        var listing = new RecordListingSpec(
                limit.getAsInt(),
                conjuncts()
                        .filter(LogLineQueryBinder::isScalar)
                        .map(this::scalar)
                        .toList(),
                select.orderBy().stream().map(this::sort).toList());
        if (listing.scalars().count() > MAX_SCALARS) {
            throw SqlException.overLimit(
                    "log lines may be chosen and ordered by " + MAX_SCALARS + " expressions at most");
        }
        return listing;
    }

    /** The columns that decide ties come first, since rows that tie go by their keys. */
    List<Column> keys(RecordListingSpec listing) {
        Stream<Column> selected = select.items().stream().map(item -> key(item.value()));
        Stream<Column> sorted = IntStream.range(0, listing.order().size()).mapToObj(term -> keyOf(listing, term));
        return Stream.of(RecordListingSpec.TIES.stream(), selected, sorted)
                .flatMap(columns -> columns)
                .distinct()
                .toList();
    }

    @Nullable
    SyntaxNode whereWithoutScalars() {
        List<SyntaxNode> terms = conjuncts().filter(term -> !isScalar(term)).toList();
        return terms.isEmpty() ? null : new SyntaxNode.Junction(terms.getFirst().at(), true, terms);
    }

    private Stream<SyntaxNode> conjuncts() {
        return Stream.ofNullable(select.where()).flatMap(LogLineQueryBinder::conjuncts);
    }

    private static Stream<SyntaxNode> conjuncts(SyntaxNode syntax) {
        return syntax instanceof SyntaxNode.Junction(var _, boolean all, var terms) && all
                ? terms.stream().flatMap(LogLineQueryBinder::conjuncts)
                : Stream.of(syntax);
    }

    private RecordListingSpec.Sort sort(SyntaxNode.Sort sort) {
        if (isScalar(sort.value())) {
            return new ByScalar(scalar(sort.value()), sort.descending());
        }
        OptionalInt item = names.item(sort.value());
        return new ByColumn(
                key(item.isPresent() ? select.items().get(item.getAsInt()).value() : sort.value()), sort.descending());
    }

    private static boolean isScalar(SyntaxNode term) {
        return term instanceof SyntaxNode.AtSite;
    }

    private ScalarExpression scalar(SyntaxNode term) {
        return names.computed((SyntaxNode.AtSite) term).scalar();
    }

    /** The key that has the value of a plain column. */
    Column key(SyntaxNode syntax) {
        Column column = column(syntax);
        return column == Column.Location.site ? Column.Arrival.SITE : column;
    }

    private Column column(SyntaxNode syntax) {
        if (syntax instanceof SyntaxNode.Word word) {
            return names.requireColumn(word);
        }
        throw syntax.at().refuse("expected a plain column");
    }
}
