package skycube.app;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.HttpServer;
import skycube.app.http.Routes;
import skycube.app.link.LinkLoop;
import skycube.app.link.TlsDialer;
import skycube.app.security.AuditLog;
import skycube.app.security.ClusterId;
import skycube.app.security.Identity;
import skycube.app.security.NodeCredentials;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;
import skycube.wire.Fleet;
import skycube.wire.FormatVersions;
import skycube.wire.NodeInfo;
import skycube.wire.SessionMessage.Nodes;

/**
 * What a site node and a hub both start from.
 *
 * @param bindHost where to listen, if not on the topology's hosts
 */
public record NodeSetup(
        Topology topology,
        Identity identity,
        NodeCredentials credentials,
        DataFolder data,
        @Nullable String bindHost) {
    private static final String FOLDER_ADVICE =
            "If the cluster was refounded, give this node the new secrets. If you have just replaced the secrets, keep the folder: make them again in"
                    + " an empty secrets folder with `skycube init --cluster ID`, giving the cluster that the folder names."
                    + " Otherwise start this node on its own folder or, while the other nodes are well, on an empty one";

    /** The certificates are checked first, so that wrong ones never label an empty folder. */
    public static NodeSetup open(
            Topology topology, Identity.Role role, String name, Path data, @Nullable String bindHost) {
        var identity = Identity.allIn(topology).stream()
                .filter(each -> each.role() == role && each.node().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new CommandFailure("the topology has no %s node named \"%s\"".formatted(role.word(), name)));
        var credentials = new NodeCredentials(new SecretsFolder(topology.secrets()), identity, topology.https());
        var owner = new FolderOwner(
                ownerName(identity, credentials.cluster()),
                credentials.history().formerClusters().stream()
                        .map(former -> ownerName(identity, former))
                        .toList());
        DataFolder folder = DataFolder.lock(data, owner, FOLDER_ADVICE);
        NativeLibraryFolder.chooseFor(folder);
        return new NodeSetup(topology, identity, credentials, folder, bindHost);
    }

    private static String ownerName(Identity identity, ClusterId cluster) {
        return identity + " in cluster " + cluster;
    }

    public String name() {
        return identity.node();
    }

    public NodeInfo info() {
        return new NodeInfo(
                name(),
                Version.OF_THIS_BUILD,
                FormatVersions.FOLDER.newest(),
                credentials.trustEdition(),
                credentials.serialNumbers(),
                credentials.expiry().toEpochMilli());
    }

    /** A hub speaks for itself alone. */
    public Nodes asHub() {
        return new Nodes(List.of(info()), List.of());
    }

    /** This node's site. Only a site node may call it. */
    public Topology.Site site() {
        return topology.site(identity.member());
    }

    /** Whether release 0.1 founded the cluster, which then keeps that release's defaults for what it stores. */
    public boolean isFromFirstRelease() {
        return credentials.cluster().isFromFirstRelease();
    }

    public SecretsFolder secrets() {
        return new SecretsFolder(topology.secrets());
    }

    /** For the log's port, both ways: it trusts the nodes of this site alone. */
    public Tls logTls() {
        var site = site();
        return tls(peer ->
                peer.role() == Identity.Role.SITE && peer.member().equals(site.name()) && site.hasNode(peer.node()));
    }

    /**
     * For a hub's link port: it trusts the topology's site nodes and the other hub. The topology may be outdated, so it also trusts the
     * fleet's hubs, and the nodes of every site that it does not list. The hub shows no more than the fleet to a removed hub, or to such a
     * site while that is out of service.
     */
    public Tls linkTls(Supplier<Fleet> fleet) {
        var listed = Set.copyOf(Identity.allIn(topology));
        return tls(peer -> !peer.equals(identity) && (listed.contains(peer) || mayBeUnlisted(peer, fleet.get())));
    }

    /** A connection is known by its member's name alone, so no site may have that of a hub. */
    private boolean mayBeUnlisted(Identity peer, Fleet fleet) {
        boolean namesHub = fleet.hub(peer.member()).isPresent() || fleet.hasRemoved(peer.member());
        return peer.role() == Identity.Role.HUB
                ? namesHub
                : !namesHub
                        && !topology.layout().hubs().contains(peer.member())
                        && topology.layout().site(peer.member()).isEmpty();
    }

    /** Dials hubs, by way of this node's {@code via} if it has one, and checks that the right hub answers. */
    public TlsDialer dialer(LinkLoop loop) {
        var via = identity.role() == Identity.Role.HUB ? topology.hub(name()).via() : site().via();
        var routes = new HashMap<String, TlsDialer.Route>();
        for (Topology.Hub hub : topology.hubs()) {
            var tls = tls(Identity.hub(hub.name())::equals);
            routes.put(hub.name(), new TlsDialer.Route(via.getOrDefault(hub.name(), hub.link()), tls));
        }
        return new TlsDialer(loop, routes);
    }

    /** Where to listen for one of this node's addresses. */
    public Address listenOn(Address address) {
        return bindHost == null ? address : new Address(bindHost, address.port());
    }

    /** Serves the routes on this node's HTTP port. */
    public HttpServer serve(Routes routes) {
        var tls = credentials.httpsTls().map(Tls::context).orElse(null);
        return new HttpServer(listenOn(topology.httpOf(name())), tls, tokens(), routes);
    }

    public Tokens tokens() {
        return new Tokens(
                secrets(),
                topology.sites().stream()
                        .filter(site -> site.nodes().stream()
                                .anyMatch(node -> node.name().equals(name())))
                        .map(Topology.Site::name)
                        .findFirst());
    }

    /** Call it once. */
    public AuditLog openAudit() {
        return new AuditLog(data().path().resolve("audit"));
    }

    private Tls tls(Predicate<Identity> trusted) {
        return credentials.mutualTls(trusted);
    }
}
