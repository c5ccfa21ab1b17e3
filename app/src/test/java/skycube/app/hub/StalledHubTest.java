package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.nio.file.Path;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.SystemClock;
import skycube.app.Web;
import skycube.app.alerts.AlertRenderer;
import skycube.app.alerts.AlertService;
import skycube.app.alerts.HubAnswerFeed;
import skycube.app.answers.AnswerPages;
import skycube.app.link.LinkLoop;
import skycube.cube.Now;
import skycube.hub.Hub;

class StalledHubTest {
    @Test
    void aHubWhoseThreadStandsStillSaysSoAtOnceAndARequestForItsCatalogWaitsForIt(@TempDir Path folder)
            throws Exception {
        var cluster = SmallCluster.in(folder, false);
        NodeSetup node = cluster.open("east");
        var diskGuard = new FullDiskGuard(folder, 0, () -> 0);
        var loop = new LinkLoop();
        var pages = AnswerPages.start(cluster.topology()::schema, 256 << 20, folder.resolve("cursors"));
        try (var store = RocksStore.open(new StoreFolder(node.data().path()), diskGuard)) {
            var lastRan =
                    new Now(SystemClock.elapsed() - 6_000, SystemClock.now().wall() - 6_000);
            var hub = new Hub(HubProcess.parts(node, loop, store), lastRan);
            try (var _ = node.serve(HubRoutes.of(
                    node,
                    OuterSqlComponents.of(new HubCaller(loop, hub, diskGuard)),
                    pages,
                    alertsOf(node, hub),
                    TreeMap::new))) {
                Web web = Web.of(cluster, "east");

                for (String path : new String[] {"/health", "/v1/status", "/v1/queries/q/windows/0"}) {
                    assertThat(web.get(path).body()).contains("503", "stood still");
                }
                assertThat(web.get("/metrics").body()).contains("skycube_hub_serving 0");

                var waiting = new FutureTask<>(() -> web.get("/v1/queries"));
                Thread.startVirtualThread(waiting);
                assertThatExceptionOfType(TimeoutException.class)
                        .isThrownBy(() -> waiting.get(500, TimeUnit.MILLISECONDS));
                loop.start(hub);
                assertThat(waiting.get().body()).contains("catching up");
                stopForGood(loop);
            }
        }
    }

    @Test
    void itsHealthMetricsAndStatusDoNotWaitForALongTurnOfItsThread(@TempDir Path folder) throws Exception {
        var cluster = SmallCluster.in(folder, false);
        NodeSetup node = cluster.open("east");
        var diskGuard = new FullDiskGuard(folder, 0, () -> 0);
        var loop = new LinkLoop();
        var pages = AnswerPages.start(cluster.topology()::schema, 256 << 20, folder.resolve("cursors"));
        try (var store = RocksStore.open(new StoreFolder(node.data().path()), diskGuard)) {
            var hub = new Hub(HubProcess.parts(node, loop, store), SystemClock.now());
            loop.start(hub);
            try (var _ = node.serve(HubRoutes.of(
                    node,
                    OuterSqlComponents.of(new HubCaller(loop, hub, diskGuard)),
                    pages,
                    alertsOf(node, hub),
                    TreeMap::new))) {
                Web web = Web.of(cluster, "east");
                web.get("/v1/status");
                // This turn never ends, and the hub does not come to count as stalled.
                stopForGood(
                        loop,
                        () -> hub.noticePause(new Now(
                                SystemClock.elapsed() + 600_000,
                                SystemClock.now().wall() + 600_000)));

                assertThat(web.get("/health").body()).contains("catching up");
                assertThat(web.get("/metrics").body()).contains("skycube_queries 0");
                assertThat(web.get("/v1/status").body()).contains("waiting_for");
            }
        }
    }

    /** Returns once the loop can no longer touch the store, which is about to be closed. */
    static void stopForGood(LinkLoop loop) {
        stopForGood(loop, () -> {});
    }

    private static void stopForGood(LinkLoop loop, Runnable lastWork) {
        var stopped = new CompletableFuture<Void>();
        var _ = loop.submit(_ -> {
            lastWork.run();
            stopped.complete(null);
            return new CompletableFuture<>().join();
        });
        stopped.join();
    }

    private static AlertRenderer alertsOf(NodeSetup node, Hub hub) {
        return new AlertService(node, new HubAnswerFeed(hub), hub.store()).reports();
    }
}
