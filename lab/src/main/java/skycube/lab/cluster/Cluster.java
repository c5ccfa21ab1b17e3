package skycube.lab.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.shaper.Link;

/** The nodes of a topology that run on this machine, and the links that stand at their {@code via} addresses. */
public final class Cluster implements AutoCloseable {
    public static final String TOPOLOGY = "topology.yaml";

    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    private final Path topologyFile;
    private final NodeLaunchSettings launcher;
    private final Path data;
    private final Path logs;
    private final Map<String, NodeProcess> nodes = new ConcurrentSkipListMap<>();
    private final Map<String, Link> links = new ConcurrentHashMap<>();
    private volatile CorePinning pinning = new CorePinning(Map.of(), List.of());

    /** Starts nothing yet. The topology is read anew at each use, so it may be changed while the cluster runs. */
    public Cluster(Path topologyFile, NodeLaunchSettings launcher, Path data, Path logs) throws IOException {
        this.topologyFile = topologyFile;
        this.launcher = launcher;
        this.data = Files.createDirectories(data);
        this.logs = Files.createDirectories(logs);
    }

    /**
     * For tests: all of a blueprint in one folder, with small nodes on links of 20 Mbit/s and 40 ms, ready to serve.
     */
    public static Cluster start(TopologyBuilder blueprint, Path folder) throws IOException, InterruptedException {
        return start(blueprint, folder, NodeLaunchSettings.ofThisBuild().frugal());
    }

    static Cluster start(TopologyBuilder blueprint, Path folder, NodeLaunchSettings launcher)
            throws IOException, InterruptedException {
        blueprint.write(folder.resolve(TOPOLOGY));
        var cluster = new Cluster(folder.resolve(TOPOLOGY), launcher, folder.resolve("data"), folder.resolve("logs"));
        try {
            cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
            cluster.awaitHealthy();
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    /** Call it before any node is started. */
    public void pin(CorePinning cores) {
        pinning = cores;
    }

    public Clients clients() {
        return Clients.of(topologyFile);
    }

    /**
     * Starts whatever the topology puts on those hosts and is not running.
     *
     * @param newLink makes the link of a site or a hub, by its name
     */
    public void startOn(Predicate<String> hosts, Function<String, Link> newLink) throws IOException {
        startLinksAndHubsOn(hosts, newLink);
        for (Topology.Site site : clients().topology().sites()) {
            for (Topology.SiteNode node : site.nodes()) {
                if (hosts.test(node.http().host())) {
                    node(node.name()).start();
                }
            }
        }
    }

    /** The same, without the site nodes. A site's link is on the host of its first node. */
    public void startLinksAndHubsOn(Predicate<String> hosts, Function<String, Link> newLink) throws IOException {
        Topology topology = clients().topology();
        for (Topology.Hub hub : topology.hubs()) {
            if (hosts.test(hub.http().host())) {
                shape(topology, hub.name(), hub.via(), newLink);
                node(hub.name()).start();
            }
        }
        for (Topology.Site site : topology.sites()) {
            if (hosts.test(site.nodes().getFirst().http().host())) {
                shape(topology, site.name(), site.via(), newLink);
            }
        }
    }

    public Path data() {
        return data;
    }

    /** A hub or a site node, started or not. */
    public NodeProcess node(String name) {
        return node(name, topologyFile);
    }

    /** The same for a node that has a topology file of its own. The first call for a name decides the file. */
    public NodeProcess node(String name, Path topology) {
        return nodes.computeIfAbsent(name, _ -> {
            boolean isHub = clients().hubNames().contains(name);
            var command = new ArrayList<>(pinning.prefixOf(name));
            command.addAll(launcher.command());
            command.addAll(List.of(isHub ? "hub" : "site", "--topology", topology.toString(), "--node", name));
            return new NodeProcess(
                    command,
                    isHub ? launcher.hubOptions() : launcher.siteOptions(),
                    data.resolve(name),
                    logs.resolve(name + ".log"));
        });
    }

    /** The processes of a site or a hub that this machine has run. */
    public List<NodeProcess> nodesOf(String member) {
        Clients clients = clients();
        List<NodeHttpClient> all =
                clients.hubNames().contains(member) ? List.of(clients.node(member)) : clients.nodesOf(member);
        return all.stream()
                .map(node -> nodes.get(node.name()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** The sites and hubs whose links are here, by name. A hub's link leads to the other hub. */
    public SortedMap<String, Link> links() {
        return new TreeMap<>(links);
    }

    public Link link(String member) {
        return requireNonNull(links.get(member), member);
    }

    /** Waits for the site to have a leader, and names it. */
    public String leaderOf(String site) throws IOException, InterruptedException {
        var leader = new AtomicReference<String>();
        Wait.until(site + " to have a leader", START_PATIENCE, () -> {
            for (NodeHttpClient node : clients().nodesOf(site)) {
                node.role().filter("leader"::equals).ifPresent(_ -> leader.set(node.name()));
            }
            return leader.get() != null;
        });
        return requireNonNull(leader.get());
    }

    /** Waits until every node that was started can serve, and throws as soon as one has crashed instead. */
    public void awaitHealthy() throws IOException, InterruptedException {
        for (var node : nodes.entrySet()) {
            NodeHttpClient api = clients().node(node.getKey());
            Wait.until(
                    api + " to be healthy",
                    START_PATIENCE,
                    () -> !node.getValue().isStarted()
                            || !crashes().isEmpty()
                            || api.role().isPresent());
        }
        if (!crashes().isEmpty()) {
            throw new IOException(crashes().getFirst());
        }
    }

    /** What became of each node that ended without being told to. */
    public List<String> crashes() throws IOException {
        var crashes = new ArrayList<String>();
        for (var node : nodes.entrySet()) {
            node.getValue().crash().ifPresent(crash -> crashes.add(node.getKey() + " ended with " + crash));
        }
        return crashes;
    }

    @Override
    public void close() throws IOException {
        nodes.values().forEach(NodeProcess::kill);
        for (Link link : links.values()) {
            link.close();
        }
    }

    private void shape(Topology topology, String member, Map<String, Address> via, Function<String, Link> newLink)
            throws IOException {
        if (!links.containsKey(member)) {
            Link link = links.computeIfAbsent(member, newLink);
            for (var route : via.entrySet()) {
                link.route(
                        route.getValue().resolve(),
                        topology.hub(route.getKey()).link().resolve());
            }
        }
    }
}
