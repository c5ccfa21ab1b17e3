package skycube.app.topology;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.log.state.SiteSettings;
import skycube.wire.ClusterLayout;

/** Reads one topology, and checks what no single key can: that names and addresses are not used twice. */
final class TopologyReader {
    private static final int NODES_PER_SITE = 3;

    private final ConfigValueReader root;
    private final List<String> hubNames;
    private final Map<Object, String> firstUses = new HashMap<>();

    TopologyReader(ConfigValueReader root) {
        this.root = root.allowing(
                "secrets", "https", "private_metrics", "schema", "retention", "hubs", "sites", "alertmanagers");
        this.hubNames = root.get("hubs").items().stream()
                .map(hub -> hub.get("name").name())
                .toList();
    }

    Topology read(Path file) {
        root.get("hubs").require(hubNames.size() == 1 || hubNames.size() == 2, "expected one or two hubs");
        root.get("sites").require(!root.get("sites").items().isEmpty(), "expected at least one site");
        return new Topology(
                file.resolveSibling(root.get("secrets").as(Path::of, Path.of("secrets")))
                        .normalize(),
                root.get("https").flag(true),
                root.get("private_metrics").flag(false),
                root.get("schema").isPresent() ? SchemaReader.read(root.get("schema")) : Schema.CDN,
                SchemaReader.rollUpMarks(root.get("schema")),
                retention(root.get("retention").allowing("records", "minutes", "hours", "finals")),
                root.get("hubs").items().stream().map(this::hub).toList(),
                root.get("sites").items().stream().map(this::site).toList(),
                root.get("alertmanagers").items().stream()
                        .map(this::alertmanager)
                        .toList());
    }

    private static Topology.Retention retention(ConfigValueReader retention) {
        ConfigValueReader finals = retention.get("finals");
        return new Topology.Retention(
                period(retention.get("records"), "24h"),
                period(retention.get("minutes"), "7d"),
                period(retention.get("hours"), "400d"),
                finals.isPresent() ? OptionalLong.of(period(finals)) : OptionalLong.empty());
    }

    private static long period(ConfigValueReader setting, String otherwise) {
        return setting.isPresent() ? period(setting) : Times.duration(otherwise);
    }

    private static long period(ConfigValueReader setting) {
        long millis = setting.as(Times::duration);
        setting.require(millis > 0, "must be longer than nothing");
        return millis;
    }

    private AlertmanagerUrl alertmanager(ConfigValueReader setting) {
        AlertmanagerUrl url = setting.as(AlertmanagerUrl::parse);
        unused(setting, url.base(), "");
        return url;
    }

    private Topology.Hub hub(ConfigValueReader hub) {
        hub.allowing("name", "http", "link", "postgres", "via");
        return new Topology.Hub(
                newName(hub),
                newAddress(hub.get("http")),
                newAddress(hub.get("link")),
                Optional.of(hub.get("postgres"))
                        .filter(ConfigValueReader::isPresent)
                        .map(this::newAddress),
                via(hub.get("via")));
    }

    private Topology.Site site(ConfigValueReader site) {
        site.allowing("name", "region", "home", "via", "nodes", "lateness", "producer_wait", "since", "until");
        var place = new SiteLocation(newName(site), site.get("region").text());
        String home = site.get("home").as(ConfigValueReader::checkName, hubNames.getFirst());
        site.get("home").require(hubNames.contains(home), "expected one of the hubs: " + String.join(", ", hubNames));
        long since = site.get("since").as(Times::plausibleInstant, Long.MIN_VALUE);
        long until = site.get("until").as(Times::plausibleInstant, Long.MAX_VALUE);
        site.get("until").require(since < until, "must be later than since");
        long lateness = site.get("lateness").as(Times::duration, ClusterLayout.Site.DEFAULT_LATENESS_MILLIS);
        site.get("lateness").require(lateness <= ClusterLayout.Site.MAX_LATENESS_MILLIS, "must be 1h at most");
        var nodes = site.get("nodes").items().stream().map(this::node).toList();
        site.get("nodes").require(nodes.size() == NODES_PER_SITE, "expected three nodes, found " + nodes.size());
        return new Topology.Site(
                new ClusterLayout.Site(place, home, since, until, lateness),
                producerWait(site.get("producer_wait"), lateness),
                via(site.get("via")),
                nodes);
    }

    /** A shorter wait would run out between two renewals. Hubs open no window that lies much over an hour beyond the seals. */
    private static long producerWait(ConfigValueReader setting, long lateness) {
        long longest = ClusterLayout.Site.MAX_LATENESS_MILLIS + 300_000 - lateness;
        long wait = setting.as(Times::duration, Math.min(longest, SiteSettings.DEFAULT_PRODUCER_WAIT_MILLIS));
        setting.require(
                wait >= 5_000 && wait <= longest, "must be 5s at least, and together with lateness 65m at most");
        return wait;
    }

    private Topology.SiteNode node(ConfigValueReader node) {
        node.allowing("name", "http", "log");
        return new Topology.SiteNode(newName(node), newAddress(node.get("http")), newAddress(node.get("log")));
    }

    private Map<String, Address> via(ConfigValueReader via) {
        via.allowing(hubNames.toArray(String[]::new));
        return hubNames.stream()
                .distinct()
                .filter(hub -> via.get(hub).isPresent())
                .collect(Collectors.toUnmodifiableMap(
                        hub -> hub, hub -> via.get(hub).as(Address::parse)));
    }

    private String newName(ConfigValueReader owner) {
        return unused(owner.get("name"), owner.get("name").name(), "");
    }

    /** Sites may reuse private addresses, so an address need be unique only within its site, or among the hubs. */
    private Address newAddress(ConfigValueReader setting) {
        return unused(
                setting, setting.as(Address::parse), setting.key().replaceFirst("(^hubs|^sites\\[\\d+]).*", "$1"));
    }

    private <T> T unused(ConfigValueReader setting, T value, String scope) {
        String earlier = firstUses.putIfAbsent(List.of(scope, value), setting.key());
        setting.require(earlier == null, value + " is already used by " + earlier);
        return value;
    }
}
