package skycube.cube;

import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a view list log lines: of the records that pass its filter and these conditions, it has only the first so many. Its keys
 * begin with the {@link #TIES}, so each record is a group of its own. The first records of all sites are among the first of each.
 *
 * <p>A group's count is not one, but its record's position. A hub takes two reports with equal total counts to be about the same
 * records, and a greater total to be newer. That holds here too, since a line only ever gives way to one with a greater position.
 *
 * <p>Such a view is never totalled as records come. It is read from the stored records whenever it is asked for.
 *
 * @param order records that tie in it go by their keys
 * @param site the value of {@link Column.Arrival#SITE}, once it is bound to a place
 */
public record RecordListingSpec(int limit, List<ScalarExpression> conditions, List<Sort> order, String site) {
    public static final int MAX_LIMIT = 10_000;
    public static final List<Column> TIES =
            List.of(Column.Time.BOOKED, Column.Arrival.SITE, Column.Arrival.POSITION, Column.Arrival.LINE);

    public sealed interface Sort {
        boolean descending();
    }

    public record ByColumn(Column column, boolean descending) implements Sort {}

    public record ByScalar(ScalarExpression value, boolean descending) implements Sort {}

    public RecordListingSpec(int limit, List<ScalarExpression> conditions, List<Sort> order) {
        this(limit, conditions, order, "");
    }

    /** The same at that place. */
    public RecordListingSpec at(SiteLocation place) {
        return new RecordListingSpec(
                limit,
                conditions.stream().map(condition -> condition.at(place)).toList(),
                order.stream()
                        .map(sort -> sort instanceof ByScalar(var value, boolean descending)
                                ? new ByScalar(value.at(place), descending)
                                : sort)
                        .toList(),
                place.site());
    }

    public Stream<ScalarExpression> scalars() {
        return Stream.concat(
                conditions.stream(),
                order.stream().flatMap(sort -> sort instanceof ByScalar by ? Stream.of(by.value) : Stream.empty()));
    }

    String canonical() {
        return " FIRST " + limit + " AT " + site + " IF "
                + conditions.stream().map(ScalarExpression::canonical).toList() + " ORDER "
                + order.stream().map(RecordListingSpec::canonical).toList();
    }

    private static String canonical(Sort sort) {
        String value = switch (sort) {
            case ByColumn by -> by.column.canonical();
            case ByScalar by -> by.value.canonical();
        };
        return sort.descending() ? value + " desc" : value;
    }
}
