package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.PositionedBatch;
import skycube.cube.ScalarExpression;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.Aggregator;
import skycube.site.CatalogAndVoteLog;
import skycube.site.Cube;
import skycube.site.ingest.NdjsonReader;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.FrameCodec;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;

class RehearsalTest {
    private static final ViewDemand BY_DOMAIN = demandOf("SELECT domain, count(*) AS n FROM requests GROUP BY domain");
    private static final String PERCENTILE = "percentile_disc(0.99) WITHIN GROUP (ORDER BY latency_us)";

    private final List<Integer> rehearsed = new ArrayList<>();
    private boolean isIdle = true;
    private int queries;
    private final WarmUpScheduler rehearser = new WarmUpScheduler(
            () -> isIdle, () -> Collections.nCopies(queries, BY_DOMAIN), demands -> rehearsed.add(demands.size()));

    @Test
    void itReportsThousandsOfGroupsAndTouchesNeitherTheRealCubeNorALink() {
        assertThat(new ReportWarmUp(untouchableUplink(), List.of(BY_DOMAIN)).run(() -> true))
                .isGreaterThan(20_000);
    }

    @Test
    void itsTotalsFitItsMemoryHoweverManyAndWideTheViewsAre() throws IOException {
        List<String> keys = List.of("domain, path", "path, domain, status", "path, status", "path, parent_domain");
        List<ViewDemand> costly = IntStream.range(0, 400)
                .mapToObj(number -> demandOf(
                        ("SELECT count(*) AS n, sum(bytes) AS b, %s AS p FROM requests WHERE bytes <> %d GROUP BY %s")
                                .formatted(PERCENTILE, number, keys.get(number % keys.size()))))
                .toList();
        long memoryBytes = 32 << 20;

        var plan = ReportWarmUpPlan.of(costly, memoryBytes);

        var aggregator =
                new Aggregator(plan.demands().stream().map(ViewDemand::view).toList(), Span.SLICE_MILLIS);
        var lines = new ByteArrayInputStream(new WarmUpLineGenerator(Schema.CDN).next(plan.records(), 0));
        aggregator.add(
                new PositionedBatch(
                        1, 0, new NdjsonReader(Schema.CDN).read(lines, 0).batch()),
                Aggregator.ALL_TIME);
        assertThat(aggregator.slices()).hasSize(1);
        assertThat(aggregator.memoryBytes()).isLessThan(memoryBytes / 3);
    }

    @Test
    void itLeavesOutViewsWithExpressionsSinceItsCubeCannotWorkThemOut() {
        View plain = BY_DOMAIN.view();
        var scalar = new ScalarExpression("upper(domain)", plain.keys());
        var view = new View(plain.filter(), List.of(new Column.Computed(scalar)), plain.measures(), List.of());
        var computed = new ViewDemand(view, ReportWarmUpPlan.WINDOWS, 5_000, true, 0, true);

        assertThat(ReportWarmUpPlan.of(List.of(computed, BY_DOMAIN), 32 << 20).demands())
                .map(ViewDemand::view)
                .containsExactly(plain);
    }

    @Test
    void itStopsWhenItIsToldTo() {
        var steps = new AtomicInteger();

        long bytes = new ReportWarmUp(untouchableUplink(), List.of(BY_DOMAIN)).run(() -> steps.incrementAndGet() < 10);

        assertThat(bytes).isLessThan(1_000);
    }

    @Test
    void itRunsWhenQueriesHaveStoppedArrivingAndAgainOnlyForManyMore() {
        pollWith(0, 0, 1, 2, 3, 3, 3, 5, 5, 400, 400, 400);

        assertThat(rehearsed).containsExactly(3, 400);
    }

    @Test
    void noRehearsalRunsOnceRecordsHaveCome() {
        isIdle = false;

        pollWith(3, 3, 3);

        assertThat(rehearsed).isEmpty();
    }

    private static ViewDemand demandOf(String sql) {
        var windows = new WindowSeries(3_600_000, 60_000, 1_799_002_800_000L);
        return new ViewDemand(Plan.compileStored(Schema.CDN, sql).view(), windows, 5_000, true, 0, true);
    }

    private void pollWith(int... queryCounts) {
        for (int count : queryCounts) {
            queries = count;
            rehearser.poll();
        }
    }

    private static Uplink.Parts untouchableUplink() {
        var site = new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east");
        return new Uplink.Parts(
                new ClusterLayout(Schema.CDN, List.of("east"), List.of(site)),
                site,
                untouchable(Cube.class),
                untouchable(CatalogAndVoteLog.class),
                List::of,
                OptionalLong::empty,
                () -> LogHistory.EMPTY,
                untouchable(Connection.Dialer.class),
                new TreeMap<>(),
                FrameCodec.STANDARD,
                untouchable(LinkControl.class),
                new SplittableRandom(1),
                32 << 20,
                OutboxBudget.UNLIMITED,
                () -> 0);
    }

    private static <T> T untouchable(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            throw new AssertionError(method + " was called");
        }));
    }
}
