package skycube.app.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.cube.ScalarExpression;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.site.views.TooCostlyException;

/**
 * Works out expressions over records in a child process, where a slow or greedy one costs only its own query. They have no
 * subqueries, so DuckDB gives the rows in the order in which they were loaded.
 */
final class DuckDbExpressionEvaluator implements ScalarExpression.Evaluator {
    /** A child is started only while all others are busy, so an endless expression does not keep the rest waiting. */
    static final DuckDbPool.Limits LIMITS =
            new DuckDbPool.Limits(4, 256 << 20, DuckDbPool.Limits.resultBytes(64 << 20));

    /** For one expression over some 35,000 records. */
    private static final long TIMEOUT_MILLIS = 10_000;

    private final DuckDbPool pool;
    private final ExpressionOwners owners;

    DuckDbExpressionEvaluator(DuckDbPool pool, ExpressionOwners owners) {
        this.owners = owners;
        this.pool = pool;
    }

    @Override
    public List<byte[]> evaluate(
            ScalarExpression scalar,
            ScalarExpression.Use use,
            List<List<@Nullable Object>> rows,
            BooleanSupplier isAbandoned) {
        try (var session = pool.shareOf(owners.of(scalar)).open(TIMEOUT_MILLIS, isAbandoned)) {
            session.load(arguments(scalar, rows));
            var results = session.query("SELECT " + asText(scalar, use) + " FROM arguments");
            if (results.size() != rows.size()) {
                throw new Problem(400, scalar.sql() + " has no single value for each record");
            }
            return results.stream()
                    .map(row -> String.valueOf(row.getFirst()))
                    .map(text -> use == ScalarExpression.Use.TEXT ? text.getBytes(UTF_8) : bytesOf(text))
                    .toList();
        } catch (DuckDbException e) {
            throw e.kind() == DuckDbException.Kind.TOO_LARGE || e.kind() == DuckDbException.Kind.TOO_SLOW
                    ? TooCostlyException.ofExpression(String.valueOf(e.getMessage()))
                    : e;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }

    private static byte[] bytesOf(String hex) {
        if (hex.length() > 2 * ScalarExpression.MAX_SORT_KEY_BYTES) {
            throw new Problem(
                    422,
                    "log lines are ordered by a value of over " + ScalarExpression.MAX_SORT_KEY_BYTES
                            + " bytes; order by a part of it");
        }
        return HexFormat.of().parseHex(hex);
    }

    /** A sort key ends with an empty text, since DuckDB would make a number of a key that is always short. */
    private static String asText(ScalarExpression scalar, ScalarExpression.Use use) {
        String form = switch (use) {
            case TEXT -> "%s";
            case CONDITION -> "CASE WHEN (%s) THEN '01' ELSE '' END";
            case ASCENDING -> "hex(create_sort_key((%s), 'ASC NULLS LAST', '', 'ASC NULLS LAST'))";
            case DESCENDING -> "hex(create_sort_key((%s), 'DESC NULLS LAST', '', 'ASC NULLS LAST'))";
        };
        return form.formatted(scalar.sql());
    }

    /** A table needs a column, even for an expression that reads none. */
    private static Table arguments(ScalarExpression scalar, List<List<@Nullable Object>> rows) {
        Map<String, String> constants =
                scalar.columns().isEmpty() && scalar.constants().isEmpty()
                        ? Map.of("no column", "")
                        : scalar.constants();
        var columns = new ArrayList<TypedColumn>();
        scalar.columns().forEach(column -> columns.add(new TypedColumn(column.name(), column.sqlType())));
        constants.keySet().forEach(name -> columns.add(new TypedColumn(name, "VARCHAR")));
        return new Table(
                "",
                "arguments",
                columns,
                constants.isEmpty()
                        ? rows
                        : rows.stream()
                                .map(row -> Stream.concat(row.stream(), constants.values().stream())
                                        .toList())
                                .toList());
    }
}
