package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.cube.Schema;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.OuterSqlFragment.ColumnBounds;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.UnsupportedQueryException;

/** What degraded answers and alerts must know of a query with outer SQL. Exact answers need none of it, so a query that is too large to trace gets the safe answer. */
final class QueryTraits {
    record Bounded(String sql, BoundedQuery layout) {}

    /** A standing query's SQL is stored at every site, so bounds may add only this many characters to it. */
    private static final int MAX_BOUNDS_CHARACTERS = 32_768;

    private final DuckDbSyntaxService syntax;
    private final ColumnLineage lineage;
    private final JsonNode query;

    /** @param syntax one that the cut has not used, since each has a limit on the nodes that it spells out */
    QueryTraits(DuckDbSyntaxService syntax, JsonNode query) {
        this.syntax = syntax;
        this.query = query;
        lineage = new ColumnLineage(syntax);
    }

    List<ColumnBounds> boundsOf(List<TypedColumn> columns) {
        return unlessTooLarge(
                        () -> new KeyColumnClassifier(lineage).of(query, columns),
                        Collections.nCopies(columns.size(), false))
                .stream()
                .map(isKey -> ColumnBounds.of(isKey ? CutQuery.Bounds.KEY : CutQuery.Bounds.NONE))
                .toList();
    }

    /** It is empty if there are no bounds to add to that outer SQL, or if DuckDB does not take them. See {@link BoundedQueryWriter}. */
    Optional<Bounded> bounded(
            Map<JsonNode, OuterSqlFragment> selections, Map<JsonNode, JsonNode> others, String outer) {
        if (selections.isEmpty()) {
            return Optional.empty();
        }
        return unlessTooLarge(
                () -> new BoundedQueryWriter(syntax, lineage, selections, others)
                        .of(query)
                        .filter(layout -> syntax.describe(layout.query())
                                .filter(columns -> columns.size() == layout.sureColumn() + 1)
                                .isPresent())
                        .map(layout -> new Bounded(syntax.print(layout.query()), layout))
                        .filter(bounded -> bounded.sql().length() <= outer.length() + MAX_BOUNDS_CHARACTERS),
                Optional.empty());
    }

    boolean hasUpperLimit(Schema schema) {
        return unlessTooLarge(() -> new QueryGrowth(syntax, lineage, schema, query).hasUpperLimit(), true);
    }

    boolean hidesGroup(List<ColumnBounds> columns, Map<TableName, TableCatalog.Entry> tables) {
        List<Boolean> isKey = columns.stream()
                .map(column -> column.kind() == CutQuery.Bounds.KEY)
                .toList();
        return unlessTooLarge(() -> new HiddenGroupCheck(lineage, tables).hidesGroup(query, isKey), true);
    }

    private static <T> T unlessTooLarge(Supplier<T> work, T inDoubt) {
        try {
            return work.get();
        } catch (UnsupportedQueryException | StackOverflowError _) {
            return inDoubt;
        }
    }
}
