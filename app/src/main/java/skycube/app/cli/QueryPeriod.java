package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import skycube.app.topology.Times;

/** The windows of one definition of a query: those that start at a multiple of the slide, from {@code from} and before {@code until}. */
record QueryPeriod(long from, long until, long windowMillis, long slideMillis) {
    /** @param query as a hub describes it by itself. The oldest comes first */
    static List<QueryPeriod> allOf(JsonNode query) {
        List<JsonNode> definitions = query.has("definitions")
                ? query.get("definitions").valueStream().toList()
                : List.of(query);
        return definitions.stream()
                .map(one -> new QueryPeriod(
                        one.get("from").asLong(),
                        one.path("until").asLong(Long.MAX_VALUE),
                        Times.duration(one.get("window").asText()),
                        Times.duration(one.get("slide").asText())))
                .toList();
    }

    /** The one that has the window which began last by that time, or else the first. */
    static QueryPeriod at(JsonNode query, long time) {
        List<QueryPeriod> all = allOf(query);
        return all.reversed().stream()
                .filter(period -> period.from <= time)
                .findFirst()
                .orElse(all.getFirst());
    }

    /** The start of the query's window after the one with that start. */
    static long startAfter(JsonNode query, long start) {
        QueryPeriod period = at(query, start);
        return Math.min(start + period.slideMillis, period.until);
    }
}
