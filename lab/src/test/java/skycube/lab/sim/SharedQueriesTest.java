package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.hub.ReadableQueries;
import skycube.sql.Row;
import skycube.sql.SqlException;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.QueryOptions;

/** What tokens with conditions read of shared queries. The oracle is the operator's read, with the condition as DuckDB's WHERE. */
@Slow
class SharedQueriesTest {
    private static final String PLAIN =
            "SELECT site, status, domain, count(*) AS n FROM requests GROUP BY site, status, domain ORDER BY n DESC";
    private static final String OUTER =
            "SELECT r.site, status, domain, sqrt(count(*)) AS n, label FROM requests r LEFT JOIN labels USING (domain) GROUP BY ALL";
    private static final String GROUPS =
            "(SELECT site, status, domain, path, count(*) AS n FROM requests GROUP BY ALL)";
    private static final String OWN = "domain = 'd1.c0.example'";
    private static final Span BUSY = new Span(at(0), at(120));
    private static final List<String> CONDITIONS = List.of(
            OWN,
            "domain LIKE 'd_.c1%' AND status >= 400",
            "NOT (domain <= 'd2.c0.example' OR status BETWEEN 200 AND 299)",
            "site = 's1' AND domain NOT IN ('d0.c0.example', 'd1.c0.example')");

    private final TwoHubs hubs = new TwoHubs(
            new TestHooks() {
                @Override
                public boolean isIdle(String site, long time) {
                    return time > at(130);
                }
            },
            3,
            new TrafficSettings(5, 12, 0.5, false, 45));
    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];

    @ParameterizedTest
    @ValueSource(strings = {PLAIN, OUTER})
    void aCustomerGetsExactlyItsRowsWhileOpenWhenFinalAndFromArchivesAtAnEmptiedHub(String sql) throws Exception {
        client(EAST).putLookup("labels", "domain,label\nd1.c0.example,one\n");
        put(sql, true);
        hubs.runUntil(110);
        hubs.stopSite(2);
        hubs.run(20);
        requireOwnRows(EAST);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(100), now));
        for (int hours = 1; hours <= 2; hours++) {
            hubs.setAllClocksOff(
                    at(3_600 * hours + 200) - hubs.world().timeline().now());
            hubs.run(120);
        }
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);
        hubs.machine(EAST).kill();
        requireOwnRows(WEST);
    }

    @Test
    void eachWindowGoesByItsOwnDefinitionAndAReplacementWithoutSharingTakesAllBack() throws Exception {
        put(PLAIN, true);
        hubs.runUntil(25);
        var streamed = new ArrayList<Answer>();
        AtomicBoolean hasEnded = follow(OWN, streamed);
        long aliased = put("SELECT site, status, path AS domain, count(*) AS n FROM requests GROUP BY 1, 2, 3", true);
        hubs.runUntil(45);
        long unshared = put(PLAIN, false);
        assertThat(reader(EAST, OWN).find("q")).isEmpty();
        assertNotFound(at(0));
        hubs.runUntil(65);
        assertThat(hasEnded).isTrue();
        long renamed = put(
                "SELECT path AS domain, domain AS host, count(*) AS n FROM requests GROUP BY path, requests.domain",
                true);
        hubs.runUntil(130);

        assertNotFound(aliased);
        assertNotFound(unshared);
        assertThat(valuesOf(read(EAST, OWN, renamed))).map(row -> row.get(1)).containsOnly("d1.c0.example");
        assertThat(streamed).isNotEmpty().allMatch(answer -> answer.window().start() < aliased);
        assertThat(streamed.stream()
                        .flatMap(answer -> valuesOf(answer).stream())
                        .map(row -> row.get(2)))
                .containsOnly("d1.c0.example");
        String between = "epoch_ms(window_start) >= %d AND epoch_ms(window_start) < %d".formatted(aliased, renamed);
        assertThat(valuesOf(ask(EAST, OWN, "SELECT DISTINCT coalesce(host, domain), " + between + " FROM answers.q")))
                .containsExactly(List.of("d1.c0.example", false));
    }

    @Test
    void aFailureOfTheSqlQuotesNoRowAndNoStandingQueryOfACustomerReadsTheAnswers() throws Exception {
        put("SELECT domain, (max(domain) || count(*))::INTEGER AS n FROM requests GROUP BY 1", true);
        hubs.runUntil(60);

        assertThatThrownBy(() -> client(EAST).read("q", at(0), null)).hasMessageContaining(".example");
        assertThatThrownBy(() -> read(EAST, OWN, at(0)))
                .isInstanceOf(UnansweredException.class)
                .hasMessageNotContaining(".example");
        assertThatThrownBy(() -> ask(EAST, OWN, "FROM answers.q"))
                .isInstanceOf(UnansweredException.class)
                .hasMessageNotContaining(".example");
        assertThatThrownBy(() -> client(EAST)
                        .standing()
                        .prepare("SELECT domain, sum(n) FROM answers.q GROUP BY 1", scopeOf(OWN)))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("shared with this token");
    }

    @Test
    void sqlThatRelatesRowsIsRefusedAndAColumnThatIsNotTheRecordsOwnIsNoGroupColumn() throws Exception {
        client(EAST).putLookup("labels", "domain,label\nd1.c0.example,one\n");
        String counts = "(SELECT domain, count(*) AS n FROM requests GROUP BY 1)";
        for (String sql : List.of(
                PLAIN + " LIMIT 5",
                OUTER + " LIMIT 5",
                "FROM (" + PLAIN + " LIMIT 5) WHERE sqrt(n) > 1",
                "SELECT domain, n / sum(n) OVER () FROM " + counts,
                "FROM " + counts + " QUALIFY rank() OVER (ORDER BY n) < 5",
                "SELECT DISTINCT ON (n) * FROM " + counts + " ORDER BY n, domain",
                "WITH c AS " + counts + " SELECT a.domain, b.n FROM c a, c b",
                "FROM " + counts + " WHERE n > (SELECT count(*) / 9 FROM requests)",
                "SELECT domain FROM labels WHERE domain IN (SELECT domain FROM " + counts + ")",
                "SELECT domain, count(*) FROM requests GROUP BY ROLLUP (domain)",
                "SELECT c.domain, label FROM labels LEFT JOIN " + counts + " c USING (domain)",
                "SELECT c.domain, label FROM " + counts + " c FULL JOIN labels USING (domain)")) {
            assertThatThrownBy(() -> put(sql, true), sql)
                    .isInstanceOf(SqlException.class)
                    .hasMessageContaining("cannot be shared");
        }
        assertThat(hubs.hub(EAST).definitions()).isEmpty();

        for (String sql : List.of(
                "SELECT count(*) AS n FROM requests GROUP BY domain",
                "SELECT parent_domain AS domain, count(*) FROM requests GROUP BY 1",
                "SELECT lower(domain) AS domain, count(*) FROM requests GROUP BY 1",
                "SELECT max(domain) AS domain, sum(n) FROM " + counts,
                "SELECT domain, sqrt(count(*)) FROM (SELECT * REPLACE (path AS domain) FROM requests) GROUP BY 1",
                "SELECT domain, sqrt(n) FROM (SELECT path, count(*) FROM requests GROUP BY 1) t(domain, n)",
                "SELECT l.domain, sum(n) FROM " + counts + ", labels l GROUP BY 1")) {
            put(sql, true);
            assertThat(reader(EAST, OWN).find("q")).as(sql).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PIVOT %s ON status IN (200 AS domain) USING max(path) GROUP BY site",
                "PIVOT %s ON domain IN ('d2.c0.example' AS domain) USING max(path) GROUP BY n",
                "UNPIVOT %s ON domain, path INTO NAME path VALUE domain",
                "UNPIVOT %s ON domain, path INTO NAME domain VALUE text",
                "SELECT x.domain, sum(n) FROM %s g LEFT JOIN LATERAL (SELECT g.domain WHERE g.n < 5) x ON true GROUP BY 1",
                "FROM %s UNION ALL BY NAME SELECT 1 AS n"
            })
    void aColumnThatOnlyHasTheNameOfAGroupColumnOrIsSometimesNullInItsPlaceIsNone(String form) throws Exception {
        put(form.formatted(GROUPS), true);

        assertThat(reader(EAST, OWN).find("q")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PIVOT %s ON status IN (200, 404) USING sum(n), max(path) GROUP BY site, domain",
                "UNPIVOT %s ON status, n INTO NAME what VALUE amount",
                "SELECT x.domain, sum(n) FROM %s g, LATERAL (SELECT g.domain) x GROUP BY 1"
            })
    void aGroupColumnCountsAfterAPivotOrALateralTableHasPassedItOn(String form) throws Exception {
        put(form.formatted(GROUPS), true);

        assertThat(reader(EAST, OWN).find("q")).isPresent();
    }

    @Test
    @KnownBug(value = "a group column that COLUMNS or RENAME selects is not traced", failsWith = "by COLUMNS")
    void aGroupColumnCountsHoweverItIsSelected() throws Exception {
        put("SELECT COLUMNS('domain|path'), sum(n) FROM %s GROUP BY ALL".formatted(GROUPS), true);

        assertThat(reader(EAST, OWN).find("q"))
                .as("the query that selects by COLUMNS")
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sqrt(count(*))", "count(DISTINCT path) + count(*)"})
    void aFloodAtAHiddenSiteLeavesTheValuesOfOuterSqlExactOnEveryRoute(String value) throws Exception {
        String sql = "SELECT site, domain, %s AS n FROM requests GROUP BY site, domain".formatted(value);
        String ownSite = "site = 's1'";
        put(sql, true);
        hubs.runUntil(19);
        var streamed = new ArrayList<Answer>();
        follow(ownSite, streamed);
        hubs.world().network().setRate("s0", "east", 4_000);
        hubs.world().network().setRate("s0", "west", 4_000);
        hubs.producer(0).setFlood(400);
        hubs.runUntil(55);

        Answer own = read(EAST, ownSite, at(20));
        Answer whole = client(EAST).read("q", at(20), null);
        var window = new Span(at(20), at(40));

        assertThat(whole.exact()).isFalse();
        assertThat(whole.siteNames()).contains("s0");
        assertThat(own.exact()).isTrue();
        assertThat(own.siteNames()).containsExactly("s1");
        List<List<Object>> truth =
                valuesOf(client(EAST).askOnce(sql.replace("GROUP BY", "WHERE " + ownSite + " GROUP BY"), window));
        assertThat(valuesOf(own)).isNotEmpty().containsExactlyInAnyOrderElementsOf(truth);
        Answer table = client(EAST).askOnce("SELECT site, domain, n FROM answers.q", window, scopeOf(ownSite));
        assertThat(table.exact()).isTrue();
        assertThat(valuesOf(table)).containsExactlyInAnyOrderElementsOf(truth);
        assertThat(streamed).isNotEmpty().allMatch(Answer::exact);
    }

    /** No record passes the filter, so the whole answer is exact until the flood, although sites send only buckets for percentiles. */
    @ParameterizedTest
    @ValueSource(strings = {"%s", "sqrt(%s)"})
    void aFloodAtAHiddenSiteChangesNeitherExactNorDegradedBy(String form) throws Exception {
        String median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE status = 599)";
        String ownSite = "site = 's1'";
        put("SELECT site, domain, %s AS n FROM requests GROUP BY site, domain".formatted(form.formatted(median)), true);
        hubs.keepWatched(EAST, "q");
        hubs.runUntil(27);
        hubs.separate("s1", "east", "west");
        assertThat(client(EAST).read("q", at(20), null).exact()).isTrue();
        Answer before = read(EAST, ownSite, at(20));
        hubs.world().network().setRate("s0", "east", 4_000);
        hubs.world().network().setRate("s0", "west", 4_000);
        hubs.producer(0).setFlood(400);
        hubs.runUntil(55);

        Answer after = read(EAST, ownSite, at(20));

        assertThat(client(EAST).read("q", at(20), null).exact()).isFalse();
        assertThat(after.sites()).hasSize(1).isEqualTo(before.sites());
        assertThat(after.exact()).isEqualTo(before.exact());
        assertThat(valuesOf(after)).isNotEmpty().isEqualTo(valuesOf(before));
    }

    /** Both hubs are exact as a whole, since HAVING needs none of the groups that s1 withholds. Only east then gets those. */
    @Test
    void aReaderOfOneSiteIsNotGivenAnInexactAnswerAfterAnExactOneAtTheOtherHub() throws Exception {
        String ownSite = "site = 's1'";
        client(EAST)
                .register(
                        new QueryRequest(
                                "all",
                                "SELECT domain, count(*) AS n FROM requests GROUP BY 1",
                                20_000,
                                20_000,
                                5_000,
                                false,
                                OptionalLong.of(at(0)),
                                "test"),
                        false);
        put("SELECT site, domain, count(*) AS n FROM requests GROUP BY 1, 2 HAVING count(*) >= 100000", true);
        hubs.keepWatched(WEST, "q");
        hubs.runUntil(19);
        hubs.separate("s2", "east", "west");
        hubs.world().network().setRate("s1", "east", 4_000);
        hubs.world().network().setRate("s1", "west", 4_000);
        hubs.producer(1).setFlood(400);
        hubs.runUntil(38);
        hubs.producer(1).setFlood(0);
        hubs.runWhile(() -> hubs.answer(WEST, "q", 20).sites().stream()
                .noneMatch(site -> site.site().equals("s1") && site.complete()));
        hubs.cut(WEST, "east", "s1");
        hubs.world().network().setRate("s1", "east", 4_000_000);
        hubs.run(60);
        Answer seen = read(EAST, ownSite, at(20));
        assertThat(seen.exact()).isTrue();
        assertThat(client(WEST).read("q", at(20), null).exact()).isTrue();
        assertThat(read(WEST, ownSite, at(20)).exact()).isFalse();
        Callable<Answer> next =
                () -> reader(WEST, ownSite).answer(it -> it.definition("q").orElseThrow(), at(20), seen.revision());

        assertThatThrownBy(next::call)
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).isEqualTo(UnansweredException.Reason.NOT_YET));
        hubs.join("west", "east", "s1");
        hubs.world().network().setRate("s1", "west", 4_000_000);
        hubs.run(60);
        assertThat(next.call().exact()).isTrue();
    }

    private void requireOwnRows(int hub) throws Exception {
        String columns = "SELECT site, status, domain, n FROM answers.q";
        for (String condition : CONDITIONS) {
            Answer table = ask(hub, condition, columns);
            assertThat(valuesOf(table))
                    .as(condition)
                    .isNotEmpty()
                    .isEqualTo(valuesOf(client(hub).askOnce(columns + " WHERE " + condition, BUSY)));
            var rows = new ArrayList<List<Object>>();
            for (long start = BUSY.start(); start < BUSY.end(); start += 20_000) {
                Answer window = read(hub, condition, start);
                valuesOf(window).forEach(row -> rows.add(row.subList(0, 4)));
                assertThat(window.siteNames().contains("s0")).isEqualTo(!condition.contains("site"));
            }
            assertThat(rows).as(condition).containsExactlyInAnyOrderElementsOf(valuesOf(table));
            assertThat(table.siteNames().contains("s0")).isEqualTo(!condition.contains("site"));
        }
    }

    /** Returns the start of the definition's first window. */
    private long put(String sql, boolean isShared) throws InterruptedException {
        boolean isNew = hubs.hub(EAST).definitions().isEmpty();
        var request = new QueryRequest(
                        "q",
                        sql,
                        20_000,
                        20_000,
                        5_000,
                        false,
                        isNew ? OptionalLong.of(at(0)) : OptionalLong.empty(),
                        "test")
                .withOptions(new QueryOptions(false, OptionalLong.empty(), false, isShared));
        return ((RegistrationResult.Registered) client(EAST).register(request, true))
                .query()
                .definition()
                .windows()
                .first();
    }

    private AtomicBoolean follow(String condition, List<Answer> answers) {
        var hasEnded = new AtomicBoolean();
        var follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                answers.add(answer);
            }

            @Override
            public void onEnd() {
                hasEnded.set(true);
            }

            @Override
            public boolean isOpen() {
                return !hasEnded.get();
            }
        };
        client(EAST).ask((_, now) -> reader(EAST, condition).follow("q", OptionalLong.of(at(0)), null, follower, now));
        return hasEnded;
    }

    private void assertNotFound(long start) {
        assertThatThrownBy(() -> read(EAST, OWN, start))
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).isEqualTo(UnansweredException.Reason.NOT_FOUND));
    }

    private Answer read(int hub, String condition, long start) throws InterruptedException {
        return reader(hub, condition).answer(it -> it.definitionAt("q", start).orElseThrow(), start, null);
    }

    private Answer ask(int hub, String condition, String sql) throws InterruptedException {
        return client(hub).askOnce(sql, BUSY, scopeOf(condition));
    }

    private ReadableQueries reader(int hub, String condition) {
        return new ReadableQueries(hubs.hub(hub), client(hub).standing(), scopeOf(condition));
    }

    private static ReaderScope scopeOf(String condition) {
        return new ReaderScope("shop@1", Optional.of(condition), List.of(), Quota.UNLIMITED);
    }

    private static List<List<Object>> valuesOf(Answer answer) {
        return answer.rows().page(0, Integer.MAX_VALUE).stream()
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
