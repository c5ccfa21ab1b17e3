package skycube.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import skycube.cube.KeyedTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.audit.Findings;
import skycube.lab.client.Fault;
import skycube.lab.light.TotalledBatches;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.testing.Slow;

/** The trials in small: a fiftieth of the traffic. */
class TrialTest {
    private static final Profile PROFILE = Profile.DEFAULT.withDomains(5_000);
    private static final List<TotalledBatches> REELS = List.of(new TotalledBatches(PROFILE, "reel", 4_000));
    private static final long USUAL_LINK = 2_500_000;

    @Test
    @Slow
    void askingForATopListCostsAFractionOfSendingItsViewWhole() {
        TrialMetricsCollector asked = run(setup(DesignVariant.BUILT, List.of(QueryMixGenerator.TOP), USUAL_LINK, 2));
        TrialMetricsCollector whole = run(setup(DesignVariant.WHOLE, List.of(QueryMixGenerator.TOP), USUAL_LINK, 2));

        assertThat(asked.siteKilobytes()).isLessThan(whole.siteKilobytes() / 4);
    }

    @Test
    @Slow
    void bothHubsChargeEachQueryForItsOrdersAndTailsAndTheChargesAddUpToTheLinksBytes() {
        String byDomain = "SELECT domain, %s AS n FROM requests GROUP BY domain";
        List<Query> queries = List.of(
                new Query("counts", byDomain.formatted("count(*)"), 30),
                new Query("twin", byDomain.formatted("count(*) + 1"), 30),
                new Query("sums", byDomain.formatted("sum(bytes)"), 30),
                new Query("p99", byDomain.formatted("quantile_disc(latency_us, 0.99)"), 30));
        var findings = new Findings();
        var trial = new Trial(setup(DesignVariant.BUILT, queries, USUAL_LINK, 2, "s0:flood=2@60+25"), findings);
        var _ = trial.run();

        assertThat(findings.examples()).isEmpty();
        assertThat(trial.meteredKilobytes(0, "twin")).isEqualTo(trial.meteredKilobytes(0, "counts"));
        for (int hub : List.of(0, 1)) {
            assertThat(queries.stream()
                            .mapToDouble(query -> trial.meteredKilobytes(hub, query.name()))
                            .sum())
                    .isCloseTo(trial.lastMinuteKilobytes(), withinPercentage(5));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FILTER (WHERE status >= 500) / count(*) > 0.2",
                "100 * count(*) FILTER (WHERE status >= 500) > 20 * count(*)",
                "count(*) FILTER (WHERE status < 500) / count(*) < 0.8",
                "avg(latency_us) > 500000",
                "percentile_disc(0.9) WITHIN GROUP (ORDER BY latency_us) > 2000000"
            })
    @Slow
    void aRuleOnARatioCostsAFractionOfSendingItsViewWhole(String condition) {
        List<Query> rule = having("count(*) >= 20 AND " + condition);

        TrialMetricsCollector asked = run(setup(DesignVariant.BUILT, rule, USUAL_LINK, 2));
        TrialMetricsCollector whole = run(setup(DesignVariant.WHOLE, rule, USUAL_LINK, 2));

        assertThat(asked.siteKilobytes()).isLessThan(whole.siteKilobytes() / 2);
    }

    @Test
    @Slow
    void percentilesCostAFractionOfTheirWholeHistogramsAndFollowAShift() {
        String sql =
                "SELECT section, percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_us) AS p50 FROM requests GROUP BY section";
        var listing = new Query("listing", sql, 30);
        // A ranking over the same view wants every bucket.
        var ranking = new Query("ranking", sql + " ORDER BY section LIMIT 100", 30);
        // A flood's requests are quick, and so take this median far out of its band.
        var shifting = new Query("shifting", "SELECT median(latency_us) FROM requests WHERE status >= 400", 10);

        TrialMetricsCollector banded =
                run(setup(DesignVariant.BUILT, List.of(listing, shifting), USUAL_LINK, 3, "sites:flood=0.2@62+95"));
        TrialMetricsCollector whole = run(setup(
                DesignVariant.BUILT, List.of(listing, ranking, shifting), USUAL_LINK, 3, "sites:flood=0.2@62+95"));

        assertThat(banded.siteKilobytes()).isLessThan(whole.siteKilobytes() - 5);
        assertThat(banded.stalestMillis()).isLessThan(8_000);
    }

    @Test
    @Slow
    void aFloodStaysUnderAFloorThatMostOtherGroupsPass() {
        List<Query> floor = having("count(*) >= 10");

        TrialMetricsCollector flooded = run(setup(DesignVariant.BUILT, floor, USUAL_LINK, 3, "sites:flood=0.2@60+120"));
        TrialMetricsCollector calmListing = run(setup(DesignVariant.WHOLE, floor, USUAL_LINK, 3));

        assertThat(flooded.siteKilobytes()).isLessThan(1.5 * calmListing.siteKilobytes());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"count(*) >= 2", "count(*) >= 2 AND count(*) FILTER (WHERE status >= 400) / count(*) > 0.9"})
    @Slow
    void aFloodsNamesStayUnderAFloorThatOneRecordAtEachSiteWouldReach(String condition) {
        TrialMetricsCollector score =
                run(setup(DesignVariant.BUILT, having(condition), USUAL_LINK, 1, "sites:flood=1@0+60"));

        // A name takes over five bytes. A fifth of the 240,000 cross before the flood is noticed.
        assertThat(score.runKilobytes()).isLessThan(240 * 3);
    }

    @Test
    @Slow
    void aListingIsNotDegradedWhileTheNamesOfAnIdleSitesFirstRecordsCross() {
        // On this link the first names outlast the usual hold of 2 s, and no later refresh does.
        var setup = new Setup(
                "first names",
                DesignVariant.BUILT,
                Setup.layout(2, Schema.CDN),
                List.of(new TotalledBatches(Profile.DEFAULT.withDomains(40_000), "reel", 20_000)),
                List.of(new Query("listing", "SELECT domain, count(*) FROM requests GROUP BY domain", 60)),
                1,
                List.of(),
                28_000,
                60,
                1);
        var findings = new Findings();
        var trial = new Trial(setup, findings);

        assertThat(trial.run().stalestMillis()).isLessThan(15_000);
        assertThat(findings.examples()).isEmpty();
        assertThat(trial.degradedAnswers()).isZero();
    }

    @Test
    void answersBecomeFinalAfterASitesLeaderIsKilled() {
        TrialMetricsCollector score =
                run(setup(DesignVariant.BUILT, List.of(QueryMixGenerator.TOP), USUAL_LINK, 1, "s0:kill@20+20"));

        assertThat(score.stalestMillis()).isLessThan(15_000);
    }

    @Test
    @Slow
    void anUnreadQueryByClientIsRecountedOnFreshRecordsUnderAFloodOfPaths(@TempDir Path folder) throws IOException {
        Path names = Files.write(folder.resolve("names"), List.of("www.example.com", "img.example.org"));
        Path queries = Files.writeString(
                folder.resolve("queries"),
                "visits 60 bounded SELECT domain, client, count(*) AS n FROM requests GROUP BY domain, client");
        String options = "--fresh --clients --flood-of paths --read 0 --rate 200 --minutes 1 --case s0:flood@10+20";

        assertThat(new CommandLine(new TrialCommand())
                        .execute(Stream.concat(
                                        Stream.of(options.split(" ")),
                                        Stream.of("--names", names.toString(), "--queries", queries.toString()))
                                .toArray(String[]::new)))
                .isZero();
    }

    @Test
    @Slow
    void theRelaySparesASiteNearlyHalfOfItsBytes() {
        TrialMetricsCollector relayed = run(setup(DesignVariant.BUILT, QueryMixGenerator.HEADLINE, USUAL_LINK, 2));
        TrialMetricsCollector direct = run(setup(DesignVariant.BOTH_HUBS, QueryMixGenerator.HEADLINE, USUAL_LINK, 2));

        assertThat(relayed.siteKilobytes()).isLessThan(0.6 * direct.siteKilobytes());
    }

    @Test
    @Slow
    void bothHubsStayFreshWhenFloodsOverfillTheRelay() {
        TrialMetricsCollector score = run(setup(
                DesignVariant.BUILT,
                QueryMixGenerator.HEADLINE,
                USUAL_LINK,
                1,
                "sites:flood=0.5@10+50",
                "hubs:squeeze=0.005@10+50"));

        assertThat(score.stalestMillis()).isLessThan(15_000);
        assertThat(score.longestQueueBytes()).isLessThan(USUAL_LINK / 10);
    }

    @Test
    @Slow
    void aLadderOfLevelsGivesRightAnswersToo() {
        // Each run checks its answers. The larger flood waits for its tail, and so leaves the link idle.
        var _ = run(setup(
                DesignVariant.LADDER,
                QueryMixGenerator.HEADLINE,
                USUAL_LINK,
                1,
                "s0:flood=1@10+50",
                "s0:squeeze=0.008@10+50"));
        TrialMetricsCollector score = run(setup(
                DesignVariant.LADDER,
                QueryMixGenerator.HEADLINE,
                USUAL_LINK,
                1,
                "s0:flood=0.25@10+50",
                "s0:squeeze=0.002@10+50"));

        assertThat(score.use()).isBetween(0.3, 1.0);
    }

    @Test
    @Slow
    void theStatusForetellsABackfillWithinAFactorOfTwo() {
        TrialMetricsCollector score = run(setup(
                DesignVariant.BUILT, QueryMixGenerator.HEADLINE, 20_000, 10, "s0:flood=0.1@0+600", "s0:cut@60+540"));

        // It needs a first past window to learn from, and the last seconds go on rounds of asks.
        assertThat(score.forecasts().stream()
                        .filter(forecast -> forecast.afterMillis() >= 15_000 && forecast.actualMillis() >= 15_000))
                .hasSizeGreaterThan(20)
                .allSatisfy(forecast -> {
                    assertThat(forecast.backlogBytes())
                            .isBetween(forecast.actualBytes() / 2, forecast.actualBytes() * 2);
                    assertThat(forecast.millisToFinal())
                            .isBetween(forecast.actualMillis() / 2, forecast.actualMillis() * 2);
                });
    }

    @Test
    void aRecountObjectsToAnAnswerThatLacksOneBatch() {
        Setup setup = setup(DesignVariant.BUILT, List.of(QueryMixGenerator.TOP), USUAL_LINK, 1);
        Plan plan = Plan.compile(Schema.CDN, QueryMixGenerator.TOP.sql());
        var window = new Span(Setup.START, Setup.START + 60_000);
        long through = window.end() / 1_000;
        KeyedTotals cells = setup.cube(setup.layout().sites().getFirst(), Runnable::run, () -> 0)
                .totals(plan.view(), window, through - 1)
                .groups();
        long[][] totals = IntStream.range(0, cells.width())
                .mapToObj(slot -> IntStream.range(0, cells.size())
                        .mapToLong(row -> cells.get(row, slot))
                        .toArray())
                .toArray(long[][]::new);
        Result rows = plan.evaluate(new BoundedGroups(cells.keys(), totals, totals, null));
        LongFunction<Optional<String>> objection = claimed -> {
            var answer = new Answer(
                    window,
                    "",
                    false,
                    true,
                    List.of(new Answer.Coverage("s0", claimed, false, 0, Set.of())),
                    List.of(),
                    List.of(),
                    plan.outputs(),
                    rows,
                    null,
                    List.of(),
                    List.of());
            return new ReferenceAnswerCalculator(plan, answer, setup).objection(answer);
        };

        assertThat(objection.apply(through - 1)).isEmpty();
        assertThat(objection.apply(through)).isPresent();
    }

    @Test
    @Slow
    void theFinalsOfACutQueryAreComparedWithDuckDbOverTheRecords() throws Exception {
        String sql = "SELECT region, status, count(DISTINCT domain) AS n FROM requests GROUP BY ALL";
        TrialCutQuery right =
                TrialCutQuery.of(Schema.CDN, new Query("n", sql, 60)).orElseThrow();
        var wrong = new TrialCutQuery(new Query("n", sql.replace("domain", "path"), 60), right.cut(), right.plans());
        var findings = new Findings();
        Setup setup = setup(DesignVariant.BUILT, right.parts(), USUAL_LINK, 1);
        var trial = new Trial(setup, findings);
        trial.run();

        try (var recount = new CutQueryRecount()) {
            recount.check(setup, trial, List.of(right, wrong), findings);
        }

        assertThat(findings.counted("finals of cut queries recounted")).isEqualTo(2);
        assertThat(findings.examples()).singleElement().asString().startsWith("wrong: n ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"arg_min(path, latency_us)", "arg_max(path, bytes / latency_us)"})
    @Slow
    void pickingOnePathCostsAFractionOfSendingThemAll(String value) {
        var query = new Query("pick", "SELECT " + value + " FROM requests", 60);
        List<Query> parts = TrialCutQuery.of(Schema.CDN, query).orElseThrow().parts();

        // All of a minute's paths take over 300 kB.
        assertThat(run(setup(DesignVariant.BUILT, parts, USUAL_LINK, 1)).runKilobytes())
                .isLessThan(60);
    }

    private static List<Query> having(String condition) {
        return List.of(new Query(
                "rule", "SELECT domain, count(*) AS n FROM requests GROUP BY domain HAVING " + condition, 60));
    }

    private static Setup setup(DesignVariant design, List<Query> queries, long link, int minutes, String... faults) {
        return new Setup(
                design.word(),
                design,
                Setup.layout(2, Schema.CDN),
                REELS,
                queries,
                queries.size(),
                Stream.of(faults).map(Fault::parse).toList(),
                link,
                60 * minutes,
                1);
    }

    private static TrialMetricsCollector run(Setup setup) {
        var findings = new Findings();
        TrialMetricsCollector score = new Trial(setup, findings).run();
        assertThat(findings.examples()).isEmpty();
        assertThat(findings.counted("final answers recounted")).isPositive();
        return score;
    }
}
