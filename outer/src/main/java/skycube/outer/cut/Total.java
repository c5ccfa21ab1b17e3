package skycube.outer.cut;

import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.Optional;
import skycube.cube.Column;

/**
 * An aggregate in the sites' dialect. It stands in a syntax tree as a node of the type TOTAL.
 *
 * @param merge the aggregate that joins the totals of several groups. It is empty if there is none, as for a percentile
 * @param type DuckDB's
 */
record Total(String sql, String merge, String type) {
    static Total count(RecordTest test) {
        return new Total("count(*)" + test.asFilter(), "sum", "BIGINT");
    }

    static Total sum(Column column, RecordTest test) {
        return new Total("sum(" + RecordColumns.spelled(column) + ")" + test.asFilter(), "sum", "HUGEINT");
    }

    /** @param function min or max */
    static Total extreme(String function, Column column, RecordTest test) {
        return new Total(
                function + "(" + RecordColumns.spelled(column) + ")" + test.asFilter(),
                function,
                RecordColumns.typeOf(column));
    }

    static Optional<Total> of(JsonNode node) {
        return is(node, "TOTAL")
                ? Optional.of(new Total(
                        node.get("sql").asText(),
                        node.get("merge").asText(),
                        node.get("of").asText()))
                : Optional.empty();
    }

    boolean isCount() {
        return sql.startsWith("count(");
    }

    JsonNode node() {
        return JsonNodeFactory.instance
                .objectNode()
                .put("class", "TOTAL")
                .put("type", "TOTAL")
                .put("alias", "")
                .put("sql", sql)
                .put("merge", merge)
                .put("of", type);
    }
}
