package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteReader;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.UnansweredException;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.CopyMessage;
import skycube.wire.MessageCodec;
import skycube.wire.QueryOptions;

/** {@code answers.NAME} gives what the single windows gave before they were archived, and {@code keep} says for how long. */
class HistoryTest {
    private static final String PLAIN =
            "SELECT status, domain, count(*) AS n, avg(latency_us) AS mean FROM requests GROUP BY status, domain ORDER BY n DESC";

    private static final String OUTER =
            "SELECT status, domain, count(*) AS n, sqrt(count(*) / (SELECT count(*) FROM requests)) AS mean FROM requests GROUP BY status, domain";

    private static final int HOUR = 3_600;
    private static final int DAY = 24 * HOUR;
    private static final Span BUSY = new Span(at(0), at(120));

    /** Each is also put in a form that no block can be skipped by. */
    private static final List<String> CONDITIONS = List.of(
            "true",
            "domain = 'd1.c0.example'",
            "'d1.c0.example' = domain COLLATE nocase OR domain = 'D2.C0.EXAMPLE' COLLATE nocase",
            "domain IN ('d0.c0.example', 'd7.c1.example', NULL) AND status = 200",
            "domain > 'd3' AND status <> 200",
            "domain BETWEEN 'd1' AND 'd2.c0.example' OR status >= 500",
            "status = '200' AND NOT domain = 'd1.c0.example'",
            "status < 404.5 AND 200 < status",
            "n > 1 OR domain = 'd4.c1.example'",
            "window_end = window_start + INTERVAL 20 SECOND AND n_low = n AND mean_high = mean AND NOT maybe AND missing_sites = 0");

    private final TwoHubs hubs = new TwoHubs(
            new TestHooks() {
                @Override
                public boolean isIdle(String site, long time) {
                    return time > at(130);
                }
            },
            3,
            new TrafficSettings(5, 12, 1, false, 45));

    @ParameterizedTest
    @ValueSource(strings = {PLAIN, OUTER})
    @Slow
    void theTableIsTheSameBeforeAndAfterArchivingAndAtAHubThatLostItsDiskWhileASiteIsDown(String sql) throws Exception {
        client(EAST).put("q", sql, 20_000, OptionalLong.of(at(0)));
        hubs.runUntil(150);
        var rows = new ArrayList<List<Object>>();
        for (long start = BUSY.start(); start < BUSY.end(); start += 20_000) {
            rows.addAll(valuesOf(client(EAST).read("q", start, null)));
        }
        List<Answer> before = askAll(EAST);

        leapTo(HOUR + 200);
        leapTo(2 * HOUR + 200); // The finals that the first leap has left to make were too late for that hour's pass.
        hubs.stopSite(1);
        assertThat(singleHeadingsAt(EAST)).isZero();
        assertSame(askAll(EAST), before);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);
        assertThat(singleHeadingsAt(WEST)).as("it has copied archives").isZero();
        hubs.machine(EAST).kill();

        assertSame(askAll(WEST), before);
        assertThat(valuesOf(client(WEST).askOnce("SELECT status, domain, n, mean FROM answers.q", BUSY)))
                .containsExactlyInAnyOrderElementsOf(rows);
        assertThat(valuesOf(client(WEST).read("q", BUSY.start() + 100_000, null)))
                .isNotEmpty()
                .isSubsetOf(rows);
    }

    @Test
    @Slow
    void archivesAreStillCopiedInBulkAfterTheOtherHubHasBeenBusyForLong() throws Exception {
        client(EAST).put("q", PLAIN, 20_000, OptionalLong.of(at(0)));
        hubs.runUntil(150);
        leapTo(HOUR + 200);
        leapTo(2 * HOUR + 200);
        hubs.stopSite(1);
        var isBusy = new AtomicBoolean();
        var singly = new ArrayList<Span>();
        hubs.world().network().addTap((_, _, message, _) -> {
            if (MessageCodec.decode(message) instanceof CopyMessage.FinalWanted wanted) {
                if (BUSY.encloses(wanted.window())) {
                    singly.add(wanted.window());
                } else if (wanted.window().equals(new Span(at(HOUR), at(2 * HOUR))) && !isBusy.getAndSet(true)) {
                    hubs.world().network().occupy(hubs.machine(EAST).machine(), 20_000);
                }
            }
        });

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(60);

        assertThat(isBusy).isTrue();
        assertThat(singly).isEmpty();
        assertThat(hubs.status(WEST).isCopyingFinals()).isFalse();
        assertThat(singleHeadingsAt(WEST)).as("it has copied archives").isZero();
    }

    @Test
    @Slow
    void aMarkOnAnArchivedWindowCountsOnlyIfWhereLetsThatWindowIn() throws Exception {
        client(EAST).put("q", PLAIN, 20_000, OptionalLong.of(at(0)));
        hubs.runUntil(70);
        hubs.stopSite(1);
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(60), now));
        leapTo(HOUR + 200);

        String early = "SELECT count(*) FROM answers.q WHERE epoch_ms(window_start) < " + at(60);
        assertThat(client(EAST).askOnce(early, BUSY).writtenOff()).isEmpty();
        assertThat(client(EAST).askOnce("SELECT count(*) FROM answers.q", BUSY).writtenOff())
                .containsExactly("s1");
    }

    @Test
    @Slow
    void aQuestionForFinalsPassesOverParkedWindowsAndOneForAllNamesTheirSite() throws Exception {
        client(EAST).put("q", PLAIN, 20_000, OptionalLong.of(at(0)));
        hubs.runUntil(70);
        hubs.stopSite(1);
        hubs.runUntil(400);
        long parked = hubs.hub(EAST).windowCounts().parked();
        var span = new Span(at(0), at(300));

        Answer finals = client(EAST).askOnce("SELECT count(DISTINCT window_start) FROM answers.q WHERE final", span);

        assertThat(hubs.hub(EAST).windowCounts().parked()).isPositive().isGreaterThanOrEqualTo(parked);
        assertThat(valuesOf(finals)).containsExactly(List.of(3L));
        assertThat(finals.isFinal()).isFalse();
        assertThat(finals.missing()).isEmpty();
        assertThat(client(EAST).askOnce("SELECT count(*) FROM answers.q", span).missing())
                .containsExactly("s1");
    }

    @Test
    @Slow
    void keepOutlastsTheRetentionAlsoAtAnEmptiedHubAndKeepsNoOtherQuerysFinals() throws Exception {
        hubs.keepFinalsFor(Duration.ofHours(2));
        putHourly("kept", PLAIN, OptionalLong.of(1_000L * DAY));
        putHourly("usual", TwoHubs.COUNT, OptionalLong.empty());
        leapTo(HOUR + 100);
        Answer first = hubs.answer(EAST, "kept", 0);
        assertThat(plansInHour(EAST, 1)).isEqualTo(2);

        leapTo(9 * HOUR);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);
        for (int hub : List.of(EAST, WEST)) {
            assertThat(valuesOf(hubs.answer(hub, "kept", 0))).isNotEmpty().isEqualTo(valuesOf(first));
            assertThat(hubs.read(hub, "usual", 0)).isInstanceOf(AnswerReply.Expired.class);
            assertThat(plansInHour(hub, 1)).isEqualTo(1);
        }

        leapTo(DAY + 4 * HOUR);
        assertThat(hubs.read(EAST, "kept", 0)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(plansInHour(EAST, 1)).isZero();
    }

    @Test
    @Slow
    void aShorterKeepEndsItsOwnFinalsAndNoneThatAnotherQueryShares() throws Exception {
        putHourly("brief", PLAIN, OptionalLong.of(1_000L * DAY));
        putHourly("brief-too", TwoHubs.COUNT, OptionalLong.of(1_000L * DAY));
        putHourly("usual", TwoHubs.COUNT, OptionalLong.empty());
        leapTo(HOUR + 100);
        Answer first = hubs.answer(EAST, "usual", 0);

        leapTo(DAY + 4 * HOUR);

        assertThat(hubs.read(EAST, "brief", 0)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(hubs.read(EAST, "brief-too", 0)).isInstanceOf(AnswerReply.Expired.class);
        assertThatThrownBy(() -> client(EAST).askOnce("FROM answers.\"brief-too\"", BUSY))
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).isEqualTo(UnansweredException.Reason.EXPIRED));
        assertThat(valuesOf(hubs.answer(EAST, "usual", 0))).isEqualTo(valuesOf(first));
        assertThat(plansInHour(EAST, 1)).isEqualTo(1);
    }

    private SimulatedSqlClient client(int hub) {
        return new SimulatedSqlClient(hubs.world(), hub);
    }

    private void putHourly(String name, String sql, OptionalLong keepMillis) {
        var request = new QueryRequest(
                        name, sql, 1_000L * HOUR, 1_000L * HOUR, 5_000, false, OptionalLong.of(at(0)), "test")
                .withOptions(new QueryOptions(false, keepMillis));
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    /** The list shows the order in which DuckDB has met the rows. */
    private List<Answer> askAll(int hub) throws InterruptedException {
        var answers = new ArrayList<Answer>();
        SimulatedSqlClient client = client(hub);
        for (String condition : CONDITIONS) {
            String sql = "SELECT list((window_start, status, domain, n, mean))::VARCHAR FROM answers.q WHERE ";
            answers.add(client.askOnce(sql + condition, BUSY));
            assertThat(valuesOf(answers.getLast()))
                    .as(condition)
                    .isEqualTo(valuesOf(client.askOnce(sql + "coalesce(" + condition + ", false)", BUSY)));
        }
        return answers;
    }

    private static void assertSame(List<Answer> found, List<Answer> expected) {
        IntStream.range(0, expected.size()).forEach(place -> {
            assertThat(valuesOf(found.get(place))).as(CONDITIONS.get(place)).isEqualTo(valuesOf(expected.get(place)));
            assertThat(found.get(place).sites()).isEqualTo(expected.get(place).sites());
            assertThat(found.get(place).isFinal()).isTrue();
        });
    }

    private static List<List<Object>> valuesOf(Answer answer) {
        return answer.rows().page(0, Integer.MAX_VALUE).stream()
                .map(row -> row.values().stream().map(Row.Value::shown).toList())
                .toList();
    }

    /** A heading's key has the table, and then an hour, a plan, a start, an end and the number 0. */
    private int singleHeadingsAt(int hub) {
        var keys = new ArrayList<byte[]>();
        hubs.machine(hub)
                .disk()
                .scan(StoreTable.FINALS.key().fixed(at(0) / 1_000 / HOUR).toArray(), (key, _) -> keys.add(key));
        return (int) keys.stream()
                .filter(key -> key.length == 41 && key[17] == 0 && key[40] == 0)
                .count();
    }

    /** How many plans have anything on the hub's disk for the windows that end in that hour of the run. */
    private int plansInHour(int hub, int hour) {
        var plans = new TreeSet<Long>();
        hubs.machine(hub)
                .disk()
                .scan(StoreTable.FINALS.key().fixed(at(0) / 1_000 / HOUR + hour).toArray(), (key, _) -> {
                    var in = new ByteReader(key);
                    in.skip(9);
                    plans.add(in.fixed());
                });
        plans.remove(0L);
        return plans.size();
    }

    private void leapTo(int second) {
        hubs.runUntil(140);
        hubs.setAllClocksOff(at(second) - hubs.world().timeline().now());
        hubs.run(120);
    }
}
