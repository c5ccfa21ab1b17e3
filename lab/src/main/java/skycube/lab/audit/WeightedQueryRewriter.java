package skycube.lab.audit;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rewrites a query for the tables of {@link LightSiteRecords}, so that a record weighs as many times as it was played.
 *
 * <p>What a site or region has played is its <i>mix</i> of batches. Many sites have the same mix, so the records are
 * totalled once for each mix, and the totals are then handed out to the places. WHERE may be about places or about
 * records, but not about both.
 */
final class WeightedQueryRewriter {
    private final SelectClauses select;
    private final List<TwoStepAggregate> aggregates;

    WeightedQueryRewriter(SelectClauses select) {
        this.select = select;
        aggregates = select.aggregates();
    }

    /** The query over the plays that pass the condition. */
    String over(String condition) {
        String where = select.where().isEmpty() ? "true" : select.where();
        boolean isAboutPlaces = SelectClauses.namesPlace(where);
        String totals = """
                WITH played AS (SELECT %1$s flood_part, batch, count(*) AS times FROM plays
                        WHERE %2$s AND (%3$s) GROUP BY ALL),
                    places AS MATERIALIZED (SELECT *, dense_rank() OVER (ORDER BY batches) AS mix FROM
                        (SELECT %1$s flood_part, list({batch: batch, times: times} ORDER BY batch) AS batches
                        FROM played GROUP BY ALL)),
                    mixes AS (SELECT mix, unnest(batches, recursive := true) FROM (SELECT DISTINCT mix, batches FROM places)),
                    totals AS (SELECT %4$s %5$s mix FROM records JOIN mixes USING (batch) WHERE %6$s GROUP BY ALL)
                """.formatted(
                        keys(true),
                        condition,
                        isAboutPlaces ? where : "true",
                        keys(false),
                        forEachAggregate(WeightedQueryRewriter::totalled),
                        isAboutPlaces ? "true" : where);
        return totals
                + select.withAggregates(WeightedQueryRewriter::merged)
                        .over("(SELECT %s * EXCLUDE (batches) FROM totals JOIN places USING (mix))"
                                .formatted(forEachAggregate(this::ranks)));
    }

    /** Like the other lists here, it has a comma after each item. */
    private String keys(boolean ofPlaces) {
        return select.keys().stream()
                .filter(key -> SelectClauses.namesPlace(key) == ofPlaces)
                .map(key -> key + ", ")
                .collect(Collectors.joining());
    }

    private String forEachAggregate(SelectClauses.Rewriter rewriter) {
        return IntStream.range(0, aggregates.size())
                .mapToObj(part -> rewriter.sql(aggregates.get(part), part))
                .collect(Collectors.joining());
    }

    /** A percentile's input stays a group column. */
    private static String totalled(TwoStepAggregate call, int part) {
        String value = switch (call.function()) {
            case "count" -> "NULL";
            case "percentile_disc" -> call.input();
            case "sum", "avg" -> "sum(times * (" + call.input() + "))";
            default -> call.function() + "(" + call.input() + ")";
        };
        return "%1$s AS value_%2$d, sum(CASE WHEN (%3$s) IS NULL THEN 0 ELSE times END)::BIGINT AS weight_%2$d, "
                .formatted(value, part, call.input());
    }

    private String ranks(TwoStepAggregate call, int part) {
        String group = select.keys().isEmpty() ? "" : "PARTITION BY " + String.join(", ", select.keys());
        return call.isPercentile()
                ? "sum(weight_%1$d) OVER (%2$s ORDER BY value_%1$d) AS rank_%1$d, sum(weight_%1$d) OVER (%2$s) AS all_%1$d, "
                        .formatted(part, group)
                : "";
    }

    private static String merged(TwoStepAggregate call, int part) {
        String sql = switch (call.function()) {
            case "count" -> "coalesce(sum(weight_%1$d), 0)::BIGINT";
            case "avg" -> "(sum(value_%1$d) / sum(weight_%1$d))";
            case "percentile_disc" ->
                "min(value_%1$d) FILTER (WHERE rank_%1$d::BIGINT >= " + call.fraction() + " * all_%1$d::BIGINT)";
            default -> call.function() + "(value_%1$d)";
        };
        return sql.formatted(part);
    }
}
