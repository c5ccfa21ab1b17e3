package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Schema;

/**
 * The second step of an audit across machines: adds up the sites' {@link SiteReduction}s and compares the claims with them.
 */
public final class ReductionMerger implements AutoCloseable {
    public static final String CHECKED_WHOLE = "final answers checked whole";
    public static final String CHECKED_BY_SAMPLE = "final answers checked by sample";

    private final Schema schema;
    private final Findings findings;
    private final ScratchDatabase duck;
    private final Set<String> sites;

    /** Reads every reduction anywhere under the folder. */
    public ReductionMerger(Schema schema, Path folder, Path scratch, Findings findings)
            throws IOException, SQLException {
        this.schema = schema;
        this.findings = findings;
        duck = new ScratchDatabase(scratch);
        duck.execute("CREATE TABLE reduced AS FROM read_parquet(%s) ORDER BY claim"
                .formatted(ScratchDatabase.quote(folder.resolve("**/*" + SiteReduction.SUFFIX))));
        sites = duck.rows("SELECT DISTINCT site FROM reduced").stream()
                .map(row -> row.path("site").asText())
                .collect(Collectors.toSet());
    }

    public void check(ClaimedFinal claim) throws SQLException {
        SelectClauses select = SelectClauses.parse(claim.sql());
        duck.execute("CREATE OR REPLACE TEMP TABLE parts AS FROM reduced WHERE claim = "
                + ScratchDatabase.quote(claim.label()));
        List<JsonNode> headers = duck.rows("SELECT site, key FROM parts WHERE part = " + SiteReduction.HEADER);
        if (headers.size() != sites.size() || !sites.containsAll(claim.sites())) {
            findings.violation("not-audited", claim.label() + " was not reduced once by every site");
            return;
        }
        String limit = Stream.concat(
                        headers.stream().map(row -> row.path("key").asText()),
                        Stream.of(GroupSample.limit(select, claim)))
                .min(Comparator.naturalOrder())
                .orElseThrow();
        String isWhole = "(md5(key) < %s OR key IN (SELECT unnest(%s)))"
                .formatted(ScratchDatabase.quote(limit), ScratchDatabase.list(GroupSample.pageKeys(select, claim)));
        // A group that only some sites kept has at least what they say, which can be enough to refute a ranking.
        List<JsonNode> expected = duck.rows(merged(select, select.ranking().isPresent() ? "true" : isWhole));
        ClaimedFinal kept = GroupSample.keep(select, claim, hash -> hash.compareTo(limit) < 0);
        ValueComparison.difference(expected, kept.rows())
                .ifPresent(difference -> findings.violation("final-wrong", claim.label() + ": " + difference));
        findings.count("final rows checked", kept.rows().size());
        boolean isProven = limit.equals(GroupSample.NO_LIMIT) || noOtherCanRank(select, isWhole);
        findings.count(isProven ? CHECKED_WHOLE : CHECKED_BY_SAMPLE, 1);
    }

    @Override
    public void close() throws IOException, SQLException {
        duck.close();
    }

    private String merged(SelectClauses select, String condition) {
        String keys = IntStream.range(0, select.keys().size())
                .mapToObj(index -> "split_part(key, chr(31), %d)::%s AS %s, "
                        .formatted(
                                index + 1,
                                ScratchDatabase.type(
                                        schema.column(select.keys().get(index)).orElseThrow()),
                                select.keys().get(index)))
                .collect(Collectors.joining());
        String table = """
                (SELECT %s part, value, weight,
                    sum(weight) OVER (PARTITION BY key, part ORDER BY value) AS running_weight,
                    sum(weight) OVER (PARTITION BY key, part) AS total_weight
                FROM parts WHERE part <> %d AND %s)""".formatted(keys, SiteReduction.HEADER, condition);
        return select.withAggregates(TwoStepAggregate::merged).over(table);
    }

    /**
     * Whether every group that is not whole stays below the last place, even with the caps of the sites that lack it.
     */
    private boolean noOtherCanRank(SelectClauses select, String isWhole) throws SQLException {
        Optional<TwoStepAggregate> ranking = select.ranking();
        if (ranking.isEmpty()) {
            return false;
        }
        return duck.rows("""
                        WITH caps AS (SELECT site, value AS cap FROM parts WHERE part = %d),
                            totals AS (SELECT key, sum(value) AS low, sum(value - cap) AS above_caps, %s AS is_whole
                                FROM parts JOIN caps USING (site) WHERE part = %d GROUP BY key)
                        SELECT (SELECT sum(cap) FROM caps) + (SELECT greatest(0, max(above_caps)) FROM totals WHERE NOT is_whole)
                            < (SELECT low FROM totals WHERE is_whole ORDER BY low DESC LIMIT 1 OFFSET %s - 1) AS is_proven""".formatted(
                        SiteReduction.HEADER, isWhole, select.aggregates().indexOf(ranking.get()), select.limit()))
                .getFirst()
                .path("is_proven")
                .asBoolean();
    }
}
