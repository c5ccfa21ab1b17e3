package skycube.outer.cut;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.duckdb.Quoting;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/**
 * The text of a query in the sites' dialect, while it is put together.
 *
 * @param keys its GROUP BY
 * @param order the terms of its ORDER BY, with their directions
 */
record SiteQueryDraft(
        Schema schema,
        RecordPredicate where,
        List<String> keys,
        List<String> having,
        List<String> order,
        OptionalLong limit) {
    /** The part that lists all its groups. */
    static SiteQueryDraft plain(Schema schema, RecordPredicate where, PartKeys keys) {
        return new SiteQueryDraft(
                schema,
                where,
                keys.all().stream().map(PartKeys.Key::sql).toList(),
                List.of(),
                List.of(),
                OptionalLong.empty());
    }

    /** @param outputs each with its alias */
    String sql(List<String> outputs) {
        return "SELECT " + String.join(", ", outputs) + " FROM " + Quoting.identifier(schema.table())
                + (where.equals(RecordPredicate.TRUE) ? "" : " WHERE " + where.sql())
                + clause(" GROUP BY ", ", ", keys)
                + clause(" HAVING ", " AND ", having)
                + clause(" ORDER BY ", ", ", order)
                + (limit.isPresent() ? " LIMIT " + limit.getAsLong() : "");
    }

    /** The outputs with the names that the outer SQL knows them by. */
    static List<String> numbered(List<String> outputs) {
        return IntStream.range(0, outputs.size())
                .mapToObj(place -> outputs.get(place) + " AS " + nameOf(place))
                .toList();
    }

    static String nameOf(int output) {
        return "_c" + output;
    }

    Optional<Plan> compile(List<String> outputs) {
        try {
            return Optional.of(Plan.compile(schema, sql(outputs)));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** Whether the dialect takes that value, and that HAVING, over these keys. */
    boolean takes(String value, List<String> conditions) {
        return new SiteQueryDraft(schema, RecordPredicate.TRUE, keys, conditions, List.of(), OptionalLong.empty())
                .compile(numbered(List.of("count(*)", value)))
                .isPresent();
    }

    private static String clause(String start, String separator, List<String> terms) {
        return terms.isEmpty() ? "" : start + String.join(separator, terms);
    }
}
