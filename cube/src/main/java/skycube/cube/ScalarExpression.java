package skycube.cube;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An expression over one record, in DuckDB's SQL. The cube does not understand it, and has an {@link Evaluator} work it out.
 *
 * @param columns those that it reads, by their names
 * @param constants by name, the {@link Column.Location}s that it reads, once they are bound
 */
public record ScalarExpression(String sql, List<Column> columns, Map<String, String> constants) {
    /** A little more than a record's longest text takes. A hub would take a far longer key for a site's fault. */
    public static final int MAX_SORT_KEY_BYTES = 20_000;

    /** Works out expressions. Safe for any thread. */
    public interface Evaluator {
        Evaluator NONE = (scalar, _, _, _) -> {
            throw new IllegalStateException("this cube has nothing to work out " + scalar.sql());
        };

        /**
         * @param rows each has a String or a Long for each of the expression's columns
         * @return the result for each row
         */
        List<byte[]> evaluate(
                ScalarExpression scalar, Use use, List<List<@Nullable Object>> rows, BooleanSupplier isAbandoned);
    }

    /** What is wanted of an expression's value. */
    public enum Use {
        /** Some bytes if it is true, and none otherwise. */
        CONDITION,
        /** Up to {@link #MAX_SORT_KEY_BYTES} that sort as the values do, with null last. */
        ASCENDING,
        DESCENDING,
        /** Its UTF-8. It must be text, and never null. */
        TEXT
    }

    public ScalarExpression(String sql, List<Column> columns) {
        this(sql, columns, Map.of());
    }

    /** The same expression at that place, where its locations are constants. */
    public ScalarExpression at(SiteLocation place) {
        var bound = new TreeMap<>(constants);
        for (Column column : columns) {
            if (column instanceof Column.Location location) {
                bound.put(location.name(), location.of(place));
            }
        }
        return new ScalarExpression(
                sql,
                columns.stream()
                        .filter(column -> !bound.containsKey(column.name()))
                        .toList(),
                bound);
    }

    /** A row for an {@link Evaluator}, from a {@link GroupKeyBuilder} of the expression's columns. */
    public List<@Nullable Object> argumentsIn(byte[] key) {
        var values = new ArrayList<@Nullable Object>(columns.size());
        int at = 0;
        for (Column column : columns) {
            values.add(GroupKeyBuilder.valueAt(column.type(), key, at));
            at = GroupKeyBuilder.skip(column.type(), key, at);
        }
        return values;
    }

    String canonical() {
        return "scalar(" + sql.length() + ":" + sql + ", "
                + columns.stream().map(Column::canonical).toList() + ", " + new TreeMap<>(constants) + ")";
    }
}
