package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import skycube.cube.ByteReader;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.outer.UnansweredException;
import skycube.sql.Row;
import skycube.wire.QueryOptions;

/**
 * A simulated cluster that leaps through hours. Its sites save records for a while after each leap, and its hubs make the finals of queries over
 * answers unread. Times are minutes into the run, which begins on the hour.
 */
final class HoursOfQueries {
    static final int HOUR = 60;
    static final int DAY = 24 * HOUR;
    static final int WINDOW = 20;
    static final int RETENTION = 3 * HOUR;
    static final List<Integer> BOTH = List.of(EAST, WEST);

    final TwoHubs hubs;
    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];

    HoursOfQueries(TestHooks hooks) {
        hubs = new TwoHubs(hooks, 3, new TrafficSettings(3, 8, 0, false, 45));
        hubs.keepFinalsFor(Duration.ofMinutes(RETENTION));
        BOTH.forEach(this::client);
    }

    static long minute(int minute) {
        return at(60 * minute);
    }

    static Span span(int from, int to) {
        return new Span(minute(from), minute(to));
    }

    /** A query of {@link #WINDOW}s from the start of the run. */
    static QueryRequest query(String name, String sql) {
        return query(name, sql, WINDOW, WINDOW);
    }

    static QueryRequest query(String name, String sql, int window, int slide) {
        return new QueryRequest(
                name, sql, 60_000L * window, 60_000L * slide, 5_000, false, OptionalLong.of(at(0)), "test");
    }

    static QueryRequest keptForADay(QueryRequest request) {
        return request.withOptions(new QueryOptions(false, OptionalLong.of(60_000L * DAY)));
    }

    /** The SQL of a query that repeats each window of that one. */
    static String copyOf(String source) {
        return "SELECT domain, sum(n) AS n FROM answers." + source + " WHERE window_end = now() GROUP BY domain";
    }

    SimulatedSqlClient client(int hub) {
        if (clients[hub] == null || !clients[hub].isServing()) {
            hubs.awaitServing(hub);
            clients[hub] = new SimulatedSqlClient(hubs.world(), hub).makingFinals();
        }
        return clients[hub];
    }

    /** Adds the query, or replaces the one of its name. */
    void put(QueryRequest request) throws InterruptedException {
        assertThat(client(EAST).register(request, true)).isInstanceOf(RegistrationResult.Registered.class);
    }

    void leapTo(int minute) {
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setQuiet(true));
        hubs.run(10);
        long off = minute(minute) - hubs.world().timeline().now();
        hubs.setAllClocksOff(off);
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setClockOff(off));
        hubs.run(60);
        IntStream.range(0, 3).forEach(site -> hubs.producer(site).setQuiet(false));
        hubs.run(30);
    }

    /** Returns as soon as the hub is healthy again. */
    void empty(int hub) {
        hubs.restartOn(hub, new SimulatedHubStore());
        hubs.awaitServing(hub);
        hubs.runWhile(() -> hubs.hub(hub).healthWaitsFor().isPresent());
        assertThat(hubs.hub(hub).healthWaitsFor()).isEmpty();
    }

    /** How many such records that site has given receipts for. */
    long saved(int site, Span span, Predicate<LoggedRequest> test) {
        return hubs.producer(site).history().hits(span, Long.MAX_VALUE).stream()
                .filter(test)
                .count();
    }

    long saved(Span span) {
        return IntStream.range(0, 3)
                .mapToLong(site -> saved(site, span, _ -> true))
                .sum();
    }

    /** The sum of the answer's last column. */
    static long totalOf(Answer answer) {
        return answer.rows().page(0, Integer.MAX_VALUE).stream()
                .map(Row::values)
                .mapToLong(values -> values.getLast().shown() instanceof Number number ? number.longValue() : 0)
                .sum();
    }

    static void assertExpired(String what, ThrowingCallable read) {
        assertThatThrownBy(read, what)
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        e -> assertThat(e.reason()).as(what).isEqualTo(UnansweredException.Reason.EXPIRED));
    }

    /** The fingerprints that have anything on the hub's disk for the windows that end in that hour of the run. */
    TreeSet<Long> plansInHour(int hub, int hour) {
        var plans = new TreeSet<Long>();
        hubs.machine(hub)
                .disk()
                .scan(StoreTable.FINALS.key().fixed(at(0) / 3_600_000 + hour).toArray(), (key, _) -> {
                    var in = new ByteReader(key);
                    in.skip(9);
                    plans.add(in.fixed());
                });
        plans.remove(0L);
        return plans;
    }
}
