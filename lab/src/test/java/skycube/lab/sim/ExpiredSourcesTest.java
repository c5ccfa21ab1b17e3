package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.HoursOfQueries.BOTH;
import static skycube.lab.sim.HoursOfQueries.DAY;
import static skycube.lab.sim.HoursOfQueries.HOUR;
import static skycube.lab.sim.HoursOfQueries.WINDOW;
import static skycube.lab.sim.HoursOfQueries.assertExpired;
import static skycube.lab.sim.HoursOfQueries.copyOf;
import static skycube.lab.sim.HoursOfQueries.keptForADay;
import static skycube.lab.sim.HoursOfQueries.minute;
import static skycube.lab.sim.HoursOfQueries.query;
import static skycube.lab.sim.HoursOfQueries.span;
import static skycube.lab.sim.HoursOfQueries.totalOf;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.model.Answer;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.OneTimeQuestion;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** What questions and queries over answers make of windows that have expired. Times are minutes into the run. */
class ExpiredSourcesTest {
    private static final String USAGE = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";

    private HoursOfQueries life = new HoursOfQueries(TestHooks.UNTOUCHED);

    @Test
    @Slow
    void theWindowsOfDefinitionsThatHaveLeftTheCatalogAreExpiredAndNeverEmpty() throws Exception {
        life.put(query("usage", USAGE));
        life.put(query("usage", USAGE + " ORDER BY n", 10, 10));
        life.leapTo(2 * WINDOW + 1);
        life.put(query("usage", USAGE + " ORDER BY domain"));
        life.leapTo(3 * WINDOW + 1);
        life.leapTo(6 * HOUR);
        life.put(keptForADay(query("late", "SELECT count(*) AS n FROM answers.usage WHERE window_end = now()")));

        assertThat(life.hubs.hub(EAST).histories().all())
                .anyMatch(history -> history.cleared().isPresent());
        assertExpired("a question", () -> life.client(EAST).askOnce("SELECT sum(n) FROM answers.usage", span(40, 60)));
        assertExpired("a window", () -> life.client(EAST).read("usage", minute(50), null));
        assertExpired("a reader", () -> life.client(EAST).read("late", minute(40), null));
        assertThat(life.client(EAST).read("late", minute(5 * HOUR), null).isFinal())
                .isTrue();
    }

    @Test
    @Slow
    void aTableWithNoLowerLimitHasNoHoleAndBeginsWhereALongerRetentionFoundIt() throws Exception {
        life.put(keptForADay(query("shortened", USAGE)));
        life.put(query("shortened", USAGE));
        life.put(query("usage", USAGE));
        life.leapTo(5 * HOUR + 1);
        life.leapTo(6 * HOUR + 1);

        assertExpired("a hole", () -> askUntil(6 * HOUR, "SELECT sum(n) FROM answers.shortened"));
        assertExpired("nothing kept", () -> askUntil(HOUR, "SELECT sum(n) FROM answers.usage"));
        life.hubs.keepFinalsFor(Duration.ofDays(2));
        assertThat(totalOf(askUntil(6 * HOUR, "SELECT sum(n) FROM answers.usage")))
                .isPositive()
                .isEqualTo(life.saved(span(3 * HOUR, 6 * HOUR)));
    }

    @Test
    @Slow
    void aLowerLimitAmongTheExpiredWindowsIsRefusedHoweverItIsSpelled() throws Exception {
        life.client(EAST).putLookup("times", "since\n" + minute(0) + "\n");
        life.put(query("usage", USAGE));
        life.leapTo(5 * HOUR + 1);
        life.leapTo(6 * HOUR + 1);
        long kept = life.saved(span(3 * HOUR, 6 * HOUR));

        for (String sql : List.of(
                "SELECT sum(n) FROM times, answers.usage WHERE window_start >= X",
                "SELECT sum(n) FROM times JOIN answers.usage u ON u.window_end > X",
                "WITH u AS (FROM answers.usage) SELECT sum(n) FROM u WHERE window_start >= X",
                "WITH u(t, n) AS (SELECT window_start, n FROM answers.usage) SELECT sum(n) FROM u WHERE t >= X",
                "WITH p AS (SELECT X AS lo) SELECT sum(n) FROM p, answers.usage WHERE window_start >= lo",
                "SELECT sum(n) FROM answers.usage u(t) WHERE t >= X",
                "SELECT sum(n) FROM answers.usage WHERE strftime(window_start, '%Y-%m-%d %H') >= strftime(X, '%Y-%m-%d %H')",
                "SELECT sum(CASE WHEN window_end > X THEN n END) FROM answers.usage",
                "SELECT sum(n) FROM (FROM answers.usage QUALIFY max(window_start) OVER (PARTITION BY window_start) >= X)",
                "SELECT sum(n) FROM answers.usage WHERE window_start >= X AND n > 0 OR window_start >= X AND n < 0",
                "SELECT sum(n) FROM answers.usage WHERE window_start >= (SELECT X)",
                "SELECT sum(n) FROM answers.usage WHERE NOT epoch(window_start) < epoch(X)",
                "SELECT sum(n) FILTER (window_start >= X) FROM answers.usage",
                "SELECT sum(s) FROM (SELECT date_trunc('hour', window_start) AS h, sum(n) AS s FROM answers.usage GROUP BY 1) WHERE h >= X",
                "SELECT sum(n) FROM answers.usage GROUP BY window_start HAVING min(window_start) BETWEEN X AND now()",
                "SELECT sum(n) FROM answers.usage a JOIN answers.usage b USING (window_start, domain, n) WHERE a.window_start >= X")) {
            assertExpired(sql, () -> askUntil(6 * HOUR, sql.replace("X", "epoch_ms(" + minute(HOUR) + ")")));
            assertThat(totalOf(askUntil(6 * HOUR, sql.replace("X", "epoch_ms(" + minute(4 * HOUR) + ")"))))
                    .as(sql)
                    .isPositive()
                    .isEqualTo(kept);
        }
        for (String sql : List.of(
                "SELECT sum(n) FROM times, answers.usage WHERE epoch_ms(window_start) >= since",
                "SELECT sum(n) FROM answers.usage WHERE window_start > (SELECT max(window_start) - INTERVAL 1 DAY FROM answers.usage)")) {
            assertExpired(sql, () -> askUntil(6 * HOUR, sql));
        }
        for (String condition : List.of(
                "minute(window_start) = 0",
                "window_start < now()",
                "list_filter([1, 2], x -> x > 1) = [2] AND domain LIKE 'd%' AND n IN (SELECT n FROM answers.usage)",
                "window_start IN (SELECT DISTINCT window_start FROM answers.usage) AND {'t': window_end}.t IS NOT NULL",
                "strftime(window_start, '%H') NOT IN ('25', '26') AND CASE WHEN n > 0 THEN true END",
                "n / epoch(window_end - window_start) > 0",
                "window_start <= (SELECT max(window_start) FROM answers.usage)")) {
            assertThat(totalOf(askUntil(6 * HOUR, "SELECT sum(n) FROM answers.usage WHERE " + condition)))
                    .as(condition)
                    .isEqualTo(kept);
        }
    }

    @Test
    @Slow
    void aNewReaderSeesALengthenedSourceFromItsOldestKeptWindow() throws Exception {
        life.put(query("usage", USAGE));
        life.leapTo(5 * HOUR + 1);
        life.put(keptForADay(query("usage", USAGE)));
        life.put(query("total", "SELECT sum(n) AS n FROM answers.usage"));
        life.leapTo(6 * HOUR);

        for (int hub : BOTH) {
            Answer total = life.client(hub).read("total", minute(5 * HOUR), null);
            assertThat(total.isFinal()).isTrue();
            assertThat(totalOf(total)).isPositive().isEqualTo(life.saved(span(2 * HOUR, 5 * HOUR + WINDOW)));
            assertThat(life.client(hub).read("total", minute(4 * HOUR), null).sites())
                    .as("a window from before the reader cannot pass for whole")
                    .isNotEmpty()
                    .allMatch(Answer.Coverage::dataLoss);
        }
    }

    @Test
    @Slow
    void sourcesOutlastTheirRetentionWhileAReaderWaitsForAnAbsentSite() throws Exception {
        life.put(query("usage", USAGE));
        life.put(query("between", copyOf("usage")));
        life.put(keptForADay(
                query("hourly", copyOf("between").replace("= now()", "> now() - INTERVAL 1 HOUR"), HOUR, HOUR)));
        life.leapTo(WINDOW + 1);
        life.hubs.separate("s1", "east", "west");
        life.leapTo(6 * HOUR);
        life.leapTo(7 * HOUR);
        life.hubs.join("s1", "east", "west");
        life.hubs.run(180);

        for (int hub : BOTH) {
            Answer first = life.client(hub).read("hourly", minute(0), null);
            assertThat(first.isFinal()).isTrue();
            assertThat(totalOf(first)).isEqualTo(life.saved(span(0, HOUR)));
            assertExpired("the source", () -> life.client(hub).read("usage", minute(0), null));
        }
    }

    @Test
    @Slow
    void aReadersWindowsFromBeforeItsSourcesFirstAreMadeTooAndOutliveThatSource() throws Exception {
        life.put(query("hourly", USAGE, HOUR, HOUR));
        life.put(query("usage", USAGE));
        life.put(query("copy", copyOf("hourly")));
        life.leapTo(HOUR + 1);
        life.put(query("copy", copyOf("usage")));
        life.leapTo(2 * HOUR + 1);
        DeletionResult deletion = life.hubs.call(EAST, (hub, now) -> hub.delete("hourly", OptionalLong.empty(), now));

        assertThat(deletion).isEqualTo(DeletionResult.DELETED);
        assertThat(totalOf(askUntil(HOUR, "SELECT sum(n) FROM answers.copy")))
                .isPositive()
                .isEqualTo(life.saved(span(0, HOUR)));
    }

    @Test
    @Slow
    void finalsThatTheLastReleaseStoredBesideTheirSourceOutliveIt() throws Exception {
        life = new HoursOfQueries(new UnconfirmedRelease(10));
        life.put(query("usage", USAGE));
        life.put(query("copy", copyOf("usage")));
        life.leapTo(WINDOW + 1);
        long fingerprint = life.hubs
                .hub(EAST)
                .definition("copy")
                .orElseThrow()
                .cut()
                .orElseThrow()
                .fingerprint();
        // The last release has no progress, and nothing under the reader's fingerprint. Its source's rows are gone too,
        // so that nothing is made anew.
        for (int hub : BOTH) {
            life.hubs.machine(hub).kill();
            var doomed = new ArrayList<Store.Change>();
            byte[] hour = FinalAnswerStore.prefixOf(minute(0) / FinalAnswerStore.HOUR_MILLIS)
                    .toArray();
            doomed.add(new Store.Delete(FinalAnswerStore.prefixOf(minute(0) / FinalAnswerStore.HOUR_MILLIS)
                    .fixed(fingerprint)
                    .toArray()));
            life.hubs.machine(hub).disk().scan(hour, (key, _) -> {
                if (key.length == 41 && key[40] == 1) {
                    doomed.add(new Store.Remove(key));
                }
            });
            life.hubs.machine(hub).disk().write(doomed);
            life.hubs.machine(hub).disk().sync();
            life.hubs.machine(hub).start();
        }
        BOTH.forEach(life::client);
        life.hubs.run(20);
        life.hubs.call(EAST, (hub, now) -> hub.confirmFormat(11, Optional.empty(), now));
        life.put(keptForADay(query("copy", copyOf("usage"))));
        life.leapTo(6 * HOUR);
        life.leapTo(7 * HOUR);
        life.empty(WEST);

        assertThat(life.plansInHour(EAST, 0)).containsExactly(fingerprint);
        assertThat(totalOf(life.client(WEST).read("copy", minute(0), null)))
                .isPositive()
                .isEqualTo(life.saved(span(0, WINDOW)));
    }

    @Test
    @Slow
    void aQuestionStopsWorkingOutAReadersWindowsOnceItsClientHasGone() throws Exception {
        life.put(query("usage", USAGE));
        life.put(new QueryRequest(
                "old",
                copyOf("usage"),
                60_000L * WINDOW,
                60_000L * WINDOW,
                5_000,
                false,
                OptionalLong.of(minute(-500 * DAY)),
                "test"));
        var client = new SimulatedSqlClient(life.hubs.world(), EAST);
        long before = client.calls();
        var question = new OneTimeQuestion("SELECT sum(n) FROM answers.old", span(-500 * DAY, -490 * DAY), 5_000);

        assertThatThrownBy(() -> client.askOnce(question, () -> client.calls() > before + 50))
                .hasMessageContaining("client has gone");
        assertThat(client.calls() - before).isLessThan(100);
    }

    @Test
    @Slow
    void aReaderAndAQuestionGetTheSourcesOwnValues() throws Exception {
        String top = "SELECT max(domain, 3)::VARCHAR FROM answers.usage WHERE window_end > now() - INTERVAL 1 HOUR";
        life.put(query("usage", USAGE));
        life.put(query("top", top));
        life.put(query("blobs", "SELECT encode(domain) AS name, count(*) AS n FROM requests GROUP BY domain"));
        life.leapTo(WINDOW + 1);
        life.leapTo(2 * WINDOW + 1);
        life.leapTo(HOUR + 1);

        assertThat(life.client(EAST)
                        .read("top", minute(2 * WINDOW), null)
                        .rows()
                        .page(0, 9))
                .isEqualTo(askUntil(HOUR, top).rows().page(0, 9));
        assertThat(askUntil(HOUR, "SELECT decode(name) FROM answers.blobs ORDER BY 1")
                        .rows()
                        .page(0, 99))
                .isNotEmpty()
                .isEqualTo(askUntil(HOUR, "SELECT domain FROM answers.usage ORDER BY 1")
                        .rows()
                        .page(0, 99));
    }

    @Test
    @Slow
    @KnownBug(value = "a window that is too costly keeps its definition from being settled", failsWith = "the deletion")
    void aReaderThatWasTooCostlyAndHasBeenEditedLetsGoOfItsOldSource() throws Exception {
        life.put(query("old", USAGE));
        life.put(query("usage", USAGE + " ORDER BY n"));
        life.put(query(
                "copy",
                "SELECT sum(list_sum(range(least(n, 2) * 200000000))) AS n FROM answers.old WHERE window_end = now()"));
        life.leapTo(WINDOW + 1);
        life.put(query("copy", copyOf("usage") + " ORDER BY n"));
        life.leapTo(2 * WINDOW + 1);
        life.leapTo(3 * WINDOW + 1);
        DeletionResult deletion = life.hubs.call(EAST, (hub, now) -> hub.delete("old", OptionalLong.empty(), now));

        assertThat(deletion).as("the deletion").isEqualTo(DeletionResult.DELETED);
    }

    @Test
    @Slow
    @KnownBug(
            value = "an expired window after a kept one refuses any question without from",
            failsWith = "have expired")
    void aQuestionOnTheNewestWindowsIsAnsweredAfterAnEditToAShorterKeep() throws Exception {
        life.put(keptForADay(query("usage", USAGE)));
        life.put(query("usage", USAGE));
        life.leapTo(WINDOW + 1);
        life.leapTo(5 * HOUR + 1);

        assertThatCode(
                        () -> askUntil(
                                5 * HOUR,
                                "SELECT n FROM answers.usage WHERE window_start = (SELECT max(window_start) FROM answers.usage)"))
                .doesNotThrowAnyException();
    }

    private Answer askUntil(int end, String sql) throws InterruptedException {
        return life.client(EAST)
                .askOnce(
                        new OneTimeQuestion(sql, OptionalLong.empty(), OptionalLong.of(minute(end)), 20_000),
                        () -> false);
    }
}
