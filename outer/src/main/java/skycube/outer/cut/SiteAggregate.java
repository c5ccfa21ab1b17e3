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
record SiteAggregate(String sql, OutputMergeRule merge, String type, boolean isNeverNegative) {
    SiteAggregate(String sql, OutputMergeRule merge, String type) {
        this(sql, merge, type, true);
    }

    static SiteAggregate count(RecordPredicate test) {
        return new SiteAggregate("count(*)" + test.asFilter(), OutputMergeRule.SUM, "BIGINT");
    }

    /** How many of the part's groups have a record that passes the test. */
    static SiteAggregate groupsWith(RecordPredicate test) {
        return new SiteAggregate(count(test).sql, OutputMergeRule.NONZERO_ROWS, "BIGINT");
    }

    static SiteAggregate sum(Column column, RecordPredicate test) {
        return new SiteAggregate(
                "sum(" + RecordColumns.spelled(column) + ")" + test.asFilter(), OutputMergeRule.SUM, "HUGEINT");
    }

    /** @param function min or max */
    static SiteAggregate extreme(String function, Column column, RecordPredicate test) {
        return new SiteAggregate(
                function + "(" + RecordColumns.spelled(column) + ")" + test.asFilter(),
                function.equals("min") ? OutputMergeRule.MIN : OutputMergeRule.MAX,
                RecordColumns.typeOf(column));
    }

    static Optional<SiteAggregate> of(JsonNode node) {
        return is(node, "TOTAL")
                ? Optional.of(new SiteAggregate(
                        node.get("sql").asText(),
                        OutputMergeRule.valueOf(node.get("merge").asText()),
                        node.get("of").asText(),
                        node.get("is_never_negative").asBoolean()))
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
                .put("of", type)
                .put("is_never_negative", isNeverNegative);
    }
}
