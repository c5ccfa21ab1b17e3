package skycube.app.cli;

import static picocli.CommandLine.ScopeType.INHERIT;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.security.CertificateChanges;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;
import skycube.app.security.TokenFile;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;

/** How a command finds the cluster: by its topology and secrets, or by URLs and a token. An option beats a variable. */
final class ClusterOptions {
    @Option(
            names = "--topology",
            paramLabel = "FILE",
            scope = INHERIT,
            description = "The cluster's topology (default: $SKYCUBE_TOPOLOGY).")
    private @Nullable Path file;

    @Option(names = "--hub", paramLabel = "NAME", scope = INHERIT, description = "The hub to try first.")
    private @Nullable String hub;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            scope = INHERIT,
            description =
                    "The nodes to ask, instead of the topology's (default: $SKYCUBE_URL, unless --topology or --hub is given).")
    private @Nullable List<URI> urls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            scope = INHERIT,
            description = "An operator's token (default: $SKYCUBE_TOKEN, or else the topology's operator.token).")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            scope = INHERIT,
            description = "The cluster's ca.pem (default: $SKYCUBE_CA, or else the topology's).")
    private @Nullable Path authority;

    /** For a command that takes its input from the topology. */
    Path topologyFile() {
        return anyTopologyFile().orElseThrow(() -> new CommandFailure("give the topology, with --topology FILE"));
    }

    Topology topology() {
        return Topology.load(topologyFile());
    }

    CertificateChanges certificates() {
        return new CertificateChanges(topology(), topologyFile());
    }

    FailoverClient hubs() {
        if (hub != null && (urls != null || anyTopologyFile().isEmpty())) {
            throw new CommandFailure("--hub names a hub of the topology. With URLs, put that hub's first");
        }
        return client(topology -> Stream.concat(Stream.ofNullable(hub).map(topology::hub), topology.hubs().stream())
                .map(Topology.Hub::http));
    }

    FailoverClient site(String name) {
        return client(topology -> topology.site(name).nodes().stream().map(Topology.SiteNode::http))
                .meantFor(name);
    }

    /** A client for each node of each site, by their names. It is empty unless the command goes by a topology. */
    Map<String, SortedMap<String, FailoverClient>> siteNodes() {
        if (anyTopologyFile().isEmpty() || urlsInPlaceOfTopology().isPresent()) {
            return Map.of();
        }
        Topology topology = topology();
        FailoverClient hubs = hubs();
        var sites = new TreeMap<String, SortedMap<String, FailoverClient>>();
        for (Topology.Site site : topology.sites()) {
            var nodes = new TreeMap<String, FailoverClient>();
            site.nodes().forEach(node -> nodes.put(node.name(), hubs.only(topology.url(node.http()))));
            sites.put(site.name(), nodes);
        }
        return sites;
    }

    private Optional<Path> anyTopologyFile() {
        return Optional.ofNullable(file).or(() -> variable("TOPOLOGY").map(Path::of));
    }

    private Optional<List<URI>> urlsInPlaceOfTopology() {
        return Optional.ofNullable(urls).or(() -> file != null || hub != null ? Optional.empty() : urlsOfVariable());
    }

    private static Optional<List<URI>> urlsOfVariable() {
        try {
            return variable("URL")
                    .map(text -> Stream.of(text.split(",")).map(URI::create).toList());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("SKYCUBE_URL: " + e.getMessage());
        }
    }

    /** The variables' token and authority belong to their URLs, so they are not for a cluster that has none of those. */
    private boolean areVariablesForOtherCluster(Topology topology) {
        Set<String> own = Stream.concat(
                        topology.hubs().stream().map(Topology.Hub::http),
                        topology.sites().stream()
                                .flatMap(site -> site.nodes().stream())
                                .map(Topology.SiteNode::http))
                .map(address -> topology.url(address).getAuthority())
                .collect(Collectors.toSet());
        return urlsInPlaceOfTopology().isEmpty()
                && urlsOfVariable()
                        .filter(others -> others.stream().map(URI::getAuthority).noneMatch(own::contains))
                        .isPresent();
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv("SKYCUBE_" + name));
    }

    private FailoverClient client(Function<Topology, Stream<Address>> nodes) {
        Optional<Topology> topology = anyTopologyFile().map(Topology::load);
        Optional<SecretsFolder> secrets = topology.map(known -> new SecretsFolder(known.secrets()));
        List<URI> bases = urlsInPlaceOfTopology()
                .or(() -> topology.map(
                        known -> nodes.apply(known).distinct().map(known::url).toList()))
                .orElseThrow(() -> new CommandFailure("say where the cluster is, with --topology FILE or --url URL"));
        if (!bases.stream().allMatch(base -> base.toString().matches("https?://.+"))) {
            throw new CommandFailure("--url must begin with http:// or https://");
        }
        boolean heedsVariables =
                topology.filter(this::areVariablesForOtherCluster).isEmpty();
        String token = Optional.ofNullable(tokenFile)
                .map(TokenFile::tokenIn)
                .or(() -> variable("TOKEN").filter(_ -> heedsVariables))
                .or(() -> secrets.map(known -> TokenFile.tokenIn(known.operatorToken())))
                .orElseThrow(() ->
                        new CommandFailure("give an operator's token, with --token-file FILE or in SKYCUBE_TOKEN"));
        var tls = Optional.ofNullable(authority)
                .or(() -> variable("CA").filter(_ -> heedsVariables).map(Path::of))
                .or(() -> secrets.map(SecretsFolder::authorityCertificate).filter(Files::exists))
                .map(Tls::forClients);
        return new FailoverClient(
                bases, token, tls.map(SSLContext::getSocketFactory).orElse(null));
    }
}
