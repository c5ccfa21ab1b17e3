package skycube.sql;

import java.util.Optional;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.misc.Interval;
import skycube.cube.Schema;

/**
 * A condition on records that is added to every query of some reader. It joins a query's WHERE at the places that the parser gives, so no
 * comment, quote or parenthesis in either text can reach into the other.
 */
public final class RowLevelAccessFilter {
    private final String text;
    private final Plan count;

    private RowLevelAccessFilter(String text, Plan count) {
        this.text = text;
        this.count = count;
    }

    /** @throws SqlException unless that is one condition on the schema's columns, in the sites' dialect */
    public static RowLevelAccessFilter of(Schema schema, String condition) {
        String sql = "SELECT count(*) FROM \"%s\" WHERE %s".formatted(schema.table(), condition);
        var query = StrictParser.query(sql);
        if (!query.keys.isEmpty() || query.having != null || !query.sort().isEmpty() || query.limit != null) {
            throw new SqlException("give only what would follow WHERE", 1, 1);
        }
        return new RowLevelAccessFilter(whereOf(sql).orElseThrow(), Plan.compile(schema, sql));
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

    private static String between(CharStream source, int from, int to) {
        return source.getText(Interval.of(from, to - 1));
    }
}
