package skycube.outer.cut;

import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.Optional;
import skycube.cube.Column;

/**
 * An aggregate in the sites' dialect. It stands in a syntax tree as a node of the type TOTAL.
 *
 * @param type DuckDB's
 */
record Total(String sql, Merge merge, String type) {
    static Total count(RecordTest test) {
        return new Total("count(*)" + test.asFilter(), Merge.SUM, "BIGINT");
    }

    /** How many of the part's groups have a record that passes the test. */
    static Total groupsWith(RecordTest test) {
        return new Total(count(test).sql, Merge.NONZERO_ROWS, "BIGINT");
    }

    static Total sum(Column column, RecordTest test) {
        return new Total("sum(" + RecordColumns.spelled(column) + ")" + test.asFilter(), Merge.SUM, "HUGEINT");
    }

    /** @param function min or max */
    static Total extreme(String function, Column column, RecordTest test) {
        return new Total(
                function + "(" + RecordColumns.spelled(column) + ")" + test.asFilter(),
                function.equals("min") ? Merge.MIN : Merge.MAX,
                RecordColumns.typeOf(column));
    }

    static Optional<Total> of(JsonNode node) {
        return is(node, "TOTAL")
                ? Optional.of(new Total(
                        node.get("sql").asText(),
                        Merge.valueOf(node.get("merge").asText()),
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
                .put("merge", merge.name())
                .put("of", type);
    }
}
