package skycube.cube;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a site totals for one shape of query. Queries with equal views share all their work and bytes.
 *
 * @param keys the group columns, less those of {@link Column.Location}
 * @param measures the first is always {@link Measure#RECORDS}, which tells whether a group exists
 * @param distributions the columns whose values are counted, for percentiles
 * @param listing null unless it lists records
 */
public record View(
        Filter filter,
        List<Column> keys,
        List<Measure> measures,
        List<Distribution> distributions,
        @Nullable RecordListingSpec listing) {
    /** A total over the group's records that pass the filter. Only a count has no column, and the others pass over nulls. */
    public record Measure(Fold fold, @Nullable Column column, Filter filter) {
        public static final Measure RECORDS = new Measure(Fold.COUNT, null, Filter.all());

        String canonical() {
            return fold + "(" + (column == null ? "*" : column.canonical()) + ")" + where(filter);
        }
    }

    /** The values of a column among the group's records that pass the filter. */
    public record Distribution(Column column, Filter filter) {
        String canonical() {
            return "VALUES(" + column.canonical() + ")" + where(filter);
        }
    }

    public View {
        if (measures.isEmpty() || !measures.getFirst().equals(Measure.RECORDS)) {
            throw new IllegalArgumentException("a view's first measure must count its records");
        }
    }

    /** One that totals all its records. */
    public View(Filter filter, List<Column> keys, List<Measure> measures, List<Distribution> distributions) {
        this(filter, keys, measures, distributions, null);
    }

    /**
     * Appends a count of nulls for each sum, and then for each distribution, of a column that can have any. They follow from the
     * rest, so they are no part of the view's {@link #id}, and totals that were stored without them have had no nulls.
     */
    public View withNullCounts() {
        Stream<Measure> counts = Stream.concat(
                        measures.stream()
                                .filter(one -> one.fold == Fold.SUM)
                                .map(sum -> new Measure(Fold.NULLS, sum.column, sum.filter)),
                        distributions.stream().map(values -> new Measure(Fold.NULLS, values.column, values.filter)))
                .filter(count -> count.column != null && count.column.canBeNull());
        return new View(filter, keys, Stream.concat(measures.stream(), counts).toList(), distributions, listing);
    }

    /** Whether its filter leaves it at most so many groups, whatever the records are. It looks only at views with a single key. */
    public boolean hasAtMostGroups(int most) {
        return (filter instanceof Filter.And(var terms) ? terms.stream() : Stream.of(filter))
                .flatMap(term -> ListedValues.of(term, most).stream())
                .anyMatch(listed -> keys.equals(List.of(listed.column())));
    }

    public boolean listsRecords() {
        return listing != null;
    }

    /** Text that is equal for equal views only, in every version. */
    public String canonical() {
        return Stream.concat(
                                measures.stream()
                                        .filter(one -> one.fold != Fold.NULLS)
                                        .map(Measure::canonical),
                                distributions.stream().map(Distribution::canonical))
                        .collect(Collectors.joining(", ", "[", "]"))
                + where(filter) + " BY " + keys.stream().map(Column::canonical).toList()
                + (listing == null ? "" : listing.canonical());
    }

    /** Names the view on disk and on the link. It is computed on each call, so keep it. */
    public long id() {
        return Digest.of(canonical());
    }

    /** Whether any of its filters or expressions tests that column. */
    public boolean tests(Column column) {
        return filters().anyMatch(one -> one.tests(column))
                || scalars().anyMatch(scalar -> scalar.columns().contains(column));
    }

    /** The names of the fields that it reads, itself or through a level or an expression. */
    public Set<String> fieldNames() {
        return Stream.of(
                        columns(),
                        scalars().flatMap(scalar -> scalar.columns().stream()),
                        formulas().flatMap(Formula::columns))
                .flatMap(some -> some)
                .map(column -> column instanceof Column.Level level ? level.source() : column)
                .filter(Column.Field.class::isInstance)
                .map(Column::name)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Its own filter, then that of each measure, and then that of each distribution. */
    public Stream<Filter> filters() {
        return Stream.of(
                        Stream.of(filter),
                        measures.stream().map(Measure::filter),
                        distributions.stream().map(Distribution::filter))
                .flatMap(some -> some);
    }

    /** Every column that it groups by, tests or totals. */
    public Stream<Column> columns() {
        return Stream.of(
                        keys.stream(),
                        filters().flatMap(Filter::columns),
                        measures.stream().flatMap(measure -> Stream.ofNullable(measure.column())),
                        distributions.stream().map(Distribution::column))
                .flatMap(some -> some);
    }

    /** The different expressions that it groups by or tests. */
    public Stream<Column.Computed> computedColumns() {
        return Stream.concat(keys.stream(), filters().flatMap(Filter::columns))
                .filter(Column.Computed.class::isInstance)
                .map(Column.Computed.class::cast)
                .distinct();
    }

    /** The different formulas whose values it totals. */
    public Stream<Formula> formulas() {
        return columns()
                .flatMap(column ->
                        column instanceof Column.Derived(var encoding) ? encoding.formulas().stream() : Stream.empty())
                .distinct();
    }

    public boolean hasFormulas() {
        return formulas().findAny().isPresent();
    }

    /** All that a site needs DuckDB for. */
    public Stream<ScalarExpression> scalars() {
        return Stream.concat(
                computedColumns().map(Column.Computed::scalar),
                Stream.ofNullable(listing).flatMap(RecordListingSpec::scalars));
    }

    public ViewShape shape() {
        return new ViewShape(
                keys.stream().map(Column::type).toList(),
                measures.stream().map(Measure::fold).toList(),
                distributions.size());
    }

    private static String where(Filter filter) {
        return filter.equals(Filter.all()) ? "" : " WHERE " + filter.canonical();
    }
}
