package skycube.sql;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.aggregate.TextMatcher;
import skycube.cube.columns.KeyFilter;

/**
 * A condition on records that is added to every query of some reader. It joins a query's WHERE at the places that the parser gives, so no
 * comment, quote or parenthesis in either text can reach into the other.
 */
public final class RowLevelAccessFilter {
    private final String text;
    private final CompiledPlan count;
    private final boolean testsLocation;

    private RowLevelAccessFilter(String text, CompiledPlan count) {
        this.text = text;
        this.count = count;
        testsLocation = count.where().columns().anyMatch(Column.Location.class::isInstance);
    }

    /** @throws SqlException unless that is one condition on the schema's columns, in the sites' dialect */
    public static RowLevelAccessFilter of(Schema schema, String condition) {
        String sql = "SELECT count(*) FROM \"%s\" WHERE %s".formatted(schema.table(), condition);
        var query = StrictParser.query(sql);
        if (!query.keys.isEmpty() || query.having != null || !query.sort().isEmpty() || query.limit != null) {
            throw new SqlException("give only what would follow WHERE", 1, 1);
        }
        return new RowLevelAccessFilter(
                whereOf(sql).orElseThrow(), Compiler.compile(schema, sql, NormalizedFilterCache.MAX_NESTED_LITERALS));
    }

    /** What follows WHERE in a text of the sites' dialect. */
    public static Optional<String> whereOf(String sql) {
        return Optional.ofNullable(StrictParser.query(sql).where)
                .map(where -> between(
                        where.start.getInputStream(), where.start.getStartIndex(), where.stop.getStopIndex() + 1));
    }

    /** The plan that counts the matching records. */
    public Plan count() {
        return count;
    }

    /** Whether it tests a record's site or region. */
    public boolean testsLocation() {
        return testsLocation;
    }

    /**
     * The test that a group passes exactly if its records match. It is empty if the condition tests a column that the groups lack.
     *
     * @param places those of the group columns in a row, by the names that the records give them, in lower case
     */
    public Optional<KeyFilter> onGroups(Map<String, Integer> places) {
        Function<Column, @Nullable Integer> placeOf =
                column -> places.get(column.name().toLowerCase(Locale.ROOT));
        return count.where().columns().map(placeOf).allMatch(Objects::nonNull)
                ? Optional.of(onGroups(count.where(), column -> Objects.requireNonNull(placeOf.apply(column))))
                : Optional.empty();
    }

    private static KeyFilter onGroups(Filter filter, ToIntFunction<Column> places) {
        return switch (filter) {
            case Filter.And(var terms) ->
                KeyFilter.allOf(
                        terms.stream().map(term -> onGroups(term, places)).toList());
            case Filter.Or(var terms) ->
                KeyFilter.anyOf(
                        terms.stream().map(term -> onGroups(term, places)).toList());
            case Filter.Not(var term) -> new KeyFilter.Not(onGroups(term, places));
            case Filter.In(var column, var values) -> KeyFilter.In.of(places.applyAsInt(column), List.copyOf(values));
            case Filter.Between(var column, long low, long high) -> {
                var range = new KeyFilter.Between(places.applyAsInt(column), low, high);
                var isNull = new KeyFilter.Not(new KeyFilter.Between(range.column(), null, null));
                yield low <= Column.NULL && Column.NULL <= high ? KeyFilter.anyOf(List.of(range, isNull)) : range;
            }
            case Filter.Before _, Filter.Like _ -> {
                TextMatcher matcher = TextMatcher.of(filter);
                yield new KeyFilter.Text(
                        places.applyAsInt(matcher.column()), text -> PartialRecord.matches(text, matcher));
            }
        };
    }

    /** The same query over the matching records only. Both texts are in the sites' dialect. */
    public String restrict(String sql) {
        var query = StrictParser.query(sql);
        CharStream source = query.start.getInputStream();
        int end = (query.where == null ? query.table : query.where).stop.getStopIndex() + 1;
        String rest = between(source, end, source.size());
        if (query.where == null) {
            return "%s WHERE (%s)%s".formatted(between(source, 0, end), text, rest);
        }
        int start = query.where.start.getStartIndex();
        return "%s(%s) AND (%s)%s".formatted(between(source, 0, start), text, between(source, start, end), rest);
    }

    /** The condition that {@link #restrict} has put into that text. */
    public static String conditionIn(String restricted) {
        String where = whereOf(restricted).orElseThrow();
        for (int end = where.indexOf(')'); end >= 0; end = where.indexOf(')', end + 1)) {
            try {
                var _ = StrictParser.query("SELECT count(*) FROM t WHERE " + where.substring(0, end + 1));
                return where.substring(1, end);
            } catch (SqlException _) {
                // That parenthesis closes an inner one, or is within quotes.
            }
        }
        throw new IllegalArgumentException("no condition has been put into " + restricted);
    }

    private static String between(CharStream source, int from, int to) {
        return source.getText(Interval.of(from, to - 1));
    }
}
