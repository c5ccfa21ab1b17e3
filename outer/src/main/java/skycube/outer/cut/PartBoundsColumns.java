package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.sql.Plan;
import skycube.sql.Row;

/** The further columns of a part's table that {@link CutQuery#boundedOuter} may read: whether each row is in doubt, and the ends of each output. */
public final class PartBoundsColumns {
    static final String MAYBE = "_in_doubt";
    static final String LOW = "_low";
    static final String HIGH = "_high";

    private PartBoundsColumns() {}

    /** Whether that SQL reads them from that part's table. */
    public static boolean areReadBy(String sql, int part) {
        return sql.contains(aliasOf(part));
    }

    public static List<TypedColumn> of(Plan plan) {
        Stream<TypedColumn> ends = CutQuery.columnsOfPart(plan).stream()
                .limit(plan.outputs().size())
                .flatMap(output ->
                        Stream.of(LOW, HIGH).map(end -> new TypedColumn(output.name() + end, output.type())));
        return Stream.concat(Stream.of(new TypedColumn(MAYBE, "BOOLEAN")), ends).toList();
    }

    /** Adds their values for that row. */
    public static void addValues(Row row, List<@Nullable Object> values) {
        values.add(row.maybe());
        for (Row.Value value : row.values()) {
            Object exact = value.shown() instanceof Number number ? number : null;
            values.add(value instanceof Row.Bounded bounds ? bounds.low() : exact);
            values.add(value instanceof Row.Bounded bounds ? bounds.high() : exact);
        }
    }

    /** A query of the part's table that always has those columns. They are null if the table was loaded without them, as a part that lags is. */
    static JsonNode queryOf(int part, List<String> columns, DuckDbSyntaxService syntax) {
        String nulls = columns.stream().map(name -> "NULL AS " + name).collect(Collectors.joining(", "));
        return syntax.parse("FROM %s AS %s UNION ALL BY NAME SELECT %s WHERE false"
                .formatted(CutQuery.tableOfPart(part), aliasOf(part), nulls));
    }

    private static String aliasOf(int part) {
        return CutQuery.tableOfPart(part) + "_with_bounds";
    }
}
