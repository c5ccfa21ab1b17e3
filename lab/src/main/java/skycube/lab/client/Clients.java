package skycube.lab.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skycube.app.security.Secrets;
import skycube.app.topology.Topology;
import skycube.cube.Place;
import skycube.wire.Layout;

/** The HTTP ports of a cluster, each under the token that it needs. */
public record Clients(Topology topology) {
    private static final Map<Path, Api.Transport> BY_AUTHORITY = new ConcurrentHashMap<>();

    public static Clients of(Path topologyFile) {
        return new Clients(Topology.load(topologyFile));
    }

    /** A hub or a site node, as an operator. */
    public Api node(String name) {
        return api(name, new Secrets(topology.secrets()).operatorToken());
    }

    public List<Api> hubs() {
        return hubNames().stream().map(this::node).toList();
    }

    /** A site's nodes, as an operator. */
    public List<Api> nodesOf(String site) {
        return topology.site(site).nodes().stream()
                .map(node -> node(node.name()))
                .toList();
    }

    /** A site's nodes, as a producer. */
    public List<Api> ingestAt(String site) {
        return topology.site(site).nodes().stream()
                .map(node -> api(node.name(), new Secrets(topology.secrets()).ingestToken()))
                .toList();
    }

    public List<String> hubNames() {
        return topology.layout().hubs();
    }

    public List<String> siteNames() {
        return topology.sites().stream().map(Topology.Site::name).toList();
    }

    public List<Place> places() {
        return topology.layout().sites().stream().map(Layout.Site::place).toList();
    }

    private Api api(String node, Path token) {
        Api.Transport transport = topology.https()
                ? BY_AUTHORITY.computeIfAbsent(
                        new Secrets(topology.secrets()).authorityCertificate(), Api.Transport::trusting)
                : Api.Transport.PLAIN;
        return new Api(node, topology.url(topology.httpOf(node)), Secrets.read(token), transport);
    }
}
