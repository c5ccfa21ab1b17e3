package skycube.app.topology;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.app.CommandFailure;
import skycube.cube.RollUpDimensions;
import skycube.cube.Schema;
import skycube.wire.ClusterLayout;

/** The cluster, as its topology file describes it. {@code docs/topology.md} lists the keys. */
public record Topology(
        Path secrets,
        boolean https,
        boolean privateMetrics,
        Schema schema,
        RollUpDimensionFlags rollUpMarks,
        Retention retention,
        List<Hub> hubs,
        List<Site> sites,
        List<AlertmanagerUrl> alertmanagers) {
    /** @param via by hub, the address that stands in for its {@code link} */
    /** @param postgres where it serves PostgreSQL's protocol, if it does */
    public record Hub(String name, Address http, Address link, Optional<Address> postgres, Map<String, Address> via) {}

    /** @param producerWaitMillis how long the site holds its seal for a silent producer with a lease */
    public record Site(
            ClusterLayout.Site layout, long producerWaitMillis, Map<String, Address> via, List<SiteNode> nodes) {
        public long latenessMillis() {
            return layout.latenessMillis();
        }

        public String name() {
            return layout.name();
        }

        public boolean hasNode(String name) {
            return nodes.stream().anyMatch(node -> node.name().equals(name));
        }
    }

    public record SiteNode(String name, Address http, Address log) {}

    public record Retention(long recordsMillis, long minutesMillis, long hoursMillis, OptionalLong finals) {
        /** The default lets the longest month be billed during the next. A cluster from the first release keeps its own. */
        public long finalsMillis(boolean isFromFirstRelease) {
            return finals.orElse(Duration.ofDays(isFromFirstRelease ? 30 : 62).toMillis());
        }
    }

    /** @throws CommandFailure naming the file, and the key or the line that is wrong */
    public static Topology load(Path file) {
        try {
            return new TopologyReader(YamlFile.read(file)).read(file.toAbsolutePath());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(file + ": " + e.getMessage());
        } catch (IOException e) {
            throw CommandFailure.ofFile("cannot read the topology", e);
        }
    }

    /** @throws CommandFailure if the marks cannot be followed */
    public RollUpDimensions rollUp(boolean isFromFirstRelease) {
        return rollUp(schema, isFromFirstRelease);
    }

    /** The same for a site whose log began with only some of the columns. */
    public RollUpDimensions rollUp(Schema first, boolean isFromFirstRelease) {
        try {
            return rollUpMarks.choose(first, isFromFirstRelease);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("schema.dimensions: " + e.getMessage());
        }
    }

    public ClusterLayout layout() {
        return new ClusterLayout(
                schema,
                hubs.stream().map(Hub::name).toList(),
                sites.stream().map(Site::layout).toList());
    }

    public Hub hub(String name) {
        return hubs.stream().filter(hub -> hub.name().equals(name)).findFirst().orElseThrow(() -> unknown("hub", name));
    }

    public Site site(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() -> unknown("site", name));
    }

    /** The HTTP address of a hub or a site node. */
    public Address httpOf(String name) {
        return sites.stream()
                .flatMap(site -> site.nodes().stream())
                .filter(node -> node.name().equals(name))
                .map(SiteNode::http)
                .findFirst()
                .orElseGet(() -> hub(name).http());
    }

    public URI url(Address http) {
        return URI.create((https ? "https://" : "http://") + http);
    }

    private static CommandFailure unknown(String kind, String name) {
        return new CommandFailure("the topology has no " + kind + " named \"" + name + "\"");
    }
}
