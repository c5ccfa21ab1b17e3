package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Clock;
import skycube.app.Node;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.answers.AnswerPages;
import skycube.app.link.LinkLoop;
import skycube.cube.Now;
import skycube.hub.Hub;

class StalledHubTest {
    @Test
    void aHubWhoseThreadStandsStillSaysSoWithoutWaitingForIt(@TempDir Path folder) throws Exception {
        var cluster = SmallCluster.in(folder, false);
        Node node = cluster.open("east");
        var reserve = new DiskReserve(folder, 0, () -> 0);
        var neverStarted = new LinkLoop();
        var pages = AnswerPages.start(cluster.topology().schema(), 256 << 20, folder.resolve("cursors"));
        try (var store = RocksStore.open(new StoreFolder(node.data().path()), reserve)) {
            var lastRan = new Now(Clock.elapsed() - 6_000, Clock.now().wall() - 6_000);
            var hub = new Hub(HubProcess.parts(node, neverStarted, store), lastRan);
            try (var _ = node.serve(HubRoutes.of(node, new Desk(neverStarted, hub, reserve), pages))) {
                Web web = Web.of(cluster, "east");

                for (String path : new String[] {"/health", "/v1/status", "/v1/queries/q/windows/0"}) {
                    assertThat(web.get(path).body()).contains("503", "stood still");
                }
                assertThat(web.get("/metrics").body()).contains("skycube_hub_serving 0");
            }
        }
    }
}
