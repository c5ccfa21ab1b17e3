package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.Hub;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RetentionHold;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.sql.Row;
import skycube.testing.Slow;

/** A site or a hub is away for far longer than records are kept. The others keep totals for it, and let the records go. */
class LongAbsenceTest implements TestHooks {
    private static final long MINUTE = 60_000;
    private static final Retention RETENTION = new Retention(2 * MINUTE, 600 * MINUTE, 6_000 * MINUTE);
    private static final TrafficSettings LOAD = new TrafficSettings(10, 3_000, 0.5, false, 45);

    private record Saved(long booked, LoggedRequest hit) {}

    private record Query(String name, WindowSeries windows, Function<List<LoggedRequest>, List<List<Object>>> oracle) {}

    private final World world = new World(Scenario.calm(LOAD).layout(), 64 << 20, new SplittableRandom(1), this);
    private final SimulatedHub east = world.hubs().get(0);
    private final SimulatedHub west = world.hubs().get(1);
    private final SimulatedSite healthy = world.sites().get(0);
    private final SimulatedSite absent = world.sites().get(2);
    private final List<Saved> saved = new ArrayList<>();
    private final List<Query> queries = new ArrayList<>();

    LongAbsenceTest() {
        world.timeline().runFor(15_000);
        world.sites().forEach(site -> site.expireAfter(RETENTION));
        world.timeline().every(1_000, () -> world.sites().forEach(this::produce));
    }

    @Test
    @Slow
    void aSiteReturnsAfterTheOthersRecordsExpiredAndTheirDisksWereReplaced() {
        putTopList(east, "top");
        putPercentile(east, "median");
        run(12);
        cut(List.of("s2"), List.of("east", "west"));
        run(10);
        putTopList(east, "added-meanwhile", "latency_us", LoggedRequest::latency);
        run(10);

        assertRecordsExpire(healthy);
        assertThat(horizon(absent).recordsFrom()).isLessThan(now() - 20 * MINUTE);
        assertThat(keeping("s0").awaited()).containsExactly("s2");
        assertThat(keeping("s0").asRecords()).isFalse();
        assertThat(keeping("s2").asRecords()).isTrue();
        healthy.nodes().forEach(this::replaceDisk);
        replaceDisk(west);
        long returned = now();
        mendAll();
        run(15);

        assertFinalsAreExact(returned, _ -> true);
        assertThat(horizon(healthy).retainedFrom()).isGreaterThan(returned);
        assertThat(keeping("s0").awaited()).isEmpty();
    }

    @Test
    @Slow
    void aSiteIsWrittenOffAfterTheOthersRecordsExpired() {
        cut(List.of("s2"), List.of("east", "west"));
        long lost = now();
        run(1);
        putTopList(east, "top");
        putPercentile(east, "median");
        run(15);
        assertRecordsExpire(healthy);

        ChangeOutcome outcome = call(east, (hub, now) -> hub.writeOff("s2", lost, now));
        assertThat(outcome).isInstanceOf(ChangeOutcome.Made.class);
        long end = now();
        run(15);

        assertFinalsAreExact(end, site -> !site.equals("s2"));
        assertThat(horizon(healthy).retainedFrom()).isGreaterThan(end);
    }

    @Test
    @Slow
    void aSiteKeepsNothingForAQueryThatItIsNotIn() {
        put(east, "only-s2", "SELECT count(*) AS n FROM requests WHERE site = 's2'", MINUTE, MINUTE, _ -> List.of());
        cut(List.of("s2"), List.of("east", "west"));
        run(35);

        assertThat(horizon(healthy).retainedFrom()).isGreaterThan(now() - 11 * MINUTE);
        assertThat(keeping("s0").awaited()).isEmpty();
    }

    @Test
    @Slow
    void finalsThatOnlyOneHubHadAreMadeAgainAfterItLosesItsDisk() {
        putTopList(east, "top");
        putPercentile(east, "median");
        run(1);
        west.kill();
        run(25);
        assertRecordsExpire(healthy);
        assertThat(keeping("s0").awaited()).containsExactly("west");

        long end = now();
        replaceDisk(east);
        west.start();
        run(15);

        assertFinalsAreExact(end, _ -> true);
    }

    @Test
    @Slow
    void totalsStayForAQueryWithAnEarlySinceThatAnAbsentHubHasNotHeardOf() {
        run(10);
        west.kill();
        String sql = "SELECT count(*) AS n FROM requests WHERE path <> '/none'";
        put(
                east,
                "early",
                sql,
                new WindowSeries(MINUTE, MINUTE, VirtualTimeScheduler.EPOCH + 9 * MINUTE),
                hits -> List.of(List.of((long) hits.size())));
        run(9);

        long end = now();
        replaceDisk(east);
        west.start();
        run(2);

        assertFinalsAreExact(end, _ -> true);
    }

    @Test
    @Slow
    void recordsStayWhileAQueryMayBeKnownOnlyBeyondAPartition() {
        putPercentile(east, "median");
        run(1);
        cut(List.of("s1", "s2", "west"), List.of("s0", "east"));
        run(1);
        putTopList(west, "unknown-to-s0");
        run(15);
        assertThat(keeping("s0").asRecords()).isTrue();

        long end = now();
        mendAll();
        run(15);

        assertFinalsAreExact(end, _ -> true);
    }

    /** The site first returns to a hub that has yet to hear of the query. */
    @Test
    @Slow
    void aSiteThatIsCutOffKeepsWhatItHadForAQueryWithAnEarlySince() {
        run(11);
        cut(List.of("s0", "east"), List.of("s1", "s2", "west"));
        cut(List.of("s0"), List.of("east"));
        world.timeline().runFor(20_000);
        putCountSince(west, 9 * MINUTE + 45_000);
        run(9);
        world.network().mend("s0", "east");
        world.network().mend("east", "s0");
        run(1);

        long end = now();
        mendAll();
        run(2);

        assertFinalsAreExact(end, _ -> true);
    }

    @Test
    @Slow
    void aFormerLeaderDoesNotGoByWhatTheHubsNeededInItsEarlierTerm() {
        run(11);
        SimulatedNode former = healthy.leader().orElseThrow();
        depose(former);
        putCountSince(east, 9 * MINUTE + 45_000);
        assertThat(keeping("s0").neededFrom())
                .as("what the hub asks for at once")
                .isLessThanOrEqualTo(queries.getFirst().windows.first());
        cut(List.of("s0"), List.of("east", "west"));
        while (healthy.leader().orElseThrow() != former) {
            depose(healthy.leader().orElseThrow());
        }

        run(5);

        assertThat(horizon(healthy).recordsFrom())
                .isLessThanOrEqualTo(queries.getFirst().windows.first());
    }

    /** The sites keep totals for the queries' own views alone, and the other hub loses its finals. */
    @Test
    @Slow
    void aHubThatWasCutOffWithABundleThatNoSiteKnewLosesNoWindow() {
        for (int customer = 0; customer < 8; customer++) {
            String parent = "c" + customer + ".example";
            String sql = "SELECT count(*) AS n FROM requests WHERE latency_us > 900 AND parent_domain = '%s'";
            put(
                    east,
                    "customer-" + customer,
                    sql.formatted(parent),
                    MINUTE,
                    MINUTE,
                    hits -> List.of(List.of(hits.stream()
                            .filter(hit -> hit.latency() > 900
                                    && hit.get("parent_domain").equals(parent))
                            .count())));
        }
        while (east.serving().orElseThrow().status(east.machine().now()).views() > 1) {
            world.timeline().runFor(1);
        }
        cut(List.of("east"), List.of("s0", "s1", "s2", "west"));
        run(15);
        assertRecordsExpire(absent);
        assertThat(west.serving().orElseThrow().status(west.machine().now()).views())
                .isEqualTo(8);

        long end = now();
        replaceDisk(west);
        cut(List.of("west"), List.of("s0", "s1", "s2"));
        List.of("s0", "s1", "s2").forEach(site -> {
            world.network().mend(site, "east");
            world.network().mend("east", site);
        });
        run(4);
        assertThat(east.serving().orElseThrow().windowCounts().open()).isLessThan(3 * 8);
        mendAll();
        run(2);

        assertFinalsAreExact(end, _ -> true);
    }

    private void depose(SimulatedNode leader) {
        leader.setIsolated(true);
        world.timeline().runFor(8_000);
        leader.setIsolated(false);
        world.timeline().runFor(4_000);
    }

    /** The roll-up cannot answer it. */
    private void putCountSince(SimulatedHub hub, long millis) {
        put(
                hub,
                "early",
                "SELECT count(*) AS n FROM requests WHERE path <> '/none'",
                new WindowSeries(MINUTE, 15_000, VirtualTimeScheduler.EPOCH + millis),
                hits -> List.of(List.of((long) hits.size())));
    }

    private void assertRecordsExpire(SimulatedSite site) {
        assertThat(horizon(site).recordsFrom()).isGreaterThan(now() - RETENTION.recordsMillis() - 2 * MINUTE);
    }

    private void assertFinalsAreExact(long before, Predicate<String> isCounted) {
        for (Query query : queries) {
            List<Span> windows = query.windows.begunBy(before).toList();
            assertThat(windows).hasSizeGreaterThan(9);
            for (Span window : windows) {
                List<List<Object>> truth = query.oracle.apply(saved.stream()
                        .filter(one -> window.contains(one.booked)
                                && isCounted.test(one.hit.place().site()))
                        .map(Saved::hit)
                        .toList());
                for (SimulatedHub hub : world.hubs()) {
                    assertThat(finalRows(call(hub, (it, now) -> it.answer(query.name, window.start(), null, now))))
                            .as("%s over %s at %s", query.name, window, hub.name())
                            .isEqualTo(truth);
                }
            }
        }
    }

    /** Anything but a final answer comes back as it is, for the failure to show. */
    private static Object finalRows(AnswerReply lookup) {
        return lookup instanceof AnswerReply.Found(var answer) && answer.isFinal()
                ? answer.rows().page(0, 100).stream()
                        .map(row -> row.values().stream()
                                .map(value -> ((Row.Exact) value).value())
                                .toList())
                        .toList()
                : lookup;
    }

    private void putTopList(SimulatedHub hub, String name) {
        putTopList(hub, name, "bytes", LoggedRequest::bytes);
    }

    /** Adds two lists. The long-term roll-up can answer the first, but not the second, which tests the path. */
    private void putTopList(SimulatedHub hub, String name, String column, Function<LoggedRequest, Long> measure) {
        putTopList(hub, name, column, measure, "", _ -> true);
        putTopList(
                hub,
                name + "-filtered",
                column,
                measure,
                "WHERE path <> '/img/0'",
                hit -> !hit.path().equals("/img/0"));
    }

    private void putTopList(
            SimulatedHub hub,
            String name,
            String column,
            Function<LoggedRequest, Long> measure,
            String where,
            Predicate<LoggedRequest> filter) {
        String sql = "SELECT domain, sum(%s) AS total FROM requests %s GROUP BY domain ORDER BY total DESC LIMIT 10";
        put(
                hub,
                name,
                sql.formatted(column, where),
                MINUTE,
                MINUTE,
                hits -> hits.stream()
                        .filter(filter)
                        .collect(Collectors.toMap(LoggedRequest::domain, measure, Long::sum))
                        .entrySet()
                        .stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue(Comparator.reverseOrder())
                                .thenComparing(Map.Entry::getKey))
                        .limit(10)
                        .map(entry -> List.<Object>of(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** Its windows do not end on minutes, so it is retained by slices. */
    private void putPercentile(SimulatedHub hub, String name) {
        String sql = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_us) AS p FROM requests";
        put(hub, name, sql, 50_000, 25_000, hits -> {
            List<Long> rising =
                    hits.stream().map(LoggedRequest::latency).sorted().toList();
            return List.of(List.of(rising.get((rising.size() - 1) / 2)));
        });
    }

    private void put(
            SimulatedHub hub,
            String name,
            String sql,
            long window,
            long slide,
            Function<List<LoggedRequest>, List<List<Object>>> oracle) {
        put(hub, name, sql, new WindowSeries(window, slide, Math.ceilDiv(now(), slide) * slide), oracle);
    }

    private void put(
            SimulatedHub hub,
            String name,
            String sql,
            WindowSeries windows,
            Function<List<LoggedRequest>, List<List<Object>>> oracle) {
        var request = new QueryRequest(
                name, sql, windows.length(), windows.slide(), 5_000, false, OptionalLong.of(windows.first()), "test");
        RegistrationResult registration = call(hub, (it, now) -> it.register(request, now));
        assertThat(registration).isInstanceOf(RegistrationResult.Registered.class);
        queries.add(new Query(name, windows, oracle));
    }

    private void produce(SimulatedSite site) {
        List<LoggedRequest> hits = Stream.generate(
                        () -> LOAD.hit(now(), site.layout().place(), world.random()))
                .limit(LOAD.recordsPerSecond())
                .toList();
        var batch = new BatchBuilder(Schema.CDN);
        hits.forEach(hit -> batch.add(hit.time(), hit.domain(), hit.path(), hit.status(), hit.bytes(), hit.latency()));
        site.save(null, batch.build())
                .ifPresent(receipt ->
                        hits.forEach(hit -> saved.add(new Saved(Math.max(hit.time(), receipt.sealedBefore()), hit))));
    }

    private void replaceDisk(SimulatedNode node) {
        node.kill();
        node.losePanes();
        node.start();
        world.timeline().runFor(30_000);
        assertThat(node.cube().rollUpObstacle()).isEmpty();
    }

    private void replaceDisk(SimulatedHub hub) {
        hub.kill();
        hub.replaceDisk(new SimulatedHubStore());
        hub.start();
    }

    private void cut(List<String> side, List<String> otherSide) {
        side.forEach(one -> otherSide.forEach(other -> {
            world.network().cut(one, other);
            world.network().cut(other, one);
        }));
    }

    private void mendAll() {
        List<String> names = List.of("east", "west", "s0", "s1", "s2");
        names.forEach(one -> names.stream()
                .filter(other -> !other.equals(one))
                .forEach(other -> world.network().mend(one, other)));
    }

    private RetentionHold keeping(String site) {
        return east.serving().orElseThrow().status(east.machine().now()).sites().stream()
                .filter(status -> status.site().equals(site))
                .findFirst()
                .orElseThrow()
                .keeping();
    }

    private static RetentionHorizon horizon(SimulatedSite site) {
        return site.leader().orElseThrow().horizon();
    }

    private <T> T call(SimulatedHub hub, BiFunction<Hub, Now, CompletableFuture<T>> call) {
        CompletableFuture<T> reply =
                call.apply(hub.serving().orElseThrow(), hub.machine().now());
        for (int tenths = 0; tenths < 600 && !reply.isDone(); tenths++) {
            world.timeline().runFor(100);
        }
        return reply.resultNow();
    }

    private void run(int minutes) {
        world.timeline().runFor(minutes * MINUTE);
    }

    private long now() {
        return world.timeline().now();
    }
}
