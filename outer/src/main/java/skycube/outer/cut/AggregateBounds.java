package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * The bounds of the aggregates over one read of the records. What the sites have sent is a lower bound of a count or sum, and all that they
 * withhold may belong to any one group. A withheld record adds one distinct value at most. A group that is one row of its part also has that row's bounds.
 *
 * @param tables they must be finished
 */
record AggregateBounds(
        DuckDbSyntaxService syntax,
        RecordsRead read,
        RecordsRelation.Selection selection,
        GroupTableUnion tables,
        boolean isAligned) {
    Optional<Ends> of(JsonNode node) {
        if (new RankingWindowFunctions(syntax, selection).addsAllGroups(node)) {
            JsonNode summand = childrenOf(node).getFirst();
            return SiteAggregate.of(summand)
                    .filter(total -> total.merge() == OutputMergeRule.SUM)
                    .map(_ -> ofSum(node, summand, false, noLimit("BIGINT")));
        }
        if (RankingWindowFunctions.isAnyRank(node)) {
            return new LimitTestWriter(syntax, selection, tables)
                    .worstRank(elements(node.get("orders")))
                    .map(worst -> new Ends(syntax.template("1"), worst, syntax.template("true"), true, true));
        }
        if (SiteAggregate.of(node).orElse(null) instanceof SiteAggregate total) {
            return Optional.of(ofTotal(node, total));
        }
        if (functionOf(node).matches("min|max")
                && childrenOf(node).size() == 1
                && isAligned
                && tables.isNumberOfMainKeys(node)) {
            // All of a group's records have that value.
            return Optional.of(new Ends(node, node, syntax.template("_0 IS NOT NULL", node), true, false));
        }
        return Optional.of(node)
                .filter(call -> functionOf(call).matches("count|count_star|countif") && onlyRises(call))
                .map(call -> ofSum(call, call, !functionOf(call).equals("countif"), noLimit("BIGINT")));
    }

    /** An outer join's row without a record gives way to those with one, which may count otherwise, or in another group. */
    private boolean onlyRises(JsonNode count) {
        RecordsRelation.Records records = read.records();
        return !records.areOptional()
                || childrenOf(count).stream().anyMatch(read::isNullWithoutRecord)
                || (records.joins().getLast().keepsRowsWithoutRecord()
                        && Stream.of(List.of(count), selection.groups(), records.filters())
                                .flatMap(List::stream)
                                .noneMatch(read::usesRecords));
    }

    private Ends ofTotal(JsonNode value, SiteAggregate total) {
        JsonNode low = ofRow(total, PartBoundsColumns.LOW);
        JsonNode high = ofRow(total, PartBoundsColumns.HIGH);
        JsonNode wasSent = syntax.template("_0 IS NOT NULL", value);
        boolean isNumber = Constant.isNumberType(total.type());
        return switch (total.merge()) {
            case SUM, NONZERO_ROWS -> ofSum(value, value, total.isCount(), high);
            case MAX -> new Ends(value, high, wasSent, isNumber, true);
            case MIN -> new Ends(low, value, wasSent, isNumber, true);
            case KEY, NONE, OUTER_SUM, OUTER_MIN, OUTER_MAX ->
                new Ends(low, high, isPositive(low), isNumber, total.isNeverNegative());
        };
    }

    /** @param total the count or sum whose withheld records may add to the value */
    private Ends ofSum(JsonNode value, JsonNode total, boolean isCount, JsonNode highOfRow) {
        JsonNode low = syntax.template("coalesce(_0, 0)", value);
        JsonNode withheld = tables.withheld(total).orElseGet(() -> noLimit("BIGINT"));
        return new Ends(
                low,
                syntax.template("least(_0 + _1, _2)", low, withheld, highOfRow),
                isCount ? syntax.template("true") : isPositive(low),
                true,
                true);
    }

    /** Without a record that has a value, nothing can raise a lower bound above 0. */
    private JsonNode isPositive(JsonNode low) {
        return syntax.template("_0 > 0", low);
    }

    private JsonNode ofRow(SiteAggregate total, String end) {
        if (total.merge() == OutputMergeRule.NONE && !selection.hasPlainGroups()) {
            return tables.ofEachSet(table -> table.endOfRow(total, end));
        }
        return isAligned ? tables.mainTable().endOfRow(total, end) : noLimit(total.type());
    }

    private JsonNode noLimit(String type) {
        return syntax.cast(syntax.template("NULL"), type);
    }
}
