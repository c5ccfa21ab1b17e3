package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.tree.Trees;
import skycube.sql.Plan;

/**
 * Says which sites' records can be in a row of a query.
 *
 * @param columns by their names, those that give the site or the region of all the row's records
 * @param relatesRows whether other rows can decide if a row is there, as under a LIMIT
 */
public record RowLocations(Map<String, Column.Location> columns, boolean relatesRows) {
    /** Any site's records may be in any row. */
    public static final RowLocations UNKNOWN = new RowLocations(Map.of(), true);

    public static RowLocations of(Plan plan) {
        var columns = new TreeMap<String, Column.Location>();
        plan.keyColumns().forEach((name, column) -> {
            if (column instanceof Column.Location location) {
                columns.put(name, location);
            }
        });
        return new RowLocations(columns, plan.limit().isPresent());
    }

    /** The same for a query whose columns have other names, in the same order. */
    public RowLocations named(List<String> before, List<String> after) {
        var renamed = new TreeMap<String, Column.Location>();
        columns.forEach((name, location) -> renamed.put(after.get(before.indexOf(name)), location));
        return new RowLocations(renamed, relatesRows);
    }

    /** A column that passes unchanged from the only read of the records is a key of each aggregation on its way. */
    static RowLocations of(JsonNode query, List<String> names, ColumnLineage lineage) {
        var reads = new ArrayList<JsonNode>();
        Trees.visit(
                query, node -> Optional.of(node).filter(Normalizer::isRecords).ifPresent(reads::add));
        List<ColumnLineage.Output> outputs =
                reads.size() == 1 ? lineage.outputsOf(query).orElse(List.of()) : List.of();
        if (outputs.size() != names.size()) {
            return UNKNOWN;
        }
        var columns = new TreeMap<String, Column.Location>();
        for (int place = 0; place < names.size(); place++) {
            String name = names.get(place);
            locationIn(outputs.get(place).definitions(), lineage).ifPresent(location -> columns.put(name, location));
        }
        return new RowLocations(columns, Trees.contains(query, RowLocations::relatesRows));
    }

    private static Optional<Column.Location> locationIn(
            List<ColumnLineage.Definition> definitions, ColumnLineage lineage) {
        return recordColumnIn(definitions, lineage)
                .flatMap(name -> Stream.of(Column.Location.values())
                        .filter(location -> location.name().equalsIgnoreCase(name))
                        .findAny());
    }

    /** The name of the column of the records that those definitions pass on unchanged, if they do. */
    static Optional<String> recordColumnIn(List<ColumnLineage.Definition> definitions, ColumnLineage lineage) {
        if (definitions.size() != 1
                || !(lineage.inputOf(definitions.getFirst().value()).orElse(null) instanceof ColumnLineage.Input input)
                || lineage.isOptionalLateral(input.table())) {
            return Optional.empty();
        }
        if (!Normalizer.isRecords(input.table())) {
            return recordColumnIn(input.definitions(), lineage);
        }
        return Optional.of(input.name())
                .filter(_ -> input.table().path("column_name_alias").isEmpty());
    }

    static boolean relatesRows(JsonNode node) {
        return Trees.isWindow(node)
                || Trees.is(node, "LIMIT_MODIFIER")
                || Trees.is(node, "LIMIT_PERCENT_MODIFIER")
                || !node.path("distinct_on_targets").isEmpty()
                || node.path("ref_type").asText().matches("ASOF|POSITIONAL");
    }
}
