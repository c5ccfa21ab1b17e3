package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The first step of an audit across machines: a site reduces its own records to small results that {@link ReductionMerger} can
 * add up. The hubs' claims only say where to look; no figure is taken from them.
 *
 * <p>The result is a Parquet file with the columns {@code site, claim, part, key, value, weight}. A part is the number
 * of one of the query's aggregates (see {@link TwoStepAggregate}). The row of part {@link #HEADER} has the limit of {@link
 * GroupSample} as its key and, as its value, the most that any group left out has of the total that the query ranks by.
 */
public final class SiteReduction {
    public static final String SUFFIX = ".reduced.parquet";

    static final int HEADER = -1;

    /** A ranking keeps this many times its LIMIT of the site's own leaders, which on skewed traffic proves it. */
    private static final int LEADERS_PER_PLACE = 5;

    private final ScratchDatabase duck;
    private final String site;

    public SiteReduction(RawRecords truth, String site) throws SQLException {
        duck = truth.duck();
        this.site = site;
        duck.execute(
                "CREATE OR REPLACE TEMP TABLE reduced (claim VARCHAR, part INT, key VARCHAR, value BIGINT, weight BIGINT)");
    }

    /** The claim needs only its first page. */
    public void add(ClaimedFinal claim) throws SQLException {
        SelectClauses select = SelectClauses.parse(claim.sql());
        List<TwoStepAggregate> aggregates = select.aggregates();
        duck.execute(IntStream.range(0, aggregates.size())
                .mapToObj(part -> part(select, claim, part, aggregates.get(part)))
                .collect(Collectors.joining(" UNION ALL ", "CREATE OR REPLACE TEMP TABLE parts AS ", "")));
        String limit = select.showsItsKeys() ? hashLimit() : GroupSample.NO_LIMIT;
        long cap = cap(select);
        int ranked = select.ranking().map(aggregates::indexOf).orElse(HEADER);
        duck.execute("""
                INSERT INTO reduced SELECT %1$s, part, key, value, weight FROM parts
                WHERE md5(key) < %2$s OR key IN (SELECT unnest(%3$s))
                    OR key IN (SELECT key FROM parts WHERE part = %4$d AND value > %5$d)
                UNION ALL SELECT %1$s, %6$d, %2$s, %5$d, 0""".formatted(
                        ScratchDatabase.quote(claim.label()),
                        ScratchDatabase.quote(limit),
                        ScratchDatabase.list(GroupSample.pageKeys(select, claim)),
                        ranked,
                        cap,
                        HEADER));
    }

    public void write(Path file) throws SQLException {
        duck.execute("""
                COPY (SELECT %s AS site, * FROM reduced ORDER BY key, part, value)
                TO %s (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 19, WRITE_BLOOM_FILTER false)""".formatted(ScratchDatabase.quote(site), ScratchDatabase.quote(file)));
    }

    private String part(SelectClauses select, ClaimedFinal claim, int part, TwoStepAggregate aggregate) {
        String key = select.keys().isEmpty() ? "''" : "concat_ws(chr(31), " + String.join(", ", select.keys()) + ")";
        String inputs = "SELECT %s AS key, %s AS input FROM %s"
                .formatted(
                        key,
                        aggregate.input(),
                        RawRecords.table(
                                claim.window(),
                                "site = " + ScratchDatabase.quote(site) + " AND ("
                                        + (select.where().isEmpty() ? "true" : select.where()) + ")"));
        String rows = "SELECT key, %s AS value, count(input) AS weight FROM (%s) GROUP BY ALL"
                .formatted(aggregate.value(), inputs);
        // Only a mean and a percentile need their weights, and zeros take no room.
        return "SELECT %d AS part, key, %s AS value, %s AS weight FROM (%s) GROUP BY ALL"
                .formatted(
                        part,
                        aggregate.isPercentile() ? snapped(select, claim) : "value",
                        aggregate.isPercentile() || aggregate.function().equals("avg") ? "sum(weight)" : "0",
                        rows);
    }

    /**
     * To test a claimed percentile it is enough to know how many values are below, at and above it. So every value but
     * the claimed ones becomes the least of those between the same two claims, where the claims are all known.
     */
    private static String snapped(SelectClauses select, ClaimedFinal claim) {
        var claimed = new TreeSet<Long>();
        for (SelectClauses.Output output : select.outputs()) {
            if (TwoStepAggregate.findAll(output.expression()).stream().anyMatch(TwoStepAggregate::isPercentile)) {
                if (TwoStepAggregate.whole(output.expression()).isEmpty()) {
                    return "value";
                }
                claim.rows().forEach(row -> claimed.add(row.path(output.name()).asLong()));
            }
        }
        if (claim.rows().size() >= GroupSample.pageRows(select)
                || !select.listsEveryGroup()
                || !select.order().isEmpty()) {
            return "value";
        }
        return claimed.reversed().stream()
                .map(mark -> " WHEN value > %1$d THEN %1$d + 1 WHEN value = %1$d THEN %1$d".formatted(mark))
                .collect(Collectors.joining("", "CASE", " WHEN value >= 0 THEN 0 END"));
    }

    private String hashLimit() throws SQLException {
        List<JsonNode> first = duck.rows("SELECT DISTINCT md5(key) AS hash FROM parts ORDER BY hash LIMIT 1 OFFSET "
                + GroupSample.SAMPLED_GROUPS);
        return first.isEmpty()
                ? GroupSample.NO_LIMIT
                : first.getFirst().path("hash").asText();
    }

    private long cap(SelectClauses select) throws SQLException {
        Optional<TwoStepAggregate> ranking = select.ranking();
        if (ranking.isEmpty()) {
            return 0;
        }
        List<JsonNode> first = duck.rows("SELECT value FROM parts WHERE part = %d ORDER BY value DESC LIMIT 1 OFFSET %d"
                .formatted(
                        select.aggregates().indexOf(ranking.get()),
                        LEADERS_PER_PLACE * Long.parseLong(select.limit())));
        return first.isEmpty() ? 0 : first.getFirst().path("value").asLong();
    }
}
