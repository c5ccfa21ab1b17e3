package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import skycube.app.DamagedSpill;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.http.Routes;
import skycube.app.hub.RocksStore;
import skycube.cube.CorruptException;
import skycube.hub.model.Store;
import skycube.site.views.FolderPaneStore;
import skycube.wire.Connection;

/** Nothing leaves a node after it has used a damaged page of its spill. */
@Isolated
@Timeout(60)
class DamagedSpillOutputTest {
    private static final byte[] BYTES = {1, 2, 3};

    @TempDir
    Path folder;

    @Test
    void noMessageIsSent() throws Exception {
        SmallCluster cluster = SmallCluster.in(folder, false);
        try (var hub = new Peer(cluster.open("east"));
                var site = new Peer(cluster.open("fra-2"))) {
            Connection link = site.dial("east", BYTES);
            hub.heard.take();
            try (var _ = new DamagedSpill()) {
                site.send(link, BYTES);

                assertThat(site.failure.get()).isInstanceOf(CorruptException.class);
            }
            assertThat(site.loop.counters().bytesSent.sum()).isLessThanOrEqualTo(1 + BYTES.length);
        }
    }

    @Test
    void noAnswerIsStreamed() throws Exception {
        SmallCluster cluster = SmallCluster.in(folder, false);
        Routes routes = new Routes()
                .add(
                        "GET",
                        "/rows",
                        Routes.Access.OPERATOR,
                        call -> call.stream("text/plain").write(BYTES));
        try (var _ = cluster.open("fra-1").serve(routes);
                var _ = new DamagedSpill()) {
            assertThat(Web.of(cluster, "fra-1").get("/rows").statusCode()).isEqualTo(500);
        }
    }

    @Test
    void noPaneIsPublished() throws IOException {
        var panes = new FolderPaneStore(folder);
        try (var draft = panes.create("pane");
                var _ = new DamagedSpill()) {
            assertThatThrownBy(() -> draft.publish(false)).isInstanceOf(CorruptException.class);
        }
        assertThat(panes.list()).isEmpty();
    }

    @Test
    void aHubStoresNothing() throws IOException {
        try (var store = RocksStore.open(folder);
                var _ = new DamagedSpill()) {
            assertThatThrownBy(() -> store.write(List.of(new Store.Put(BYTES, BYTES))))
                    .isInstanceOf(CorruptException.class);
            assertThat(store.get(BYTES)).isNull();
        }
    }
}
