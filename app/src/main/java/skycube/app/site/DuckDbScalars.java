package skycube.app.site;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.app.http.Problem;
import skycube.cube.Scalar;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;

/** Works out the conditions and orders of log lines in a child process, where a slow or greedy one costs only its own question. */
final class DuckDbScalars implements Scalar.Evaluator {
    /** For one expression over some 35,000 records. */
    private static final long TIMEOUT_MILLIS = 10_000;

    /** No column of a schema has a space in its name. */
    private static final String ROW = "row number";

    private final DuckDbPool pool;

    DuckDbScalars(DuckDbPool pool) {
        this.pool = pool;
    }

    @Override
    public List<byte[]> evaluate(Scalar scalar, Scalar.Use use, List<List<Object>> rows, BooleanSupplier isAbandoned) {
        try (var session = pool.open(TIMEOUT_MILLIS, isAbandoned)) {
            session.load(arguments(scalar, rows));
            var results = session.query("SELECT %s FROM arguments ORDER BY \"%s\"".formatted(inHex(scalar, use), ROW));
            if (results.size() != rows.size()) {
                throw new Problem(400, scalar.sql() + " has no single value for each record");
            }
            return results.stream()
                    .map(row -> bytesOf(String.valueOf(row.getFirst())))
                    .toList();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }

    private static byte[] bytesOf(String hex) {
        if (hex.length() > 2 * Scalar.MAX_SORT_KEY_BYTES) {
            throw new Problem(
                    422,
                    "log lines are ordered by a value of over " + Scalar.MAX_SORT_KEY_BYTES
                            + " bytes; order by a part of it");
        }
        return HexFormat.of().parseHex(hex);
    }

    /** A sort key ends with an empty text, since DuckDB would make a number of a key that is always short. */
    private static String inHex(Scalar scalar, Scalar.Use use) {
        String form = switch (use) {
            case CONDITION -> "CASE WHEN (%s) THEN '01' ELSE '' END";
            case ASCENDING -> "hex(create_sort_key((%s), 'ASC NULLS LAST', '', 'ASC NULLS LAST'))";
            case DESCENDING -> "hex(create_sort_key((%s), 'DESC NULLS LAST', '', 'ASC NULLS LAST'))";
        };
        return form.formatted(scalar.sql());
    }

    private static Table arguments(Scalar scalar, List<List<Object>> rows) {
        var columns = new ArrayList<>(List.of(new TypedColumn(ROW, "BIGINT")));
        scalar.constants().keySet().forEach(name -> columns.add(new TypedColumn(name, "VARCHAR")));
        scalar.columns().forEach(column -> columns.add(new TypedColumn(column.name(), column.sqlType())));
        List<List<Object>> numbered = IntStream.range(0, rows.size())
                .mapToObj(
                        row -> Stream.of(List.of((long) row), scalar.constants().values(), rows.get(row))
                                .<Object>flatMap(values -> values.stream())
                                .toList())
                .toList();
        return new Table("", "arguments", columns, numbered);
    }
}
