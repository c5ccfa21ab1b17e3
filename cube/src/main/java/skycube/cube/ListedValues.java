package skycube.cube;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The few values of one dimension that a filter passes.
 *
 * @param values sorted as text; integers are in decimal
 */
public record ListedValues(Column column, List<String> values) {
    /** Empty unless the filter tests only one dimension or level, and passes at most so many of its values, none of them null. */
    public static Optional<ListedValues> of(Filter filter, int most) {
        List<Filter> terms = filter instanceof Filter.Or(var some) ? some : List.of(filter);
        List<Column> columns = filter.columns().distinct().toList();
        if (columns.size() != 1
                || !(columns.getFirst() instanceof Column.Level
                        || (columns.getFirst() instanceof Column.Field field && !field.isMeasure()))
                || terms.stream()
                                .mapToLong(term -> sizeOf(term).orElse(most + 1L))
                                .sum()
                        > most) {
            return Optional.empty();
        }
        return Optional.of(new ListedValues(
                columns.getFirst(),
                terms.stream()
                        .flatMap(term -> term instanceof Filter.Between(var _, long low, long high)
                                ? LongStream.rangeClosed(low, high).mapToObj(Long::toString)
                                : ((Filter.In) term).values().stream())
                        .distinct()
                        .sorted()
                        .toList()));
    }

    /** One of the column's values, as the key of a view that is grouped by that column alone. */
    public static byte[] keyOf(Column column, String value) {
        var key = new GroupKeyBuilder();
        return (column.type() == Column.Type.TEXT ? key.text(value) : key.integer(Long.parseLong(value))).toArray();
    }

    public Filter toFilter() {
        return column.type() == Column.Type.TEXT
                ? new Filter.In(column, values)
                : new Filter.Or(values.stream()
                        .map(Long::parseLong)
                        .<Filter>map(value -> new Filter.Between(column, value, value))
                        .toList());
    }

    private static Optional<Long> sizeOf(Filter term) {
        return switch (term) {
            case Filter.In in -> Optional.of((long) in.values().size());
            case Filter.Between(var _, long low, long high)
            when low >= 0 && low <= high && high <= Column.MAX_INTEGER -> Optional.of(high - low + 1);
            default -> Optional.empty();
        };
    }
}
