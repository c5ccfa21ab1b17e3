package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Formula;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * An aggregate over all records that picks one of many values: {@code arg_max}, {@code arg_min}, {@code mode}, or the extreme of a text. That
 * value is the first row of a top list, so only the values that could be first cross the links. Of values that tie, it picks the least.
 *
 * @param sorts what the top list is ordered by, all in one direction
 * @param conditions what a record must pass to count
 */
record TopRowAggregate(JsonNode value, List<JsonNode> sorts, boolean isGreatest, List<JsonNode> conditions) {
    /** @param call an aggregate of a selection without groups */
    static Optional<TopRowAggregate> of(JsonNode call, RecordsRead read) {
        DuckDbSyntaxService syntax = read.syntax();
        List<JsonNode> arguments = childrenOf(call);
        if (arguments.isEmpty()
                || call.get("distinct").asBoolean()
                || call.get("export_state").asBoolean()
                || !call.at("/order_bys/orders").isEmpty()
                || !read.records().joins().isEmpty()
                || read.columnsIn(arguments.getFirst()).stream().noneMatch(RecordColumns::canHaveManyValues)
                || contains(call, node -> is(node, "COLLATE"))
                || !read.needsOnlyTheRecord(call)) {
            return Optional.empty();
        }
        JsonNode value = arguments.getFirst();
        String name = functionOf(call);
        boolean isGreatest = !name.contains("min");
        Optional<List<JsonNode>> sorts = switch (name + "/" + arguments.size()) {
            case "arg_max/2", "argmax/2", "max_by/2", "arg_min/2", "argmin/2", "min_by/2" ->
                Optional.of(List.of(syntax.template(isGreatest ? "max(_0)" : "min(_0)", arguments.getLast())));
            case "mode/1" -> Optional.of(List.of(syntax.template("count(*)")));
            case "max/1", "min/1" ->
                read.columnOf(value)
                        .filter(RecordColumns::isText)
                        .map(text -> List.of(rankOf(text, isGreatest), value));
            default -> Optional.empty();
        };
        List<JsonNode> conditions = Stream.concat(
                        member(call, "filter").stream(),
                        arguments.stream().limit(1).map(argument -> syntax.template("_0 IS NOT NULL", argument)))
                .toList();
        return sorts.map(known -> new TopRowAggregate(value, known, isGreatest, conditions));
    }

    private static JsonNode rankOf(Column text, boolean isGreatest) {
        return FormulaAggregate.extreme(new Formula.RankOfText(text), isGreatest, RecordPredicate.TRUE);
    }

    /** The top list of one row, which has none where the aggregate is null. */
    Selection asTopList(RecordsRelation.Records records, DuckDbSyntaxService syntax) {
        JsonNode firstRow = syntax.parse("SELECT 1 GROUP BY 1 LIMIT 1");
        List<JsonNode> order = sorts.stream()
                .<JsonNode>map(sort -> with(ascending(sort), "type", isGreatest ? "DESCENDING" : "ASCENDING"))
                .toList();
        // Nulls sort last, so the first row has one only if all have. A HAVING would say the same, but would hinder the
        // pruning.
        JsonNode picked = syntax.template("CASE WHEN _0 IS NOT NULL THEN _1 END", sorts.getFirst(), value);
        return new Selection(
                records.filteredBy(conditions.stream()
                        .flatMap(test -> Trees.conjuncts(test).stream())
                        .toList()),
                true,
                List.of(new Field("", "picked", picked)),
                List.of(value),
                firstRow.get("group_sets"),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                order,
                Trees.limitOf(firstRow),
                List.of());
    }
}
