package skycube.lab.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.ToIntFunction;
import skycube.app.security.ClusterIdFile;
import skycube.app.security.Provisioning;
import skycube.app.security.SecretsFolder;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.lab.client.NodeHttpClient;
import skycube.testing.Ports;

/** Builds a topology with plain HTTP, and with a {@code via} on each member's own host for its shaper. */
public final class TopologyBuilder {
    public static final List<String> HUBS = List.of("east", "west");

    private static final List<String> REGIONS = List.of("europe", "americas", "asia", "africa", "oceania");
    private static final String LOOPBACK = "127.0.0.1";
    private static final int NODES = 3;
    private static final int LIGHT_SITES_PER_ADDRESS = 100;

    private final ObjectNode root =
            NodeHttpClient.JSON.createObjectNode().put("secrets", "secrets").put("https", false);
    private final ToIntFunction<String> nextPort;
    private final boolean isShaped;

    /** @param nextPort gives an unused port on a host */
    public TopologyBuilder(List<String> hubHosts, ToIntFunction<String> nextPort, boolean isShaped) {
        this.nextPort = nextPort;
        this.isShaped = isShaped;
        for (int index = 0; index < HUBS.size(); index++) {
            String host = hubHosts.get(index);
            ObjectNode hub = root.withArray("hubs").addObject().put("name", HUBS.get(index));
            via(hub.put("http", address(host)).put("link", address(host)), host, List.of(HUBS.get(1 - index)));
        }
    }

    /** Two hubs and that many sites, named s0, s1 and so on, on free ports of this machine. */
    public static TopologyBuilder local(int sites) {
        var blueprint = new TopologyBuilder(List.of(LOOPBACK, LOOPBACK), _ -> Ports.take(), true);
        for (int site = 0; site < sites; site++) {
            blueprint.addSite(List.of(LOOPBACK));
        }
        return blueprint;
    }

    /**
     * The same for any number of light sites. Each hundred has a loopback address of its own, on which it uses the same
     * ports as the first hundred.
     */
    public static TopologyBuilder localForLightSites(int sites) {
        var ports = new ArrayList<Integer>();
        var usedByHost = new HashMap<String, Integer>();
        var blueprint = new TopologyBuilder(
                List.of(LOOPBACK, LOOPBACK),
                host -> {
                    int used = usedByHost.merge(host, 1, Integer::sum);
                    if (ports.size() < used) {
                        ports.add(Ports.take());
                    }
                    return ports.get(used - 1);
                },
                true);
        for (int site = 0; site < sites; site++) {
            blueprint.addSite(List.of("127.0.0." + (1 + site / LIGHT_SITES_PER_ADDRESS)));
        }
        return blueprint;
    }

    /** Adds the next site by number, on one host or three. */
    public ObjectNode addSite(List<String> hosts) {
        int number = root.withArray("sites").size();
        return addSite(new SiteLocation("s" + number, REGIONS.get(number % REGIONS.size())), hosts);
    }

    public ObjectNode addSite(SiteLocation place) {
        return addSite(place, List.of(LOOPBACK));
    }

    /** The topology as JSON, to be changed at will. */
    public ObjectNode root() {
        return root;
    }

    /** Writes the file, and fills the secrets folder beside it. */
    public Topology write(Path file) throws IOException {
        Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
        new YAMLMapper().writeValue(file.toFile(), root);
        Topology topology = Topology.load(file);
        Provisioning.fill(topology, new ClusterIdFile(file, new SecretsFolder(topology.secrets())).findOrCreate());
        return topology;
    }

    private ObjectNode addSite(SiteLocation place, List<String> hosts) {
        String home = HUBS.get(root.withArray("sites").size() % HUBS.size());
        ObjectNode site = root.withArray("sites").addObject();
        via(site.put("name", place.site()).put("region", place.region()).put("home", home), hosts.getFirst(), HUBS);
        for (int node = 0; node < NODES; node++) {
            String host = hosts.get(node % hosts.size());
            site.withArray("nodes")
                    .addObject()
                    .put("name", place.site() + "-" + (node + 1))
                    .put("http", address(host))
                    .put("log", address(host));
        }
        return site;
    }

    private void via(ObjectNode member, String host, List<String> hubs) {
        if (isShaped) {
            hubs.forEach(hub -> member.withObject("via").put(hub, address(host)));
        }
    }

    String address(String host) {
        return new Address(host, nextPort.applyAsInt(host)).toString();
    }
}
