package skycube.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.lab.traffic.Traffic;
import skycube.testing.Slow;

/** The audit is trusted to judge, so each of its ways must pass right answers and catch planted wrong ones. */
class AuditTest {
    private static final Profile PROFILE = Profile.DEFAULT.withDomains(3_000);
    private static final List<SiteLocation> PLACES = List.of(
            new SiteLocation("fra", "europe"), new SiteLocation("ams", "europe"), new SiteLocation("gru", "americas"));
    private static final Span WINDOW = new Span(1_800_000_000_000L, 1_800_000_060_000L);
    private static final RegisteredQuery ERRORS =
            new RegisteredQuery("errors", QueryMixGenerator.ERRORS.sql(), 60_000, 60_000, 0);

    @TempDir
    static Path folder;

    private static RawRecords truth;

    private final Findings findings = new Findings();

    @BeforeAll
    static void loadRecords() throws Exception {
        truth = new RawRecords(Schema.CDN, folder);
        for (SiteLocation place : PLACES) {
            String lines =
                    new String(new Traffic(PROFILE, place.site()).lines(30_000, WINDOW.start(), WINDOW.end()), UTF_8);
            truth.add(
                    place,
                    new ByteArrayInputStream(lines.replace("{\"ts\":", "{\"position\":5,\"booked\":")
                            .getBytes(UTF_8)));
        }
    }

    @AfterAll
    static void dropRecords() throws Exception {
        truth.close();
    }

    @Test
    @Slow
    void twoStepsAgreeWithOneOnTheOperatorsQueries() throws Exception {
        var claims = new ArrayList<ClaimedFinal>();
        for (Query query : QueryMixGenerator.mix(80, PROFILE, PLACES)) {
            claims.add(claim(query.name(), query.sql()));
        }
        claims.add(
                claim(
                        "odd",
                        "SELECT status, min(bytes) FILTER (WHERE path LIKE '%(, FROM %') AS none, count(*) / count(*) FILTER (WHERE status = 200) AS share, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) / 2 AS half FROM requests GROUP BY status"));

        inTwoSteps(claims);

        assertThat(findings.examples()).isEmpty();
        assertThat(findings.counted(ReductionMerger.CHECKED_WHOLE)).isGreaterThan(70);
        assertThat(findings.counted(ReductionMerger.CHECKED_BY_SAMPLE)).isPositive();
    }

    @Test
    void bothWaysCatchAWrongValueAMissingLeaderAndAPercentileThatIsOffByOne() throws Exception {
        ClaimedFinal errors = claim("errors", QueryMixGenerator.ERRORS.sql());
        ClaimedFinal leaders = claim("leaders", QueryMixGenerator.TOP.sql().replace("100", "101"));
        List<ClaimedFinal> wrong = List.of(
                changed(errors, "requests"),
                new ClaimedFinal(
                        "top",
                        QueryMixGenerator.TOP.sql(),
                        WINDOW,
                        leaders.sites(),
                        leaders.rows().subList(1, 101)),
                changed(claim("latency", QueryMixGenerator.LATENCY.sql()), "p99"));

        inTwoSteps(wrong);
        var inOneStep = new Findings();
        for (ClaimedFinal claim : wrong) {
            new AnswerChecker(truth, inOneStep).checkFinal(claim);
        }

        assertThat(findings.examples()).hasSize(3).allMatch(example -> example.startsWith("final-wrong"));
        assertThat(inOneStep.examples()).hasSize(3).allMatch(example -> example.startsWith("final-wrong"));
    }

    @Test
    void boundsPassOnlyIfTheyHoldTheTruth() throws Exception {
        JsonNode row = claim("errors", ERRORS.sql()).rows().getFirst();
        long requests = row.path("requests").asLong();
        var answers = new AnswerChecker(truth, findings);

        answers.checkOpen(ERRORS, degraded(row, requests, 90_000));
        assertThat(findings.examples()).isEmpty();

        answers.checkOpen(ERRORS, degraded(row, requests + 1, 90_000));
        answers.checkOpen(ERRORS, degraded(row, requests, 10));
        assertThat(findings.examples())
                .extracting(example -> example.split(":")[0])
                .containsExactly("bounds", "unlisted");
    }

    @Test
    void aFirstPageByKeysMaySkipOnlyRowsThatUnlistedAllows() throws Exception {
        ObjectNode page =
                (ObjectNode) degraded(claim("errors", ERRORS.sql()).rows().get(1), 1, 0);

        new AnswerChecker(truth, findings).checkOpen(ERRORS, page.put("cursor", "more"));

        assertThat(findings.examples()).singleElement().asString().startsWith("unlisted");
    }

    @Test
    void anExactFirstPageMustCountAllRows() throws Exception {
        List<JsonNode> rows = claim("errors", ERRORS.sql()).rows();
        ObjectNode page = ((ObjectNode) degraded(rows.getFirst(), 1, 0))
                .put("exact", true)
                .put("cursor", "more");
        var answers = new AnswerChecker(truth, findings);

        answers.checkOpen(ERRORS, page.put("row_count", rows.size()));
        assertThat(findings.examples()).isEmpty();

        answers.checkOpen(ERRORS, page.put("row_count", rows.size() - 1));
        assertThat(findings.examples()).singleElement().asString().startsWith("exact-wrong");
    }

    @Test
    void aBatchThatIsShortOrHasNoReceiptIsFound() throws Exception {
        truth.checkReceipts("fra", List.of(receipt(5, 30_000)), WINDOW, findings);
        assertThat(findings.examples()).isEmpty();

        truth.checkReceipts("fra", List.of(receipt(5, 30_001)), WINDOW, findings);
        truth.checkReceipts("fra", List.of(), WINDOW, findings);
        assertThat(findings.examples()).hasSize(2);
    }

    private static Receipt receipt(long position, long saved) {
        return new Receipt(position, WINDOW.start(), WINDOW.end(), 0, 0, 0, saved, 0);
    }

    private static JsonNode degraded(JsonNode row, long lowestRequests, long unlistedRequests) throws IOException {
        ObjectNode bounded = row.deepCopy();
        bounded.withObject("_bounds").withArray("requests").add(lowestRequests).addNull();
        return NodeHttpClient.JSON.readTree("""
                {"window": {"start": %d}, "sites": {"fra": {"through": 5}, "ams": {"through": 5}, "gru": {"through": 5}},
                 "rows": [%s], "unlisted": {"requests": [1, %d]}}""".formatted(WINDOW.start(), bounded, unlistedRequests));
    }

    private static ClaimedFinal claim(String name, String sql) throws SQLException {
        return new ClaimedFinal(
                name,
                sql,
                WINDOW,
                PLACES.stream().map(SiteLocation::site).toList(),
                truth.rows(SelectClauses.parse(sql), WINDOW));
    }

    private static ClaimedFinal changed(ClaimedFinal claim, String column) {
        ObjectNode row = (ObjectNode) claim.rows().getFirst();
        row.put(column, row.path(column).asLong() + 1);
        return claim;
    }

    private void inTwoSteps(List<ClaimedFinal> claims) throws Exception {
        Path files = Files.createTempDirectory(folder, "run");
        for (SiteLocation place : PLACES) {
            var reduction = new SiteReduction(truth, place.site());
            for (ClaimedFinal claim : claims) {
                reduction.add(claim);
            }
            reduction.write(files.resolve(place.site() + SiteReduction.SUFFIX));
        }
        try (var file = new ClaimedFinalsFile(files.resolve(ClaimedFinalsFile.NAME))) {
            for (ClaimedFinal claim : claims) {
                file.add(claim);
            }
        }
        Audit.merge(Schema.CDN, files, folder, findings);
    }
}
