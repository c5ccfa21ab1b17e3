package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.namedTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.namesOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.duckdb.Quoting;
import skycube.duckdb.TypedColumn;

/** The columns of the records' table, as DuckDB sees them. */
public record RecordColumns(Schema schema) {
    /** Enough for the year 3000, and short of where DuckDB's calendar functions give up. */
    private static final long LAST_MILLIS = 1L << 45;

    static String typeOf(Column column) {
        return column.sqlType();
    }

    /** The greatest value of an integer or time column, of which the least is 0. */
    static long greatest(Column column) {
        return Math.min(column.greatest(), LAST_MILLIS);
    }

    /** A value of an integer or time column, as both DuckDB and the dialect spell it. */
    static String literal(Column column, long value) {
        return column instanceof Column.Time ? "epoch_ms(" + value + ")" : Long.toString(value);
    }

    /** Its name in a part. */
    public static String spelled(Column column) {
        return column instanceof Column.Computed(var scalar)
                ? SiteExpression.spelled(scalar)
                : Quoting.identifier(column.name());
    }

    /** Whether it is a text that differs among the records of one site. */
    static boolean isText(Column column) {
        return column.type() == Column.Type.TEXT && !(column instanceof Column.Location);
    }

    static boolean canHaveManyValues(Column column) {
        return isText(column)
                || (column instanceof Column.Time time && time.step() < 1_000)
                || (column instanceof Column.Field field && field.isMeasure());
    }

    List<TypedColumn> typed() {
        return schema.columnsWithTimes().stream()
                .map(column -> new TypedColumn(column.name(), typeOf(column)))
                .toList();
    }

    List<Field> fields(String alias) {
        return schema.columnsWithTimes().stream()
                .map(column -> new Field("", column.name(), columnRef(alias, column.name())))
                .toList();
    }

    /** The records' own column that the node is, if it belongs to the read with that alias. */
    Optional<Column> of(JsonNode node, String alias) {
        List<String> names = namesOf(node);
        return names.size() == 2 && names.getFirst().equals(alias)
                ? schema.columnsWithTimes().stream()
                        .filter(column -> column.name().equals(names.getLast()))
                        .findFirst()
                : Optional.empty();
    }

    /** The empty table by which DuckDB types the expressions of the read with that alias. */
    JsonNode table(String alias) {
        return with(namedTable(schema.table(), alias), "schema_name", Normalizer.RECORDS);
    }
}
