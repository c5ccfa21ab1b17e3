package skycube.outer.cut;

import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Writes the test that a group surely lies within a LIMIT that the hub applies, whatever the sites withhold.
 *
 * @param tables they must be finished
 */
record LimitTestWriter(DuckDbSyntaxService syntax, RecordsRelation.Selection selection, GroupTableUnion tables) {
    /** @param ends it knows the ends of the groups' values */
    JsonNode write(JsonNode limit, BoundsSqlWriter ends) {
        if (limit.hasNonNull("offset")
                || ClausePushdown.rowsNeeded(limit, syntax).isEmpty()
                || !(worstRank(selection.order()).orElse(null) instanceof JsonNode worstRank)) {
            return syntax.template("false");
        }
        JsonNode rows = syntax.cast(limit.get("limit"), "BIGINT");
        JsonNode isAhead = selection.order().stream()
                .findFirst()
                .filter(sort -> !Trees.hasNullsFirst(sort) && !Trees.contains(sort, Trees::isWindow))
                .flatMap(sort -> ends.of(sort.get("expression"))
                        .map(value -> isAheadOfAllBut(rows, value, is(sort, "DESCENDING"))))
                .orElseGet(() -> syntax.template("false"));
        return syntax.template("_0 <= _1 OR _2", worstRank, rows, isAhead);
    }

    /** The last place, from 1, that a group can have in that order. It is null while that is not known. */
    Optional<JsonNode> worstRank(List<JsonNode> order) {
        if (!selection.hasPlainGroups() || !selection.records().keepsRecordsOnce()) {
            return Optional.empty();
        }
        return order.stream()
                .findFirst()
                .filter(sort -> is(sort, "DESCENDING") && !Trees.hasNullsFirst(sort))
                .map(sort -> withoutScaling(sort.get("expression")))
                .flatMap(value -> tables.mostOfAllGroups(value)
                        .map(all -> syntax.template("least(_0, _1)", mostGroups(), worstRank(value, all))))
                .or(() -> Optional.of(mostGroups()));
    }

    /** It is null while a site may withhold a whole group. */
    private JsonNode mostGroups() {
        return syntax.template("_0 + 1", tables.mainTable().lastPlace());
    }

    /** A test that a group's worst end is ahead of the best ends of all groups but so many. */
    private JsonNode isAheadOfAllBut(JsonNode rows, Ends value, boolean isDescending) {
        return syntax.template(
                "_0 AND _1 %s nth_value(_2, CAST(_3 - _4 AS BIGINT)) OVER (ORDER BY _2 %s NULLS LAST ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
                        .formatted(isDescending ? ">" : "<", isDescending ? "ASC" : "DESC"),
                value.hasValue(),
                isDescending ? value.low() : value.high(),
                isDescending ? value.high() : value.low(),
                mostGroups(),
                rows);
    }

    /** The value within a root, a logarithm or a change of unit, which sorts alike. */
    private JsonNode withoutScaling(JsonNode value) {
        List<JsonNode> operands = Trees.childrenOf(value);
        boolean keepsOrder = switch (Trees.functionOf(value) + " " + operands.size()) {
            case "sqrt 1", "ln 1", "log 1", "log2 1", "log10 1" -> true;
            case "* 2", "/ 2" ->
                syntax.evaluate(operands.getLast())
                        .flatMap(Constant::number)
                        .filter(factor -> factor.signum() > 0)
                        .isPresent();
            default -> false;
        };
        return keepsOrder ? withoutScaling(operands.getFirst()) : value;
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
