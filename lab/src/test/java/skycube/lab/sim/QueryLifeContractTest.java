package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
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

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.QueryOptions;

/** Every kind of query goes through the same life, amid faults that a seed chooses, and must keep the same promises. Times are minutes into the run. */
class QueryLifeContractTest {
    private static final String BY_DOMAIN = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
    private static final int WRITTEN_OFF_AT = 4 * WINDOW;
    private static final int END = 6 * WINDOW;

    /** @param counts the records that the sum of its last column counts */
    private record Kind(QueryRequest request, Predicate<LoggedRequest> counts) {
        Kind(QueryRequest request) {
            this(request, _ -> true);
        }
    }

    private HoursOfQueries life;
    private SplittableRandom random;
    private final List<Kind> kinds = new ArrayList<>();

    /** An odd seed begins before the release is confirmed. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    @Slow
    void finalsThatNobodyReadLastThroughEditsAWriteOffArchivingAndEmptiedHubsForJustTheirKeep(long seed)
            throws Exception {
        life = new HoursOfQueries(seed % 2 == 1 ? new UnconfirmedRelease(10) : TestHooks.UNTOUCHED);
        random = new SplittableRandom(seed);
        life.put(query("source", BY_DOMAIN + " ORDER BY n"));
        life.put(query("outer_source", "SELECT domain, count(*) * count(*) // count(*) AS n FROM requests GROUP BY 1"));
        life.put(keptForADay(query("deleted", BY_DOMAIN + " ORDER BY domain")));
        life.put(query("between", copyOf("source")));
        add(query("plain", BY_DOMAIN));
        add(query("with_outer_sql", "SELECT domain, abs(-count(*)) AS n FROM requests GROUP BY domain"));
        add(query("sliding", BY_DOMAIN, 2 * WINDOW, WINDOW));
        add(query("edited", BY_DOMAIN));
        add(query("reader", copyOf("source")));
        add(query("reader_of_outer_sql", copyOf("outer_source")));
        add(query("reader_of_reader", copyOf("between")));
        add(query("moved_reader", copyOf("deleted")));
        add(query(
                "sliding_reader",
                copyOf("source").replace("= now()", "> now() - INTERVAL 40 MINUTE"),
                2 * WINDOW,
                WINDOW));
        put(new Kind(query("shared", BY_DOMAIN)
                .withOptions(new QueryOptions(false, OptionalLong.of(60_000L * DAY), false, true))));
        for (int member = 0; member < 8; member++) {
            String domain = "d" + member + ".c0.example";
            put(new Kind(
                    keptForADay(query("bundled" + member, TwoHubs.COUNT + " WHERE domain = '" + domain + "'")),
                    record -> record.domain().equals(domain)));
        }
        life.put(query("lengthened", BY_DOMAIN + " ORDER BY n DESC"));
        life.put(query("lengthened_reader", copyOf("outer_source") + " ORDER BY n"));

        leapAmidAFault(WINDOW + 1);
        life.put(keptForADay(query("edited", "SELECT status, count(*) AS n FROM requests GROUP BY status", 30, 30)));
        life.put(keptForADay(query("moved_reader", copyOf("source"))));
        leapAmidAFault(2 * WINDOW + 1);
        add(query("lengthened", BY_DOMAIN + " ORDER BY n DESC"));
        add(query("lengthened_reader", copyOf("outer_source") + " ORDER BY n"));
        leapAmidAFault(3 * WINDOW + 1);
        life.hubs.call(EAST, (hub, now) -> hub.confirmFormat(11, Optional.empty(), now));
        DeletionResult deletion = life.hubs.call(EAST, (hub, now) -> hub.delete("deleted", OptionalLong.empty(), now));
        assertThat(deletion).isEqualTo(DeletionResult.DELETED);
        life.leapTo(WRITTEN_OFF_AT + 11);
        life.hubs.stopSite(2);
        life.hubs.run(20);
        life.hubs.call(EAST, (hub, now) -> hub.writeOff("s2", minute(WRITTEN_OFF_AT + 10), now));
        leapAmidAFault(5 * WINDOW + 1);
        add(query("backfilled_reader", copyOf("source") + " ORDER BY domain"));
        leapAmidAFault(END + 3);

        leapAmidAFault(7 * HOUR);
        life.leapTo(8 * HOUR);
        for (int hub : BOTH) {
            assertExpired("source", () -> life.client(hub).read("source", minute(0), null));
            assertExpired("between", () -> life.client(hub).read("between", minute(0), null));
            assertThat(life.plansInHour(hub, 0))
                    .doesNotContain(life.client(hub)
                            .standing()
                            .compile(life.hubs.hub(hub).definition("source").orElseThrow())
                            .plans()
                            .getFirst()
                            .fingerprint());
        }
        life.empty(WEST);
        life.empty(EAST);
        for (int hub : BOTH) {
            for (Kind kind : kinds) {
                assertRecounted(kind, life.client(hub));
            }
        }

        life.leapTo(DAY + 4 * HOUR);
        life.hubs.run(60);
        for (int hub : BOTH) {
            for (Kind kind : kinds) {
                String name = kind.request.name();
                assertExpired(name, () -> life.client(hub).read(name, minute(0), null));
                assertExpired(name, () -> life.client(hub).askOnce("SELECT sum(n) FROM answers." + name, span(0, END)));
            }
            assertThat(life.plansInHour(hub, 0)).isEmpty();
        }
    }

    private void leapAmidAFault(int minute) {
        int hub = random.nextInt(2);
        int fault = random.nextInt(5);
        switch (fault) {
            case 0 -> life.hubs.machine(hub).kill();
            case 1 -> life.hubs.cutOff(hub);
            case 2 -> life.hubs.separate("east", "west");
            default -> {}
        }
        life.leapTo(minute);
        switch (fault) {
            case 0 -> life.hubs.machine(hub).start();
            case 3 -> life.empty(hub);
            case 4 -> life.hubs.reboot(hub);
            default -> {}
        }
        life.hubs.reconnect(hub);
        BOTH.forEach(life::client);
        life.hubs.run(40);
    }

    /** Each final equals the receipts, and the table has just those finals, with their write-off. */
    private void assertRecounted(Kind kind, SimulatedSqlClient client) throws InterruptedException {
        String name = kind.request.name();
        long total = 0;
        long start = minute(0);
        while (start < minute(END)) {
            Answer answer = client.read(name, start, null);
            Span window = answer.window();
            boolean hasWriteOff = window.end() > minute(WRITTEN_OFF_AT + 10);
            assertThat(answer.isFinal()).as("%s %s", name, window).isTrue();
            assertThat(answer.writtenOff())
                    .as("%s %s", name, window)
                    .isEqualTo(hasWriteOff ? List.of("s2") : List.of());
            // The site that is written off has saved nothing in the ten minutes before.
            var ofLostSite = name.equals("sliding") && hasWriteOff
                    ? span(0, 0)
                    : new Span(start, Math.clamp(minute(WRITTEN_OFF_AT + 10), start, window.end()));
            assertThat(totalOf(answer))
                    .as("%s %s", name, window)
                    .isEqualTo(life.saved(0, window, kind.counts)
                            + life.saved(1, window, kind.counts)
                            + life.saved(2, ofLostSite, kind.counts));
            if (start == minute(3 * WINDOW)) {
                assertThat(client.askOnce("SELECT sum(n) FROM answers." + name, new Span(start, start + 5_000))
                                .writtenOff())
                        .as(name)
                        .isEqualTo(answer.writtenOff());
            }
            total += totalOf(answer);
            start += name.startsWith("sliding") ? 60_000L * WINDOW : window.length();
        }
        Answer table = client.askOnce("SELECT sum(n) FROM answers." + name, span(0, END));
        assertThat(totalOf(table)).as(name).isEqualTo(total);
        assertThat(table.isFinal()).as(name).isTrue();
        assertThat(table.writtenOff()).as(name).containsExactly("s2");
        assertThat(total > 0 || name.startsWith("bundled"))
                .as(name + " has records")
                .isTrue();
    }

    private void add(QueryRequest request) throws InterruptedException {
        put(new Kind(keptForADay(request)));
    }

    private void put(Kind kind) throws InterruptedException {
        life.put(kind.request);
        kinds.add(kind);
    }
}
