package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.modified;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Drops the repeated rows of a query with bounds, whose further columns would keep DISTINCT from doing so. Of equal rows it keeps a sure one.
 * Rows with equal keys may be one row of the truth, so only one of them stays sure.
 */
record DistinctRowsWriter(DuckDbSyntaxService syntax) {
    private static final String PLACE = "_place";

    /** @param isKey for each of the query's own columns */
    BoundedQuery write(BoundedQuery rows, List<Boolean> isKey) {
        List<String> names = IntStream.rangeClosed(0, rows.sureColumn())
                .mapToObj(place -> "_d" + place)
                .toList();
        List<JsonNode> columns = names.stream().map(name -> columnRef(name)).toList();
        List<JsonNode> keys = IntStream.range(0, isKey.size())
                .filter(isKey::get)
                .mapToObj(columns::get)
                .toList();
        JsonNode wasSure = columns.getLast();
        JsonNode numbered = selectFrom(
                Lists.concat(columns, List.of(aliased(syntax.template("row_number() OVER ()"), PLACE))),
                subqueryTable(rows.query(), "_rows", names));
        JsonNode isSure = syntax.template("_0 AND _1", wasSure, isFirstWithEqual(keys, wasSure));
        JsonNode select = selectFrom(
                Lists.concat(columns.subList(0, rows.sureColumn()), List.of(aliased(isSure, "_sure"))),
                subqueryTable(numbered, "", List.of()));
        JsonNode distinct = modified(
                with(select, "qualify", isFirstWithEqual(columns.subList(0, isKey.size()), wasSure)),
                Optional.empty(),
                List.of(ascending(columnRef(PLACE))),
                Optional.empty());
        return new BoundedQuery(distinct, rows.ends(), rows.firstEnd());
    }

    private JsonNode isFirstWithEqual(List<JsonNode> columns, JsonNode isSure) {
        JsonNode number = syntax.template("row_number() OVER (ORDER BY _0 DESC NULLS LAST, " + PLACE + ")", isSure);
        return syntax.template("_0 = 1", with(number, "partitions", columns));
    }
}
