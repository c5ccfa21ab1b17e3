package skycube.lab.sim;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.cut.TableName;
import skycube.outer.hub.AnswersTable;
import skycube.sql.Row;
import skycube.sql.SqlException;
import skycube.testing.Slow;
import skycube.wire.AlertRule;
import skycube.wire.QueryOptions;
import skycube.wire.Replacement.Stage;

/** Standing queries over answers, through the changes of their sources and of the fleet. */
class DerivedQueriesTest {
    private static final String HEALTH =
            "SELECT domain, count(*) AS hits, countif(status >= 500) AS errors FROM requests GROUP BY domain";
    private static final String SUMS =
            "SELECT domain, sum(hits) AS n FROM answers.health WHERE window_end > now() - INTERVAL 1 MINUTE GROUP BY 1";
    private static final String TOTAL = "SELECT sum(hits) AS n FROM answers.health";
    private static final long HOUR_MILLIS = 3_600_000;
    private static final TrafficSettings MANY_DOMAINS = new TrafficSettings(20, 2_000, 0, false, 45);

    private TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(20, 4, 1, false, 45));
    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];

    @Test
    @Slow
    void aSourceKeepsWhatItsReadersNeedAndARefusalChangesNothing() throws Exception {
        put("health", HEALTH);
        put("sums", SUMS);
        client(EAST).register(rule("rule", "SELECT domain FROM answers.sums GROUP BY 1 HAVING sum(n) > 9"), false);
        var before = List.copyOf(hubs.hub(EAST).histories().all());

        assertThat(delete(WEST, "health")).isEqualTo(DeletionResult.READ_BY_ANOTHER);
        assertRefused(request("health", HEALTH.replace("AS hits", "AS calls")), "reads the column \"hits\"");
        assertRefused(request("health", HEALTH.replace("count(*) AS", "-count(*) AS")), "reads the column \"hits\"");
        assertRefused(request("health", "SELECT domain, sum(n) AS hits FROM answers.sums GROUP BY 1"), "cycle");
        assertRefused(request("sums", "SELECT domain, sum(n) AS n FROM answers.sums GROUP BY 1"), "cycle");
        assertRefused(onDemand(request("health", HEALTH)), "cannot be on demand");
        assertThat(hubs.hub(EAST).histories().all()).containsExactlyElementsOf(before);

        assertThat(client(EAST).register(request("health", HEALTH.replace("AS errors", "AS failures")), true))
                .isInstanceOf(RegistrationResult.Registered.class);
        for (String name : List.of("rule", "sums", "health")) {
            assertThat(delete(WEST, name)).isEqualTo(DeletionResult.DELETED);
        }
    }

    @ParameterizedTest
    @CsvSource({"10, VALUE", "11, TOTAL"})
    @Slow
    void aReadersSumIsStoredAsATotalOnlyOnceNoHubCanBeRolledBack(int format, String role) throws Exception {
        hubs = new TwoHubs(new UnconfirmedRelease(format));
        put("health", HEALTH);
        put("sums", SUMS);
        put("total", "SELECT sum(n) AS n FROM answers.sums");

        assertThat(hubs.hub(EAST)
                        .definition("total")
                        .orElseThrow()
                        .cut()
                        .orElseThrow()
                        .description())
                .contains("{\"name\":\"n\",\"type\":\"HUGEINT\",\"role\":\"" + role);
    }

    @Test
    @Slow
    void aRuleCannotReadAQueryOnDemandEvenThroughAnother() throws Exception {
        client(EAST).register(onDemand(request("health", HEALTH)), false);
        put("sums", SUMS);

        assertThatThrownBy(() -> client(EAST).register(rule("rule", "SELECT sum(n) FROM answers.sums"), false))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("answers.health, which is on demand");
    }

    /** The change is made that many milliseconds after the reader's request. */
    @ParameterizedTest
    @CsvSource({
        "0, true, true",
        "60, true, true",
        "150, true, true",
        "400, true, true",
        "0, false, true",
        "150, false, true",
        "0, true, false",
        "150, false, false"
    })
    @Slow
    void aNewReaderAndAChangeOfItsSourceAtTheOtherHubNeverBothSucceed(
            long delay, boolean areHubsInTouch, boolean deletes) throws Exception {
        put("health", HEALTH);
        hubs.run(2);
        if (!areHubsInTouch) {
            hubs.cut(EAST, "west");
            hubs.run(20);
        }
        var isChanged = new AtomicBoolean();
        SimulatedSqlClient west = client(WEST);
        hubs.world()
                .timeline()
                .after(
                        delay,
                        () -> west.start(() -> isChanged.set(
                                deletes
                                        ? west.await(0, (it, now) -> it.delete("health", OptionalLong.empty(), now))
                                                == DeletionResult.DELETED
                                        : succeeds(west, request("health", TwoHubs.COUNT), true))));

        boolean isAdded = succeeds(client(EAST), request("sums", SUMS), false);
        hubs.reconnect(EAST);

        assertThat(isAdded && isChanged.get()).isFalse();
        assertThat(hubs.hub(WEST).definition("sums").isPresent()).isEqualTo(isAdded);
    }

    @Test
    @Slow
    void anAbsentSiteIsNamedAndCostsNoReadingAndItsWindowsBecomeFinalAtItsReturn() throws Exception {
        put("health", HEALTH);
        put("total", TOTAL);
        List<Answer> followed = client(EAST).follow("total");
        hubs.runUntil(60);
        hubs.stopSite(1);
        hubs.runUntil(150);
        long early = callsInAMinute();
        hubs.runUntil(400);

        assertThat(callsInAMinute()).isLessThan(early * 5 / 4);
        assertThat(hubs.hub(EAST).windowCounts().parked()).isGreaterThan(25);
        assertThat(followed.getLast().missing()).containsExactly("s1");
        assertThat(followed.subList(followed.size() - 10, followed.size()))
                .filteredOn(Answer::exact)
                .hasSizeGreaterThan(5);
        hubs.world().sites().get(1).nodes().forEach(SimulatedNode::start);
        hubs.run(120);
        assertThat(followed.stream()
                        .filter(Answer::isFinal)
                        .map(answer -> answer.window().start()))
                .doesNotHaveDuplicates()
                .containsAll(LongStream.range(3, 50)
                        .mapToObj(window -> at(10 * (int) window))
                        .toList());
        assertThat(valuesOf(client(WEST).read("total", at(390), null)))
                .isEqualTo(valuesOf(client(WEST).askOnce("SELECT count(*) FROM requests", new Span(at(0), at(400)))));
    }

    @Test
    @Slow
    void aDrainAndAWriteOffLetWindowsBecomeFinalAndAreNamed() throws Exception {
        put("health", HEALTH);
        put("sums", SUMS);
        long askedAt = hubs.world().timeline().now();
        hubs.producer(2).history().onDrainAsked(askedAt, askedAt + 120_000);
        hubs.call(EAST, (hub, now) -> hub.drain("s2", 120_000, now));
        hubs.runUntil(200);
        hubs.stopSite(1);
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(190), now));
        hubs.run(60);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(client(hub).read("sums", at(110), null))
                    .matches(Answer::isFinal)
                    .extracting(Answer::drained)
                    .isEqualTo(List.of("s2"));
            assertThat(client(hub).read("sums", at(220), null))
                    .matches(Answer::isFinal)
                    .extracting(Answer::writtenOff)
                    .isEqualTo(List.of("s1"));
        }
        assertThat(client(EAST)
                        .askOnce("SELECT count(*) FROM answers.health", new Span(at(60), at(120)))
                        .drained())
                .containsExactly("s2");
    }

    /** The site is switched off within the window in which its drain begins. */
    @Test
    @Slow
    void aRuleThatLooksBackDoesWithoutADrainedSiteThatOtherReadersStillName() throws Exception {
        client(EAST)
                .register(
                        new QueryRequest(
                                "health", HEALTH, 60_000, 60_000, 5_000, false, OptionalLong.of(at(0)), "test"),
                        false);
        put("total", TOTAL);
        hubs.runUntil(75);
        long askedAt = hubs.world().timeline().now();
        hubs.producer(2).history().onDrainAsked(askedAt, askedAt + 600_000);
        hubs.call(EAST, (hub, now) -> hub.drain("s2", 600_000, now));
        hubs.runUntil(105);
        hubs.stopSite(2);
        hubs.runUntil(185);
        List<Answer> ofRule = client(EAST).follow("total", false);
        hubs.run(30);

        assertThat(client(EAST).read("total", at(190), null).missing()).containsExactly("s2");
        Answer judged = ofRule.stream()
                .filter(answer -> answer.window().start() == at(190))
                .toList()
                .getLast();
        assertThat(judged.missing()).isEmpty();
        assertThat(judged.drained()).containsExactly("s2");
        assertThat(judged.sites()).hasSize(2).allMatch(Answer.Coverage::complete);
    }

    @Test
    @Slow
    void aReplacedReaderKeepsItsFinalsAndItsStream() throws Exception {
        put("health", HEALTH);
        put("sums", SUMS);
        List<Answer> followed = client(EAST).follow("sums");
        hubs.runUntil(60);
        Answer old = client(WEST).read("sums", at(30), null);

        client(WEST).register(request("sums", SUMS.replace("sum(hits)", "-sum(hits)")), true);
        hubs.runUntil(150);

        assertThat(valuesOf(client(EAST).read("sums", at(30), null)))
                .isNotEmpty()
                .isEqualTo(valuesOf(old));
        assertThat(followed.stream()
                        .filter(Answer::isFinal)
                        .map(answer -> answer.window().start()))
                .containsSubsequence(LongStream.range(3, 14)
                        .mapToObj(window -> at(10 * (int) window))
                        .toList());
        assertThat(valuesOf(client(EAST)
                        .askOnce(
                                "SELECT DISTINCT sign(n)::BIGINT FROM answers.sums ORDER BY 1",
                                new Span(at(0), at(130)))))
                .containsExactly(List.of(-1L), List.of(1L));
    }

    @Test
    @Slow
    void aStreamThatOutlivesADefinitionGetsTheNextOnesFirstWindowAtOnce() throws Exception {
        put("health", HEALTH);
        client(EAST).register(everyFiveSeconds("total", TOTAL), false);
        List<Answer> followed = client(EAST).follow("total");
        hubs.runUntil(63);
        client(EAST).register(everyFiveSeconds("total", TOTAL + " WHERE hits > 0"), true);
        hubs.runUntil(67);

        assertThat(hubs.hub(EAST).definition("total").orElseThrow().windows().first())
                .isEqualTo(at(65));
        assertThat(followed).anyMatch(answer -> answer.window().start() == at(65));
    }

    @Test
    @Slow
    void aFinalOutlivesTheWindowsThatItReadAlsoAtAnEmptiedHubAndOneThatWasAskedForTooLateIsMarked() throws Exception {
        hubs.keepFinalsFor(Duration.ofHours(4));
        client(EAST).makingFinals();
        client(EAST).register(hourly("health", HEALTH), false);
        client(EAST).register(hourly("total", "SELECT sum(hits) FROM answers.health"), false);
        client(EAST).register(hourly("unread", "SELECT sum(errors) FROM answers.health"), false);
        leapTo(3 * HOUR_MILLIS);
        Answer made = client(EAST).read("total", at(2 * 3_600), null);
        leapTo(6 * HOUR_MILLIS);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(60);
        client(EAST).register(hourly("late", "SELECT max(errors) FROM answers.health"), false);

        assertThat(hubs.read(WEST, "health", 0)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(made.isFinal()).isTrue();
        for (int hub : List.of(EAST, WEST)) {
            assertThat(client(hub).read("total", at(2 * 3_600), null))
                    .matches(Answer::isFinal)
                    .extracting(DerivedQueriesTest::valuesOf)
                    .isEqualTo(valuesOf(made));
            assertThat(client(hub).read("total", at(5 * 3_600), null).isFinal()).isTrue();
            assertThat(client(hub).read("unread", at(2 * 3_600), null).isFinal())
                    .isTrue();
            Answer late = client(hub).read("late", at(2 * 3_600), null);
            assertThat(late.isFinal()).isFalse();
            assertThat(late.sites()).isNotEmpty().allMatch(Answer.Coverage::dataLoss);
        }
    }

    @Test
    @Slow
    void aRatioIsSurelyOverItsThresholdWhileSitesWithholdAFlood() throws Exception {
        client(EAST)
                .register(
                        new QueryRequest("health", HEALTH, 60_000, 60_000, 2_000, true, OptionalLong.of(at(0)), "test"),
                        false);
        client(EAST)
                .register(
                        new QueryRequest("burn", """
                SELECT domain, sum(errors) FILTER (recent) / sum(hits) FILTER (recent) AS rate
                FROM (SELECT *, window_end > now() - INTERVAL 5 MINUTE AS recent FROM answers.health) GROUP BY 1 HAVING rate > 0.05 AND sum(hits) > 100""", 60_000, 60_000, 2_000, false, OptionalLong.of(at(0)), "test"),
                        false);
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setFlood(400));
        hubs.runUntil(100);

        Answer open = client(EAST).read("burn", at(60), null);

        assertThat(open.exact()).isFalse();
        assertThat(open.rows().page(0, open.rows().count())).isNotEmpty().allSatisfy(row -> {
            assertThat(row.maybe()).isFalse();
            assertThat(((Row.Bounded) row.values().get(1)).high().doubleValue()).isLessThan(0.5);
        });
    }

    /** The exact windows of a span are merged into one row for each group, which must not pass for a row of the window with unlisted groups. */
    @ParameterizedTest
    @ValueSource(ints = {70, 80})
    @Slow
    void aSumAllowsForWhatAWindowLeavesUnlistedWhereverThatWindowIsInItsSpan(int start) throws Exception {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(20, 3_000, 1, false, 45));
        client(EAST)
                .register(
                        new QueryRequest("health", HEALTH, 10_000, 10_000, 5_000, true, OptionalLong.of(at(0)), "test"),
                        false);
        put("sums", SUMS);
        hubs.runUntil(30);
        hubs.producer(1).setFlood(1_000);
        hubs.runUntil(38);
        hubs.separate("s1", "east", "west");
        hubs.producer(1).setFlood(0);
        hubs.runUntil(start + 15);

        Answer answer = client(EAST).read("sums", at(start), null);

        assertThat(hubs.answer(EAST, "health", 30).unlisted()).isNotNull();
        Map<String, Long> truth = coveredBy(answer, new Span(at(start - 50), at(start + 10)))
                .collect(groupingBy(LoggedRequest::domain, counting()));
        assertThat(answer.rows().page(0, answer.rows().count())).isNotEmpty().allSatisfy(row -> {
            Row.Bounded bounds = boundsOf(answer, row.values().get(1));
            assertThat(truth.getOrDefault(row.values().getFirst().shown(), 0L))
                    .isBetween(bounds.low().longValue(), bounds.high().longValue());
        });
    }

    @Test
    @Slow
    void aQuestionIsToBeAskedAgainIfAReplacementTakesAWindowWhileItIsRead() throws Exception {
        put("health", HEALTH);
        hubs.runUntil(32);
        var before = AnswersTable.catalog(client(EAST), client(EAST).standing(), ReaderScope.EVERYTHING)
                .find(new TableName("answers", "health"));
        client(EAST).register(request("health", HEALTH.replace(">= 500", ">= 400")), true);
        hubs.runUntil(45);

        assertThatThrownBy(() -> client(EAST).askOnce(TOTAL, new Span(at(0), at(50)), _ -> before))
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).isEqualTo(UnansweredException.Reason.NOT_YET));
    }

    @Test
    @Slow
    void aHubThatHearsNoSiteMakesNoFinalSinceTheQueryMayHaveBeenReplaced() throws Exception {
        client(EAST).register(hourly("health", HEALTH), false);
        put("sums", SUMS);
        hubs.runUntil(40);
        hubs.cutOff(WEST);
        client(EAST).register(request("sums", "SELECT count(*) FROM answers.health"), true);
        hubs.runUntil(100);

        assertThat(client(EAST).read("sums", at(70), null).isFinal()).isTrue();
        assertThat(client(WEST).read("sums", at(70), null).isFinal()).isFalse();
    }

    /** A rule's new windows do not wait for the end of its present one, so the edit of the source gives the reader more rows at once. */
    @ParameterizedTest
    @ValueSource(strings = {"sums", "health"})
    @Slow
    void aHubThatHearsOnlyASiteWithoutTheReplacementMakesNoFinalThatItWouldChange(String replaced) throws Exception {
        client(EAST).register(hourly("health", HEALTH), false);
        put("sums", SUMS);
        hubs.runUntil(40);
        hubs.cut(WEST, "east", "s0", "s1");
        hubs.cut(EAST, "s2");
        hubs.run(20);
        QueryRequest edit = replaced.equals("sums")
                ? request("sums", "SELECT count(*) FROM answers.health")
                : rule("health", HEALTH);
        assertThat(succeeds(client(EAST), edit, true)).isTrue();
        hubs.runUntil(130);

        assertThat(client(WEST).read("sums", at(100), null).isFinal()).isFalse();
        hubs.join("east", "s2");
        hubs.reconnect(WEST);
        assertThat(client(WEST).read("sums", at(100), null))
                .matches(Answer::isFinal)
                .extracting(DerivedQueriesTest::valuesOf)
                .isNotEqualTo(List.of())
                .isEqualTo(valuesOf(client(EAST).read("sums", at(100), null)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sums", "health"})
    @Slow
    void aProposalThatArrivesAfterAReadersFinalsAtTheOtherHubIsWithdrawn(String replaced) throws Exception {
        client(EAST).register(hourly("health", HEALTH), false);
        put("sums", SUMS);
        List<Answer> followed = client(WEST).follow("sums");
        hubs.runUntil(32);
        hubs.cutOffOnceItHas(EAST, Stage.PROPOSED);
        QueryRequest edit = replaced.equals("sums")
                ? request("sums", "SELECT count(*) FROM answers.health")
                : rule("health", HEALTH);
        assertThat(succeeds(client(EAST), edit, true)).isFalse();
        hubs.runUntil(100);
        assertThat(followed)
                .anyMatch(answer -> answer.isFinal() && answer.window().start() == at(70));
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.reconnect(EAST);
        hubs.run(30);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(client(hub).read("sums", at(70), null))
                    .matches(Answer::isFinal)
                    .extracting(DerivedQueriesTest::valuesOf)
                    .isEqualTo(List.of());
        }
    }

    @Test
    @Slow
    void aHubThatWasDownDoesNotWithdrawAReadersReplacementThatTheOtherHasConfirmed() throws Exception {
        put("health", HEALTH);
        put("sums", SUMS);
        hubs.runUntil(32);
        hubs.machine(WEST).kill();
        hubs.cutOffOnceItHas(EAST, Stage.CONFIRMED);
        succeeds(client(EAST), request("sums", "SELECT count(*) AS edited FROM answers.health"), true);
        hubs.runUntil(70);
        hubs.machine(WEST).start();
        hubs.run(60);

        assertThat(client(WEST).read("sums", at(50), null).columns()).containsExactly("edited");
    }

    @Test
    @Slow
    void anOpenAnswerIsTrueOfWhatItCoversWhileOlderWindowsAwaitTheirBackfill() throws Exception {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, MANY_DOMAINS);
        put("health", HEALTH);
        put("total", TOTAL);
        hubs.runUntil(45);
        hubs.separate("s1", "east", "west");
        hubs.runUntil(200);
        returnOnThinLink("s1");
        int lagging = 0;
        while (!siteIn(client(EAST).read("health", at(40), null), "s1").complete()) {
            hubs.world().timeline().runFor(50);
            readAndRecount("total", at(200));
            Answer asked = client(EAST).askOnce("SELECT sum(hits) FROM answers.health", new Span(at(0), at(210)));
            Answer.Coverage oldest = siteIn(client(EAST).read("health", at(40), null), "s1");
            if (!oldest.complete()) {
                assertThat(siteIn(asked, "s1").through()).isLessThanOrEqualTo(oldest.through());
                lagging += client(EAST).read("health", at(200), null).missing().isEmpty() ? 1 : 0;
            }
        }
        assertThat(lagging).as("reads amid the backfill").isPositive();
    }

    @Test
    @Slow
    void anOpenAnswerIsTrueOfWhatItCoversWhileAWindowLacksASiteAltogether() throws Exception {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, MANY_DOMAINS);
        hubs.runUntil(200);
        hubs.separate("s1", "east", "west");
        hubs.run(20);
        put("health", HEALTH);
        put("total", TOTAL);
        hubs.runUntil(228);
        returnOnThinLink("s1");
        LongSupplier lacking = () -> IntStream.rangeClosed(0, 22)
                .filter(window ->
                        hubs.answer(EAST, "health", 10 * window).sites().size() < 3)
                .count();
        hubs.runWhile(() -> lacking.getAsLong() == 23);
        assertThat(lacking.getAsLong()).as("windows that lack s1").isBetween(1L, 22L);

        Answer total = readAndRecount("total", at(220));

        assertThat(total.sites()).hasSize(3);
        assertThat(total.missing()).containsExactly("s1");
    }

    /** The source's windows are revised one after the other, and some records are booked before their windows begin. */
    @ParameterizedTest
    @ValueSource(
            strings = {TOTAL, "SELECT sum(hits + 0) AS n FROM answers.health", "SELECT sum(n) AS n FROM answers.chained"
            })
    @Slow
    void anOpenAnswerHasJustTheRecordsThatItCovers(String sql) throws Exception {
        client(EAST).register(everyFiveSeconds("health", HEALTH), false);
        client(EAST)
                .register(
                        everyFiveSeconds(
                                "chained",
                                "SELECT domain, sum(hits) AS n FROM answers.health WHERE window_end = now() GROUP BY 1"),
                        false);
        put("total", sql);
        hubs.runUntil(40);
        var answers = new ArrayList<Answer>();
        for (int step = 0; step < 60; step++) {
            hubs.world().timeline().runFor(330);
            answers.add(readAndRecount("total", (hubs.world().timeline().now() - 100) / 10_000 * 10_000));
            if (step > 0
                    && answers.get(step - 1).window().equals(answers.getLast().window())) {
                assertThat(boundsOf(answers.getLast()).low().longValue())
                        .isGreaterThanOrEqualTo(
                                boundsOf(answers.get(step - 1)).low().longValue());
            }
        }
        assertThat(answers).filteredOn(Answer::exact).hasSizeBetween(40, 59);
    }

    /** The second window of {@code recent} begins halfway through the reader's, and counts the records of its first half again. */
    @ParameterizedTest
    @ValueSource(strings = {"recent", "relayed"})
    @Slow
    void anOpenAnswerIsNotExactBeforeAllTheWindowsThatCountItsRecordsHaveBegun(String source) throws Exception {
        client(EAST).register(everyFiveSeconds("health", HEALTH), false);
        client(EAST).register(everyFiveSeconds("recent", SUMS), false);
        put("relayed", "SELECT sum(n) AS n FROM answers.recent WHERE window_end > now() - INTERVAL 10 SECOND");
        put(
                "total",
                "SELECT sum(n) AS n FROM answers.%s WHERE window_end > now() - INTERVAL 10 SECOND".formatted(source));
        hubs.runUntil(25);
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setQuiet(true));
        hubs.runUntil(43);
        Answer early = client(EAST).read("total", at(40), null);
        hubs.runUntil(48);
        Answer late = client(EAST).read("total", at(40), null);

        assertThat(late.exact()).isTrue();
        assertThat(early.exact()).isFalse();
        assertThat(boundsOf(early).low().longValue())
                .isBetween(1L, boundsOf(late).low().longValue() - 1);
        assertThat(boundsOf(early).high()).isNull();
    }

    /** The top row of an open window can lose its place, so only the final windows of that source give a lower bound. */
    @ParameterizedTest
    @CsvSource({"HAVING count(*) >= 2, true", "ORDER BY hits DESC LIMIT 2, false"})
    @Slow
    void aSumKeepsTheLowerBoundOfAllRowsThatNoRecordCanTakeAway(String clause, boolean keepsRows) throws Exception {
        client(EAST).register(everyFiveSeconds("health", HEALTH + " " + clause), false);
        put("total", TOTAL);
        hubs.runUntil(40);
        Number ofFinals = boundsOf(client(EAST).read("total", at(20), null)).low();
        long highest = ofFinals.longValue();
        int inexact = 0;
        for (int step = 0; step < 100; step++) {
            hubs.world().timeline().runFor(330);
            Answer answer = client(EAST).read("total", (hubs.world().timeline().now() - 100) / 10_000 * 10_000, null);
            assertThat(boundsOf(answer).low()).isNotNull();
            assertThat(boundsOf(answer).low().longValue()).isGreaterThanOrEqualTo(highest);
            highest = keepsRows ? boundsOf(answer).low().longValue() : highest;
            inexact += answer.exact() ? 0 : 1;
        }
        assertThat(inexact).isPositive();
    }

    /** West hears of the edit when the old definition has all its finals, and the new one has none. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Slow
    void aStreamAndARuleGetEveryFinalAlthoughTheirHubHearsLateOfAnEditOfTheSource(boolean isStream) throws Exception {
        client(EAST).register(everyFiveSeconds("health", HEALTH), false);
        client(EAST).register(everyFiveSeconds("sums", SUMS), false);
        var followed = new ArrayList<List<Answer>>();
        for (int second = 20; second < 25; second++) {
            hubs.runUntil(second);
            followed.add(client(WEST).follow("sums", isStream));
        }
        hubs.cutOff(WEST);
        hubs.runUntil(27);
        client(EAST).register(everyFiveSeconds("health", HEALTH.replace("500", "400")), true);
        hubs.runUntil(35);
        hubs.separate("s1", "east");
        hubs.runUntil(50);
        hubs.join("west", "east", "s0", "s2");
        hubs.runUntil(65);
        hubs.join("s1", "east", "west");
        hubs.runUntil(120);

        assertThat(followed)
                .allSatisfy(answers -> assertThat(answers.stream()
                                .filter(Answer::isFinal)
                                .map(answer -> answer.window().start()))
                        .containsAll(IntStream.range(5, 20)
                                .mapToObj(window -> at(5 * window))
                                .toList()));
    }

    @Test
    @Slow
    void aRuleGetsExactRowsFromWindowsAtDifferentPositionsAndAStreamGetsBounds() throws Exception {
        client(EAST).register(everyFiveSeconds("health", HEALTH), false);
        client(EAST)
                .register(
                        new QueryRequest(
                                "slow", TwoHubs.COUNT, 10_000, 10_000, 10_000, false, OptionalLong.of(at(0)), "test"),
                        false);
        put("share", "SELECT (SELECT sum(errors) FROM answers.health) / (SELECT sum(n) FROM answers.slow) AS share");
        hubs.runUntil(30);
        List<Answer> ofStream = client(EAST).follow("share");
        List<Answer> ofRule = client(EAST).follow("share", false);
        hubs.run(30);

        assertThat(ofStream).anyMatch(answer -> !answer.exact());
        assertThat(ofRule).hasSizeGreaterThan(5).allMatch(Answer::exact);
    }

    /** Reads a query that counts all records up to its window's end, and checks that against the receipts up to its {@code through}. */
    private Answer readAndRecount(String name, long start) throws InterruptedException {
        Answer answer = client(EAST).read(name, start, null);
        long covered = coveredBy(answer, new Span(at(0), answer.window().end())).count();
        Row.Bounded bounds = boundsOf(answer);
        assertThat(covered)
                .as("covered records")
                .isBetween(
                        bounds.low().longValue(),
                        bounds.high() == null ? Long.MAX_VALUE : bounds.high().longValue());
        return answer;
    }

    /** With {@link #MANY_DOMAINS}, its backlog then takes many frames. */
    private void returnOnThinLink(String site) {
        hubs.world().network().setRate(site, "east", 2_000);
        hubs.join(site, "east", "west");
    }

    private Stream<LoggedRequest> coveredBy(Answer answer, Span span) {
        return answer.sites().stream()
                .flatMap(
                        site -> hubs
                                .producer(Integer.parseInt(site.site().substring(1)))
                                .history()
                                .hits(span, site.through())
                                .stream());
    }

    private static Row.Bounded boundsOf(Answer answer) {
        return boundsOf(answer, answer.rows().page(0, 1).getFirst().values().getFirst());
    }

    private static Row.Bounded boundsOf(Answer answer, Row.Value value) {
        return !answer.exact() && value instanceof Row.Bounded bounds
                ? bounds
                : new Row.Bounded((Number) value.shown(), (Number) value.shown(), (Number) value.shown());
    }

    private static Answer.Coverage siteIn(Answer answer, String name) {
        return answer.sites().stream()
                .filter(site -> site.site().equals(name))
                .findFirst()
                .orElseThrow();
    }

    @Test
    @Slow
    void aFollowerGetsEveryFinalOfAnAbsenceThatIsLongerThanItRemembers() throws Exception {
        put("health", HEALTH);
        client(EAST)
                .register(
                        new QueryRequest(
                                "sums",
                                "SELECT sum(hits) FROM answers.health",
                                5_000,
                                5_000,
                                5_000,
                                false,
                                OptionalLong.empty(),
                                "test"),
                        false);
        hubs.runUntil(60);
        hubs.stopSite(1);
        leapTo(5_400_000);
        List<Answer> followed = client(EAST).follow("sums");
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(50), now));
        hubs.run(300);

        assertThat(followed.stream()
                        .filter(Answer::isFinal)
                        .map(answer -> answer.window().start()))
                .containsAll(LongStream.range(12, 1_120)
                        .mapToObj(window -> at(5 * (int) window))
                        .toList());
    }

    private long callsInAMinute() {
        long before = client(EAST).calls();
        hubs.run(60);
        return client(EAST).calls() - before;
    }

    private void leapTo(long millis) {
        hubs.runUntil(100);
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setQuiet(true));
        hubs.setAllClocksOff(at(100) + millis - hubs.world().timeline().now());
        hubs.run(120);
    }

    private static boolean succeeds(SimulatedSqlClient client, QueryRequest request, boolean replaces) {
        try {
            return client.register(request, replaces) instanceof RegistrationResult.Registered;
        } catch (UnansweredException | InterruptedException _) {
            return false;
        }
    }

    private void assertRefused(QueryRequest replacement, String reason) {
        assertThatThrownBy(() -> client(EAST).register(replacement, true))
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).isEqualTo(UnansweredException.Reason.CONFLICT))
                .hasMessageContaining(reason);
    }

    private DeletionResult delete(int at, String name) {
        return hubs.call(at, (hub, now) -> hub.delete(name, OptionalLong.empty(), now));
    }

    private void put(String name, String sql) throws InterruptedException {
        assertThat(client(EAST).register(request(name, sql), false)).isInstanceOf(RegistrationResult.Registered.class);
    }

    private static QueryRequest request(String name, String sql) {
        return new QueryRequest(name, sql, 10_000, 10_000, 5_000, false, OptionalLong.of(at(0)), "test");
    }

    private static QueryRequest everyFiveSeconds(String name, String sql) {
        return new QueryRequest(name, sql, 5_000, 5_000, 1_000, false, OptionalLong.of(at(0)), "test");
    }

    private static QueryRequest hourly(String name, String sql) {
        return new QueryRequest(name, sql, HOUR_MILLIS, HOUR_MILLIS, 5_000, false, OptionalLong.of(at(0)), "test");
    }

    private static QueryRequest rule(String name, String sql) {
        return new QueryRequest(
                name,
                sql,
                10_000,
                10_000,
                5_000,
                false,
                OptionalLong.empty(),
                "test",
                Optional.of(new AlertRule(0, new TreeMap<>())));
    }

    private static QueryRequest onDemand(QueryRequest request) {
        return request.withOptions(new QueryOptions(true, OptionalLong.empty()));
    }

    private static List<List<Object>> valuesOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count()).stream()
                .map(row -> row.values().stream().map(Row.Value::shown).toList())
                .toList();
    }

    private SimulatedSqlClient client(int hub) {
        if (clients[hub] == null || !clients[hub].isServing()) {
            clients[hub] = new SimulatedSqlClient(hubs.world(), hub);
        }
        return clients[hub];
    }
}
