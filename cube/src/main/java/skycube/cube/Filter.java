package skycube.cube;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one record, in a logic of two values. Null fails every test of text, and lies only in a range that holds
 * {@link Column#NULL}.
 */
public sealed interface Filter {
    static Filter all() {
        return And.EMPTY;
    }

    static Filter none() {
        return Or.EMPTY;
    }

    record And(List<Filter> terms) implements Filter {
        private static final And EMPTY = new And(List.of());
    }

    record Or(List<Filter> terms) implements Filter {
        private static final Or EMPTY = new Or(List.of());
    }

    record Not(Filter term) implements Filter {}

    /** An integer column lies in this closed range. */
    record Between(Column column, long low, long high) implements Filter {}

    /** A text column is one of these. */
    record In(Column column, List<String> values) implements Filter {
        /** It looks only at the ends of the list. A site hashes a bundle's view for each member, at every change of the catalog. */
        @Override
        public int hashCode() {
            return values.isEmpty() ? 0 : Objects.hash(column, values.size(), values.getFirst(), values.getLast());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof In in && column.equals(in.column) && values.equals(in.values);
        }
    }

    /** A text column sorts before this, or with it if {@code orEqual}, by UTF-8 bytes. */
    record Before(Column column, String limit, boolean orEqual) implements Filter {}

    /** A text column matches: {@code %} is any text and {@code _} any one code point. Nothing escapes them. */
    record Like(Column column, String pattern) implements Filter {}

    static Filter isNotNull(Column column) {
        if (!column.canBeNull()) {
            return all();
        }
        return column.type() == Column.Type.TEXT ? new Like(column, "%") : new Between(column, 0, column.greatest());
    }

    /** The column of each of its tests. */
    default Stream<Column> columns() {
        return switch (this) {
            case And(var terms) -> terms.stream().flatMap(Filter::columns);
            case Or(var terms) -> terms.stream().flatMap(Filter::columns);
            case Not(var term) -> term.columns();
            case Between between -> Stream.of(between.column);
            case In in -> Stream.of(in.column);
            case Before before -> Stream.of(before.column);
            case Like like -> Stream.of(like.column);
        };
    }

    default boolean tests(Column wanted) {
        return columns().anyMatch(wanted::equals);
    }

    /** Text that is equal for equal filters only, in every version. */
    default String canonical() {
        return switch (this) {
            case And(var terms) -> join("and", terms.stream().map(Filter::canonical));
            case Or(var terms) -> join("or", terms.stream().map(Filter::canonical));
            case Not(var term) -> "not(" + term.canonical() + ")";
            case Between(var column, long low, long high) -> column.canonical() + " in " + low + ".." + high;
            case In(var column, var values) ->
                join(column.canonical() + " in", values.stream().map(Filter::quote));
            case Before(var column, var limit, boolean orEqual) ->
                column.canonical() + (orEqual ? " <= " : " < ") + quote(limit);
            case Like(var column, var pattern) -> column.canonical() + " like " + quote(pattern);
        };
    }

    private static String join(String name, Stream<String> parts) {
        return parts.collect(Collectors.joining(", ", name + "(", ")"));
    }

    private static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
