package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Outer SQL for parts that are not exact. After the query's own columns it has the {@link Ends} of those that have some. Its last
 * column is true for a row that is surely one of the truth.
 *
 * @param ends for each of the query's own columns
 * @param firstEnd the place of the first further column
 * @param listsAll a test, which reads no row, that the truth has no rows but these
 */
record BoundedQuery(JsonNode query, List<Optional<Ends>> ends, int firstEnd, Optional<JsonNode> listsAll) {
    BoundedQuery(JsonNode query, List<Optional<Ends>> ends, int firstEnd) {
        this(query, ends, firstEnd, Optional.empty());
    }

    static List<JsonNode> furtherColumns(List<Optional<Ends>> ends, JsonNode isSure) {
        return Stream.concat(
                        ends.stream().flatMap(Optional::stream).flatMap(own -> own.columns().stream()),
                        Stream.of(isSure))
                .toList();
    }

    /** The place of that column's low end, or -1. */
    int endsColumn(int place) {
        return ends.get(place).isEmpty() ? -1 : after(ends.subList(0, place));
    }

    int sureColumn() {
        return after(ends);
    }

    /** That column's ends, as another query reads this one's columns by their places. */
    Optional<Ends> endsOf(int place, IntFunction<JsonNode> column) {
        return ends.get(place).map(own -> own.readBy(end -> column.apply(endsColumn(place) + end)));
    }

    private int after(List<Optional<Ends>> earlier) {
        return firstEnd
                + Ends.COLUMNS
                        * (int) earlier.stream().filter(Optional::isPresent).count();
    }
}
