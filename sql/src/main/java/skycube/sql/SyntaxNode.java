package skycube.sql;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.ScalarExpression;

/** An expression as it was written, before its names mean anything. IN and BETWEEN are spelled out as comparisons. */
sealed interface SyntaxNode {
    Position at();

    /** Lines and columns count from 1. */
    record Position(int line, int column) {
        SqlException refuse(String problem) {
            return new SqlException(problem, line, column);
        }
    }

    record Word(Position at, String text) implements SyntaxNode {
        /** As in DuckDB, only ASCII letters have a case. */
        boolean is(String name) {
            return text.equalsIgnoreCase(name)
                    && IntStream.range(0, text.length())
                            .allMatch(
                                    i -> text.charAt(i) == name.charAt(i) || (text.charAt(i) | name.charAt(i)) < 0x80);
        }
    }

    /** @param floating whether it has an exponent, which makes it a double rather than an exact decimal */
    record Numeral(Position at, BigDecimal value, boolean floating) implements SyntaxNode {}

    record Text(Position at, String value) implements SyntaxNode {}

    record Arithmetic(Position at, ArithmeticOperator operator, SyntaxNode left, SyntaxNode right)
            implements SyntaxNode {}

    /** A TIMESTAMP, in milliseconds since the epoch. */
    record Timestamp(Position at, BigDecimal millis) implements SyntaxNode {}

    record Duration(Position at, long millis) implements SyntaxNode {}

    /** A time that is rounded down to steps, of which one begins at the origin. Both are in milliseconds. */
    record TimeBucket(Position at, Word time, long step, long origin) implements SyntaxNode {}

    /** @param details the numbers after the type's name */
    record Cast(Position at, SyntaxNode value, Word type, List<Numeral> details) implements SyntaxNode {}

    /** @param arguments none for {@code *} */
    record Call(
            Position at,
            String function,
            List<SyntaxNode> arguments,
            @Nullable Sort within,
            @Nullable SyntaxNode filter)
            implements SyntaxNode {}

    /** {@code duckdb('expression', column, ...)}: a value that the sites have their DuckDB work out. */
    record AtSite(Position at, String sql, List<Word> columns) implements SyntaxNode {
        Column.Computed bind(Function<Word, Column> meaning) {
            return new Column.Computed(new ScalarExpression(
                    sql, columns.stream().map(meaning).distinct().toList()));
        }
    }

    record Compare(Position at, Comparison comparison, SyntaxNode left, SyntaxNode right) implements SyntaxNode {}

    record Like(Position at, SyntaxNode subject, SyntaxNode pattern) implements SyntaxNode {}

    record IsNull(Position at, SyntaxNode subject) implements SyntaxNode {}

    record Not(Position at, SyntaxNode term) implements SyntaxNode {}

    /** @param all AND rather than OR */
    record Junction(Position at, boolean all, List<SyntaxNode> terms) implements SyntaxNode {}

    /** @param text as it was written, which names a value that has no alias */
    record Item(SyntaxNode value, @Nullable Word alias, String text) {}

    record Sort(SyntaxNode value, boolean descending) {}

    record Select(
            List<Item> items,
            Word table,
            @Nullable SyntaxNode where,
            List<SyntaxNode> groupBy,
            @Nullable SyntaxNode having,
            List<Sort> orderBy,
            @Nullable Numeral limit) {}
}
