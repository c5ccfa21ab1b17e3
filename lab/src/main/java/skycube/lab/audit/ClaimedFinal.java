package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import skycube.cube.Span;
import skycube.lab.client.RegisteredQuery;

/**
 * What a hub says is the final answer for a window.
 *
 * @param sites those that it covers
 * @param rows all of them, or some, in their order
 */
public record ClaimedFinal(String query, String sql, Span window, List<String> sites, List<JsonNode> rows) {
    static ClaimedFinal of(RegisteredQuery query, Span window, JsonNode answer, List<JsonNode> rows) {
        List<String> sites =
                answer.path("sites").propertyStream().map(Map.Entry::getKey).toList();
        return new ClaimedFinal(query.name(), query.sql(), window, sites, rows);
    }

    ClaimedFinal withRows(List<JsonNode> others) {
        return new ClaimedFinal(query, sql, window, sites, others);
    }

    /** Names the claim among all others. */
    String label() {
        return query + "@" + window.start();
    }
}
