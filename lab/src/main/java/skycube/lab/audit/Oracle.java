package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import skycube.cube.Schema;
import skycube.cube.Span;

/** Says what a query truly gives. Only one of its results may be open at a time. */
interface Oracle {
    Schema schema();

    /** @param covered a condition on {@code site}, {@code position} and {@code booked} that chooses the records */
    ScratchDatabase.Rows open(SelectClauses select, String covered) throws SQLException;

    /** What the query gives over the whole window. */
    default List<JsonNode> rows(SelectClauses select, Span window) throws SQLException {
        try (ScratchDatabase.Rows rows = open(select, within(window))) {
            return rows.next(Integer.MAX_VALUE);
        }
    }

    static String within(Span window) {
        return "booked >= %d AND booked < %d".formatted(window.start(), window.end());
    }

    /** Chooses the records that an answer says it covers. */
    static String coveredBy(JsonNode answer, Span window) {
        return answer.path("sites")
                .propertyStream()
                .map(site -> " OR site = %s AND position <= %d"
                        .formatted(
                                ScratchDatabase.quote(site.getKey()),
                                site.getValue().required("through").asLong()))
                .collect(Collectors.joining("", within(window) + " AND (false", ")"));
    }
}
