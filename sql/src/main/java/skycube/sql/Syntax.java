package skycube.sql;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Scalar;

/** An expression as it was written, before its names mean anything. IN and BETWEEN are spelled out as comparisons. */
sealed interface Syntax {
    Position at();

    /** Lines and columns count from 1. */
    record Position(int line, int column) {
        SqlException refuse(String problem) {
            return new SqlException(problem, line, column);
        }
    }

    record Word(Position at, String text) implements Syntax {
        /** As in DuckDB, only ASCII letters have a case. */
        boolean is(String name) {
            return text.equalsIgnoreCase(name)
                    && IntStream.range(0, text.length())
                            .allMatch(
                                    i -> text.charAt(i) == name.charAt(i) || (text.charAt(i) | name.charAt(i)) < 0x80);
        }
    }

    /** @param floating whether it has an exponent, which makes it a double rather than an exact decimal */
    record Numeral(Position at, BigDecimal value, boolean floating) implements Syntax {}

    record Text(Position at, String value) implements Syntax {}

    record Arithmetic(Position at, Operator operator, Syntax left, Syntax right) implements Syntax {}

    /** A TIMESTAMP, in milliseconds since the epoch. */
    record Timestamp(Position at, BigDecimal millis) implements Syntax {}

    record Duration(Position at, long millis) implements Syntax {}

    /** A time that is rounded down to steps, of which one begins at the origin. Both are in milliseconds. */
    record TimeBucket(Position at, Word time, long step, long origin) implements Syntax {}

    /** @param details the numbers after the type's name */
    record Cast(Position at, Syntax value, Word type, List<Numeral> details) implements Syntax {}

    /** @param arguments none for {@code *} */
    record Call(
            Position at,
            String function,
            List<Syntax> arguments,
            @Nullable Sort within,
            @Nullable Syntax filter) implements Syntax {}

    /** {@code duckdb('expression', column, ...)}: a value that the sites have their DuckDB work out. */
    record AtSite(Position at, String sql, List<Word> columns) implements Syntax {
        Column.Computed bind(Function<Word, Column> meaning) {
            return new Column.Computed(
                    new Scalar(sql, columns.stream().map(meaning).distinct().toList()));
        }
    }

    record Compare(Position at, Comparison comparison, Syntax left, Syntax right) implements Syntax {}

    record Like(Position at, Syntax subject, Syntax pattern) implements Syntax {}

    record IsNull(Position at, Syntax subject) implements Syntax {}

    record Not(Position at, Syntax term) implements Syntax {}

    /** @param all AND rather than OR */
    record Junction(Position at, boolean all, List<Syntax> terms) implements Syntax {}

    /** @param text as it was written, which names a value that has no alias */
    record Item(Syntax value, @Nullable Word alias, String text) {}

    record Sort(Syntax value, boolean descending) {}

    record Select(
            List<Item> items,
            Word table,
            @Nullable Syntax where,
            List<Syntax> groupBy,
            @Nullable Syntax having,
            List<Sort> orderBy,
            @Nullable Numeral limit) {}
}
