package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import java.sql.SQLException;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteWriter;
import skycube.lab.client.RegisteredQuery;

/**
 * What plain two-level aggregation would send to one hub for a slice of time: for each distinct query, the groups that
 * the slice touched, as sorted rows of varints and text under zstd 3, with a percentile as its values and their counts.
 */
public final class BaselineBytesEstimator {
    private static final int LEVEL = 3;

    private BaselineBytesEstimator() {}

    /**
     * Queries are the same here if they differ only in HAVING, ORDER BY, LIMIT, their windows or a percentile's rank.
     */
    private record Work(String where, List<String> keys, List<String> values, List<String> distributions) {}

    /** Over all the records that the truth holds, which should be one slice of one site. */
    public static long bytes(RawRecords truth, List<RegisteredQuery> queries) throws SQLException {
        long bytes = 0;
        for (Work work : queries.stream()
                .map(query -> work(SelectClauses.parse(query.sql())))
                .distinct()
                .toList()) {
            var rows = new ByteWriter();
            if (!work.values().isEmpty()) {
                write(rows, truth, work, work.values());
            }
            for (String input : work.distributions()) {
                write(rows, truth, work, List.of(input, "count(*)"));
            }
            bytes += rows.size() == 0 ? 0 : Zstd.compress(rows.toArray(), LEVEL).length;
        }
        return bytes;
    }

    private static Work work(SelectClauses select) {
        var values = new TreeSet<String>();
        var distributions = new TreeSet<String>();
        for (TwoStepAggregate call : select.aggregates()) {
            switch (call.function()) {
                case "percentile_disc" -> distributions.add(call.input());
                case "avg" -> values.addAll(List.of("sum(" + call.input() + ")", "count(" + call.input() + ")"));
                default -> values.add(call.function() + "(" + call.input() + ")");
            }
        }
        return new Work(select.where(), select.keys(), List.copyOf(values), List.copyOf(distributions));
    }

    private static void write(ByteWriter rows, RawRecords truth, Work work, List<String> values) throws SQLException {
        // A site's name and region are the same in all its rows, so no sensible design repeats them.
        Stream<String> keys = work.keys().stream().filter(key -> !key.equals("site") && !key.equals("region"));
        String sql = "SELECT %s FROM records WHERE %s GROUP BY ALL HAVING count(*) > 0 ORDER BY ALL"
                .formatted(
                        Stream.concat(keys, values.stream()).collect(Collectors.joining(", ")),
                        work.where().isEmpty() ? "true" : work.where());
        for (JsonNode row : truth.duck().rows(sql)) {
            row.forEach(value -> {
                if (value.isTextual()) {
                    rows.text(value.asText());
                } else {
                    rows.varint(value.asLong());
                }
            });
        }
    }
}
