package skycube.outer.cut;

import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Writes the test that a group surely lies within a LIMIT that the hub applies, whatever the sites withhold.
 *
 * @param tables they must be finished
 */
record LimitTestWriter(DuckDbSyntaxService syntax, RecordsRelation.Selection selection, GroupTableUnion tables) {
    JsonNode write(JsonNode limit) {
        if (limit.hasNonNull("offset")
                || ClausePushdown.rowsNeeded(limit, syntax).isEmpty()
                || !selection.hasPlainGroups()
                || !selection.records().keepsRecordsOnce()) {
            return syntax.template("false");
        }
        JsonNode groups = syntax.template("_0 + 1", tables.mainTable().lastPlace());
        return syntax.template(
                "least(_0, _1) <= CAST(_2 AS BIGINT)", groups, worstRank().orElse(groups), limit.get("limit"));
    }

    /** It is known if the groups are sorted by a count or a sum, greatest first. */
    private Optional<JsonNode> worstRank() {
        return selection.order().stream()
                .findFirst()
                .filter(sort -> is(sort, "DESCENDING") && !Trees.hasNullsFirst(sort))
                .map(sort -> sort.get("expression"))
                .flatMap(value -> tables.mostOfAllGroups(value).map(all -> worstRank(value, all)));
    }

    /**
     * The rest is all that is withheld, or belongs to groups that HAVING has dropped. For any gap below a group's own total, the groups
     * within that gap may pass it, and each other one needs more than the gap from the rest.
     */
    private JsonNode worstRank(JsonNode value, JsonNode mostOfAll) {
        JsonNode low = syntax.template("CAST(coalesce(_0, 0) AS HUGEINT)", value);
        JsonNode rest = syntax.template("_0 - sum(_1) OVER ()", mostOfAll, low);
        String byGap =
                "count(*) OVER (ORDER BY _0 DESC RANGE BETWEEN UNBOUNDED PRECEDING AND %1$s FOLLOWING) + _1 // (%1$s + 1)";
        return syntax.template(
                "CASE WHEN _0 > 0 THEN least(count(*) OVER () + _1 // _0, %s, %s) END"
                        .formatted(byGap.formatted("_0 // 2"), byGap.formatted("_0 // 16")),
                low,
                rest);
    }
}
