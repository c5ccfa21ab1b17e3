package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.link.LinkListener;
import skycube.app.link.LinkLoop;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.MessageCodec;
import skycube.wire.Session;
import skycube.wire.SignedEntry;

/** A site's log gets a fleet with another schema that no hub has signed, as the key of one of its nodes can put there. */
@UsesProcesses
class ForgedFleetTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    private Path folder;

    @Test
    void theSiteGoesOnSavingAndReportsAgainOnceAHubHasHadItDropped() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder)) {
            List<NodeProcess> site = cluster.nodesOf("s0");
            Wait.until("the nodes to have the fleet", PATIENCE, () -> {
                for (NodeProcess node : site) {
                    if (schemaNotes(node).isEmpty()) {
                        return false;
                    }
                }
                return true;
            });
            TopologyBuilder.HUBS.forEach(hub -> cluster.node(hub).kill());

            storeForgedFleet();
            Wait.until("a receipt", PATIENCE, () -> isSaved(cluster));
            assertThat(cluster.crashes()).isEmpty();

            // As if an earlier release had stored it, which kept no note of the schema.
            site.forEach(NodeProcess::kill);
            for (String hub : TopologyBuilder.HUBS) {
                cluster.node(hub).start();
            }
            Wait.until("a hub", PATIENCE, () -> isListening(cluster));
            for (NodeProcess node : site) {
                Files.delete(schemaNotes(node).getFirst());
                node.start();
            }

            cluster.awaitHealthy();
            Wait.until(
                    "reports",
                    PATIENCE,
                    () -> cluster.clients()
                            .node("east")
                            .read("/v1/status")
                            .at("/sites/0/reachable")
                            .asBoolean());
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private static List<Path> schemaNotes(NodeProcess node) throws IOException {
        try (var files = Files.list(node.data())) {
            return files.filter(file -> file.getFileName().toString().startsWith("schema-"))
                    .toList();
        }
    }

    private static boolean isListening(Cluster cluster) throws IOException, InterruptedException {
        NodeHttpClient api = cluster.clients().node("east");
        return api.send(api.request("/health")).status() > 0;
    }

    private static boolean isSaved(Cluster cluster) throws IOException, InterruptedException {
        NodeHttpClient api = cluster.clients().ingestAt("s0").getFirst();
        String line = """
                {"ts":%d,"domain":"a.example","path":"/","status":200,"bytes":1,"latency_us":1}
                """.formatted(System.currentTimeMillis());
        return api.send(api.request("/v1/records")
                                .header("Content-Type", "application/x-ndjson")
                                .POST(BodyPublishers.ofString(line)))
                        .status()
                == 200;
    }

    /** A site stores whatever comes from a hub's address, which spares this test the protocol between the site's nodes. */
    private void storeForgedFleet() throws Exception {
        Topology topology = Topology.load(folder.resolve(Cluster.TOPOLOGY));
        Fleet genuine = Fleet.draft(topology.layout(), 1).founded(1);
        var withoutLevels = new Schema(Schema.CDN.table(), Schema.CDN.fields(), List.of());
        var forger = new Forger(new Fleet(1L << 40, 0, withoutLevels, List.of(), List.of(), 1, genuine.history()));
        NodeSetup east = NodeSetup.open(topology, Identity.Role.HUB, "east", folder.resolve("forger"), null);
        try (var loop = new LinkLoop();
                var _ = new LinkListener(loop, topology.hub("east").link(), east.linkTls(() -> genuine))) {
            loop.start(forger);
            forger.stored.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
    }

    private static final class Forger implements Endpoint {
        final CompletableFuture<Fleet> stored = new CompletableFuture<>();

        private final Fleet fleet;
        private final Catalog catalog;
        private final Map<Connection, Session> sessions = new HashMap<>();

        Forger(Fleet fleet) {
            this.fleet = fleet;
            catalog = Catalog.EMPTY.with(SignedEntry.unsigned(List.of(fleet)));
        }

        @Override
        public void onMessage(Connection from, byte[] message, Now now) {
            var _ = sessions.computeIfAbsent(from, _ -> new Session(from, "east", 0, catalog, false, now))
                    .handle(MessageCodec.decode(message));
        }

        @Override
        public void onClose(Connection connection, Now now) {
            sessions.remove(connection);
        }

        @Override
        public void poll(Now now) {
            for (Session session : sessions.values()) {
                session.offer(catalog, true, now);
                session.keepAlive(1_000, now);
                if (session.peerHasStored(fleet)) {
                    stored.complete(fleet);
                }
            }
        }
    }
}
