package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ScalarExpression;

/** The groups of a {@link ComputedColumnProjection}'s source, each with its own columns and the computed ones. A value is coded as in a {@link GroupKeyBuilder}. */
final class ComputedColumnTable {
    private final NumberedKeySet keys;
    private final List<Column.Type> keyTypes;
    private final List<Column> columns;
    private final int[] newKey;
    /** The values, by row and then by column. */
    private final byte[][][] rows;

    private final GroupKeyBuilder buffer = new GroupKeyBuilder();

    /**
     * @param keyColumns the keys hold so many of the columns. The others are to be computed
     * @param newKey the columns of {@link #keyOf}
     */
    ComputedColumnTable(NumberedKeySet keys, int keyColumns, List<Column> columns, List<Column> newKey) {
        this.keys = keys;
        this.columns = columns;
        this.newKey = placesOf(newKey);
        keyTypes = columns.stream().limit(keyColumns).map(Column::type).toList();
        rows = new byte[keys.size()][][];
        Arrays.setAll(rows, row -> split(keys.get(row)));
    }

    /** Compiles a filter for rows that have those columns. */
    static Predicate<byte[][]> test(Filter filter, List<Column> columns) {
        return switch (filter) {
            case Filter.And(var terms) ->
                terms.stream().map(term -> test(term, columns)).reduce(_ -> true, Predicate::and);
            case Filter.Or(var terms) ->
                terms.stream().map(term -> test(term, columns)).reduce(_ -> false, Predicate::or);
            case Filter.Not(var term) -> test(term, columns).negate();
            case Filter.Between(var column, long low, long high) -> {
                int place = columns.indexOf(column);
                yield row -> low <= GroupKeyBuilder.integerAt(row[place], 0)
                        && GroupKeyBuilder.integerAt(row[place], 0) <= high;
            }
            case Filter.In _, Filter.Before _, Filter.Like _ -> test(TextMatcher.of(filter), columns);
        };
    }

    private static Predicate<byte[][]> test(TextMatcher matcher, List<Column> columns) {
        int place = columns.indexOf(matcher.column());
        return row -> {
            byte[] text = GroupKeyBuilder.textAt(row[place], 0).getBytes(UTF_8);
            return !GroupKeyBuilder.isNull(Column.Type.TEXT, row[place], 0) && matcher.passes(text, 0, text.length);
        };
    }

    /** @param scalar the column's, bound to the site */
    void compute(Column.Computed column, ScalarExpression scalar, ComputedColumnProjection.Values values) {
        int[] read = placesOf(scalar.columns());
        var arguments = new ArrayList<byte[]>(rows.length);
        for (byte[][] row : rows) {
            arguments.add(read.length == 1 ? row[read[0]] : join(row, read).toArray());
        }
        List<byte[]> results = values.of(scalar, arguments);
        int place = columns.indexOf(column);
        for (int row = 0; row < rows.length; row++) {
            rows[row][place] = results.get(row);
        }
    }

    NumberedKeySet keys() {
        return keys;
    }

    /** Where the group's key ends, in bytes that begin with it. */
    int endOfKeyIn(byte[] bytes) {
        return GroupKeyBuilder.skip(keyTypes, bytes);
    }

    byte[][] of(int row) {
        return rows[row];
    }

    /** The key of the group that the row goes into. It is only lent. */
    GroupKeyBuilder keyOf(int row) {
        return join(rows[row], newKey);
    }

    private GroupKeyBuilder join(byte[][] row, int[] places) {
        buffer.clear();
        for (int place : places) {
            buffer.encoded(row[place], 0, row[place].length);
        }
        return buffer;
    }

    private int[] placesOf(List<Column> some) {
        return some.stream().mapToInt(columns::indexOf).toArray();
    }

    private byte[][] split(byte[] key) {
        byte[][] row = new byte[columns.size()][];
        for (int column = 0, at = 0; column < keyTypes.size(); at += row[column++].length) {
            row[column] = Arrays.copyOfRange(key, at, GroupKeyBuilder.skip(keyTypes.get(column), key, at));
        }
        return row;
    }
}
