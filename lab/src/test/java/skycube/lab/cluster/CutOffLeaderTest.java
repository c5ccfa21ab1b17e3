package skycube.lab.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.shaper.Link;
import skycube.testing.Ports;
import skycube.testing.UsesProcesses;

/** Each real node of a site has a link of its own to the hubs. A cut link accepts connections and carries nothing. */
@UsesProcesses(hasDeadlines = true)
class CutOffLeaderTest {
    private static final List<String> NODES = List.of("s0-1", "s0-2", "s0-3");
    private static final Duration PROMISE = Duration.ofSeconds(15);
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"a.example\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";

    private final Map<String, Link> links = new TreeMap<>();

    @TempDir
    Path folder;

    @Test
    @Timeout(240)
    void recordsReachBothHubsInTimeWhileAnyNodeHasAWayAndTheLeaderStays() throws Exception {
        try (Cluster cluster = start()) {
            String leader = cluster.leaderOf("s0");
            List<String> followers =
                    NODES.stream().filter(node -> !node.equals(leader)).toList();
            var query = Map.of(
                    "sql", "SELECT count(*) AS n FROM requests", "window", "1h", "since", System.currentTimeMillis());
            assertThat(cluster.clients()
                            .node("east")
                            .put("/v1/queries/all", query)
                            .isOk())
                    .isTrue();
            assertCoveredInTime(cluster);
            assertFollowersSendNothing(cluster, followers);

            // One follower has a way, and then only the other.
            link(leader).cut(true);
            link(followers.getFirst()).cut(true);
            assertCoveredInTime(cluster);
            link(followers.getFirst()).cut(false);
            link(followers.getLast()).cut(true);
            assertCoveredInTime(cluster);

            link(followers.getFirst()).cut(true);
            Thread.sleep(PROMISE);
            links.values().forEach(link -> link.cut(false));
            assertCoveredInTime(cluster);
            assertFollowersSendNothing(cluster, followers);

            List<String> log = Files.readAllLines(folder.resolve("logs/" + leader + ".log"));
            assertThat(log)
                    .filteredOn(line -> line.contains("A link with east failed: the hub has been silent"))
                    .hasSize(1);
            assertThat(log).filteredOn(line -> line.contains("A link with")).hasSizeLessThan(25);
            assertThat(log)
                    .filteredOn(line -> line.contains("Beginning"))
                    .as("chains, of which each term has its own")
                    .hasSize(1);
            assertThat(cluster.leaderOf("s0")).isEqualTo(leader);
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    @AfterEach
    void closeLinks() throws IOException {
        for (Link link : links.values()) {
            link.close();
        }
    }

    private Cluster start() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        Path file = folder.resolve(Cluster.TOPOLOGY);
        blueprint.write(file);
        NodeLaunchSettings quiet = NodeLaunchSettings.ofThisBuild().frugal();
        // The tests' class path turns these lines off.
        String logging =
                " -Dorg.slf4j.simpleLogger.log.skycube=info -Dorg.slf4j.simpleLogger.log.skycube.wire.Dialing=info";
        var launcher = new NodeLaunchSettings(quiet.command(), quiet.siteOptions() + logging, quiet.hubOptions());
        var cluster = new Cluster(file, launcher, folder.resolve("data"), folder.resolve("logs"));
        cluster.startLinksAndHubsOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
        for (String hub : TopologyBuilder.HUBS) {
            // A leader that finds no hub would try the followers, which are to send nothing at first.
            Wait.until(
                    hub,
                    Duration.ofMinutes(1),
                    () -> cluster.clients().node(hub).role().isPresent());
        }
        for (String node : NODES) {
            var via = (ObjectNode) blueprint.root().at("/sites/0/via");
            TopologyBuilder.HUBS.forEach(hub -> via.put(hub, new Address("127.0.0.1", Ports.take()).toString()));
            Path own = folder.resolve(node + ".yaml");
            Topology topology = blueprint.write(own);
            links.put(node, new Link(20, Duration.ofMillis(300)));
            for (var route : topology.site("s0").via().entrySet()) {
                link(node)
                        .route(
                                route.getValue().resolve(),
                                topology.hub(route.getKey()).link().resolve());
            }
            cluster.node(node, own).start();
        }
        cluster.awaitHealthy();
        return cluster;
    }

    private void assertFollowersSendNothing(Cluster cluster, List<String> followers) throws Exception {
        assertCoveredInTime(cluster);
        long before = bytesOf(followers);
        assertCoveredInTime(cluster);
        assertThat(bytesOf(followers)).isEqualTo(before);
    }

    private long bytesOf(List<String> nodes) {
        return nodes.stream()
                .map(this::link)
                .mapToLong(link -> link.bytesUp() + link.bytesDown())
                .sum();
    }

    /** Saves a record, and waits until both hubs have counted it. */
    private void assertCoveredInTime(Cluster cluster) throws Exception {
        NodeHttpClient node = cluster.clients().ingestAt("s0").getFirst();
        NodeHttpClient.Reply receipt = node.send(node.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(RECORD.formatted(System.currentTimeMillis()))));
        assertThat(receipt.isOk()).isTrue();
        long position = receipt.body().get("position").asLong();
        Wait.until("both hubs to cover position " + position, PROMISE, () -> {
            long now = System.currentTimeMillis();
            for (NodeHttpClient hub : cluster.clients().hubs()) {
                if (hub.get("/v1/queries/all/windows/"
                                        + (now - now % Duration.ofHours(1).toMillis()))
                                .body()
                                .at("/sites/s0/through")
                                .asLong()
                        < position) {
                    return false;
                }
            }
            return true;
        });
    }

    private Link link(String node) {
        return requireNonNull(links.get(node));
    }
}
