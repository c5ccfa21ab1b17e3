package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.outer.cut.ColumnLineage.Output;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * A VALUES list or a SELECT in a FROM clause that reads no records itself, but names the columns of the tables before it.
 *
 * @param outputs with a definition for each row of VALUES. It is empty if a row depends on the table's other rows, as under a LIMIT
 * @param conditions its WHERE, with the names traced
 */
record LateralTable(Optional<List<Output>> outputs, List<JsonNode> conditions) {
    /** @param before the columns of the tables before it */
    static Optional<LateralTable> of(JsonNode table, NameScope before, ColumnLineage lineage) {
        JsonNode query = table.at("/subquery/node");
        if (!is(query, "SELECT_NODE")
                || ColumnLineage.readsRecords(query)
                || contains(query, Builtins::isAggregate)
                || before.syntax().columnsOf(table).isPresent()) {
            return Optional.empty();
        }
        boolean treatsRowsApart = query.get("modifiers").isEmpty()
                && !RecordQueryFinder.aggregates(query)
                && !contains(query, node -> isWindow(node) || isUnnest(node));
        if (isValues(query)) {
            return Optional.of(ofValues(rowsOf(query), before, lineage.selectOf(query)))
                    .filter(_ -> treatsRowsApart);
        }
        JsonNode bound = before.bind(query);
        return Optional.of(new LateralTable(
                lineage.outputsOf(bound).filter(_ -> treatsRowsApart && readsOnlyLookups(query, before.syntax())),
                lineage.selectOf(bound).where()));
    }

    /** The query of such a table, with further values at the end of each row of VALUES, or of its SELECT. */
    static JsonNode widened(JsonNode table, List<List<JsonNode>> further) {
        JsonNode query = table.at("/subquery/node");
        if (!isValues(query)) {
            return with(
                    query,
                    "select_list",
                    Lists.concat(elements(query.get("select_list")), GroupTable.named("_end", further.getFirst())));
        }
        List<JsonNode> rows = rowsOf(query);
        List<JsonNode> longer = IntStream.range(0, rows.size())
                .<JsonNode>mapToObj(row -> array(Lists.concat(elements(rows.get(row)), further.get(row))))
                .toList();
        return with(query, "from_table", with(query.get("from_table"), "values", longer));
    }

    private static LateralTable ofValues(List<JsonNode> rows, NameScope before, ColumnLineage.Select select) {
        List<Output> outputs = IntStream.range(0, rows.getFirst().size())
                .mapToObj(place -> new Output(
                        "col" + place,
                        rows.stream()
                                .map(row -> new ColumnLineage.Definition(before.bindCondition(row.get(place)), select))
                                .toList()))
                .toList();
        return new LateralTable(Optional.of(outputs), List.of());
    }

    private static boolean readsOnlyLookups(JsonNode query, DuckDbSyntaxService syntax) {
        return is(query.get("from_table"), "EMPTY")
                || syntax.columnsOf(query.get("from_table")).isPresent();
    }

    private static boolean isValues(JsonNode query) {
        return is(query.get("from_table"), "EXPRESSION_LIST");
    }

    private static List<JsonNode> rowsOf(JsonNode values) {
        return elements(values.at("/from_table/values"));
    }
}
