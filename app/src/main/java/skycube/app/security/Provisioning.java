package skycube.app.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.app.CommandFailure;
import skycube.app.topology.Topology;

/** Fills a secrets folder with what a topology needs. */
public final class Provisioning {
    public static final int DEFAULT_DAYS = 825; // the longest that every browser takes
    public static final Duration DEFAULT_LIFE = Duration.ofDays(DEFAULT_DAYS);

    /** A line in the credential of each node of a site that joins a running cluster. PEM readers skip it. */
    static final String ADDED_SITE = "added site";

    /** The line for each node of any other site. */
    static final String FOUNDING_SITE = "founding site";

    private final Topology topology;
    private final SecretsFolder secrets;
    private final Instant now;
    private final Set<String> addedSites;
    private final List<Path> written = new ArrayList<>();

    private Provisioning(Topology topology, Instant now) {
        this.topology = topology;
        this.secrets = new SecretsFolder(topology.secrets());
        this.now = now;
        addedSites = topology.sites().stream()
                .filter(this::isAdded)
                .map(Topology.Site::name)
                .collect(Collectors.toSet());
    }

    /** A site whose {@code since} was forgotten still gets its first certificates later than the hubs. */
    private boolean isAdded(Topology.Site site) {
        return site.layout().since() != Long.MIN_VALUE
                || site.nodes().stream().map(Topology.SiteNode::name).anyMatch(this::isCertifiedAsAdded)
                || (topology.hubs().stream().map(Topology.Hub::name).anyMatch(this::isCertified)
                        && site.nodes().stream().map(Topology.SiteNode::name).noneMatch(this::isCertified));
    }

    private boolean isCertifiedAsAdded(String node) {
        try {
            return isCertified(node)
                    && Files.readAllLines(secrets.credential(node), ISO_8859_1).contains(ADDED_SITE);
        } catch (IOException e) {
            throw CommandFailure.ofFile("cannot read " + secrets.credential(node), e);
        }
    }

    private boolean isCertified(String node) {
        return Files.exists(secrets.credential(node));
    }

    /** Adds what is missing and keeps what is there. Returns the files written. */
    public static List<Path> fill(Topology topology, ClusterId cluster) {
        return fill(topology, cluster, DEFAULT_LIFE, false);
    }

    public static List<Path> fill(Topology topology, ClusterId cluster, Duration life, boolean renew) {
        return fill(topology, cluster, FormerAuthorities.NONE, life, renew);
    }

    /**
     * @param cluster for the authority, if one has to be made
     * @param former for the hubs' credentials, if those have to be made
     * @param renew whether to replace the nodes' certificates; the authority and the tokens stay
     */
    public static List<Path> fill(
            Topology topology, ClusterId cluster, FormerAuthorities former, Duration life, boolean renew) {
        var provisioning = new Provisioning(topology, Instant.now());
        provisioning.ensureAuthority(cluster);
        provisioning.write(provisioning.secrets.ingestToken(), false, () -> Tokens.generate() + "\n");
        provisioning.write(provisioning.secrets.operatorToken(), false, () -> Tokens.generate() + "\n");
        Identity.allIn(topology).forEach(identity -> provisioning.certify(identity, former, life, renew));
        return provisioning.written;
    }

    /** Replaces the certificates of those nodes alone. */
    static void renew(Topology topology, List<String> nodes, FormerAuthorities former, Duration life) {
        var provisioning = new Provisioning(topology, Instant.now());
        Identity.allIn(topology).stream()
                .filter(identity -> nodes.contains(identity.node()))
                .forEach(identity -> provisioning.certify(identity, former, life, true));
    }

    /** A certificate without its key is a node's copy of the folder, and a second authority would split the cluster. */
    private void ensureAuthority(ClusterId cluster) {
        if (Files.notExists(secrets.authorityCertificate())) {
            if (Files.exists(secrets.authorityKey())) {
                throw new CommandFailure(secrets.authorityCertificate()
                        + " is missing, and one that is made from ca.key would lack the revocations. Copy ca.pem from a running node."
                        + " If no node has ever had these secrets, empty the folder instead");
            }
            write(
                    secrets.authorityKey(),
                    false,
                    () -> Authority.create(cluster, now).credential().pem());
            write(
                    secrets.authorityCertificate(),
                    false,
                    () -> secrets.authority().credential().certificatePem());
        }
    }

    private void certify(Identity identity, FormerAuthorities former, Duration life, boolean renew) {
        String node = identity.node();
        TrustFile trust = TrustFile.read(secrets.authorityCertificate());
        if (trust.history().hasGivenUp(identity.member())) {
            return; // A refounding is safe only as long as what it gave up cannot link.
        }
        Instant issuedAt = trust.firstIssueAfter(node, now);
        var hosts = new TreeSet<>(List.of(topology.httpOf(node).host(), "localhost", "127.0.0.1"));
        if (identity.role() == Identity.Role.HUB) {
            topology.hub(node).postgres().ifPresent(address -> hosts.add(address.host()));
        }
        write(
                secrets.credential(node),
                renew,
                () -> secrets.authority().issue(identity, issuedAt, life).pem()
                        + (identity.role() == Identity.Role.HUB
                                ? former.pem()
                                : (addedSites.contains(identity.member()) ? ADDED_SITE : FOUNDING_SITE) + "\n"));
        write(
                secrets.httpsCredential(node),
                renew,
                () -> secrets.authority()
                        .issueForHosts(node, hosts, issuedAt, life)
                        .pem());
    }

    private void write(Path file, boolean replace, Supplier<String> content) {
        if (replace || Files.notExists(file)) {
            SecretsFolder.write(file, content.get());
            written.add(file);
        }
    }
}
