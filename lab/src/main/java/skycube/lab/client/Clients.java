package skycube.lab.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skycube.app.security.SecretsFolder;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.wire.ClusterLayout;

/** The HTTP ports of a cluster, each under the token that it needs. */
public record Clients(Topology topology) {
    private static final Map<Path, NodeHttpClient.Transport> BY_AUTHORITY = new ConcurrentHashMap<>();

    public static Clients of(Path topologyFile) {
        return new Clients(Topology.load(topologyFile));
    }

    /** A hub or a site node, as an operator. */
    public NodeHttpClient node(String name) {
        return api(name, new SecretsFolder(topology.secrets()).operatorToken());
    }

    public List<NodeHttpClient> hubs() {
        return hubNames().stream().map(this::node).toList();
    }

    /** A site's nodes, as an operator. */
    public List<NodeHttpClient> nodesOf(String site) {
        return topology.site(site).nodes().stream()
                .map(node -> node(node.name()))
                .toList();
    }

    /** A site's nodes, as a producer. */
    public List<NodeHttpClient> ingestAt(String site) {
        return topology.site(site).nodes().stream()
                .map(node -> api(node.name(), new SecretsFolder(topology.secrets()).ingestToken()))
                .toList();
    }

    public List<String> hubNames() {
        return topology.layout().hubs();
    }

    public List<String> siteNames() {
        return topology.sites().stream().map(Topology.Site::name).toList();
    }

    public List<SiteLocation> places() {
        return topology.layout().sites().stream().map(ClusterLayout.Site::place).toList();
    }

    private NodeHttpClient api(String node, Path token) {
        NodeHttpClient.Transport transport = topology.https()
                ? BY_AUTHORITY.computeIfAbsent(
                        new SecretsFolder(topology.secrets()).authorityCertificate(),
                        NodeHttpClient.Transport::trusting)
                : NodeHttpClient.Transport.PLAIN;
        return new NodeHttpClient(node, topology.url(topology.httpOf(node)), SecretsFolder.read(token), transport);
    }
}
