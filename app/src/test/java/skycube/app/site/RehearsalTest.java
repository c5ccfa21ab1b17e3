package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.cube.Series;
import skycube.site.CatalogKeeper;
import skycube.site.Cube;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.Connection;
import skycube.wire.FrameCodec;
import skycube.wire.Layout;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;

class RehearsalTest {
    private static final Demand BY_DOMAIN = new Demand(
            Plan.compileStored(Schema.CDN, "SELECT domain, count(*) AS n FROM requests GROUP BY domain")
                    .view(),
            new Series(3_600_000, 60_000, 1_799_002_800_000L),
            5_000,
            true,
            0,
            true);

    private final List<Integer> rehearsed = new ArrayList<>();
    private boolean isIdle = true;
    private int queries;
    private final IdleRehearser rehearser = new IdleRehearser(
            () -> isIdle, () -> Collections.nCopies(queries, BY_DOMAIN), demands -> rehearsed.add(demands.size()));

    @Test
    void itReportsThousandsOfGroupsAndTouchesNeitherTheRealCubeNorALink() {
        assertThat(new ReportRehearsal(untouchableUplink(), List.of(BY_DOMAIN)).run(() -> true))
                .isGreaterThan(20_000);
    }

    @Test
    void itStopsWhenItIsToldTo() {
        var steps = new AtomicInteger();

        long bytes =
                new ReportRehearsal(untouchableUplink(), List.of(BY_DOMAIN)).run(() -> steps.incrementAndGet() < 10);

        assertThat(bytes).isLessThan(1_000);
    }

    @Test
    void itRunsWhenQueriesHaveStoppedArrivingAndAgainOnlyForManyMore() {
        pollWith(0, 0, 1, 2, 3, 3, 3, 5, 5, 400, 400, 400, 20_000, 20_000);

        assertThat(rehearsed).containsExactly(3, 400);
    }

    @Test
    void itDoesNotRunOnceRecordsHaveCome() {
        isIdle = false;

        pollWith(3, 3, 3);

        assertThat(rehearsed).isEmpty();
    }

    private void pollWith(int... queryCounts) {
        for (int count : queryCounts) {
            queries = count;
            rehearser.poll();
        }
    }

    private static Uplink.Parts untouchableUplink() {
        var site = new Layout.Site(new Place("fra", "europe"), "east");
        return new Uplink.Parts(
                new Layout(Schema.CDN, List.of("east"), List.of(site)),
                site,
                untouchable(Cube.class),
                untouchable(CatalogKeeper.class),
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
