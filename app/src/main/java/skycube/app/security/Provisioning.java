package skycube.app.security;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import skycube.app.Failure;
import skycube.app.topology.Topology;

/** Fills a secrets folder with what a topology needs. */
public final class Provisioning {
    public static final Duration DEFAULT_LIFE = Duration.ofDays(825); // the longest that every browser takes

    private final Topology topology;
    private final Secrets secrets;
    private final Instant now;
    private final List<Path> written = new ArrayList<>();

    private Provisioning(Topology topology, Instant now) {
        this.topology = topology;
        this.secrets = new Secrets(topology.secrets());
        this.now = now;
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

    /** A certificate without its key is a node's copy of the folder, and a second authority would split the cluster. */
    private void ensureAuthority(ClusterId cluster) {
        if (Files.notExists(secrets.authorityCertificate())) {
            write(
                    secrets.authorityKey(),
                    false,
                    () -> Authority.create(cluster, now).credential().pem());
            write(
                    secrets.authorityCertificate(),
                    false,
                    () -> authority().credential().certificatePem());
        }
    }

    private void certify(Identity identity, FormerAuthorities former, Duration life, boolean renew) {
        String node = identity.node();
        var hosts = new TreeSet<>(List.of(topology.httpOf(node).host(), "localhost", "127.0.0.1"));
        if (identity.role() == Identity.Role.HUB) {
            topology.hub(node).postgres().ifPresent(address -> hosts.add(address.host()));
        }
        write(
                secrets.credential(node),
                renew,
                () -> authority().issue(identity, now, life).pem()
                        + (identity.role() == Identity.Role.HUB ? former.pem() : ""));
        write(
                secrets.httpsCredential(node),
                renew,
                () -> authority().issueForHosts(node, hosts, now, life).pem());
    }

    private Authority authority() {
        Credential key = Credential.read(secrets.authorityKey());
        Path certificate = secrets.authorityCertificate();
        if (Files.exists(certificate)
                && !Credential.readCertificate(certificate).equals(key.certificate())) {
            throw new Failure("%s and %s are of two authorities; put back the one that the nodes use"
                    .formatted(secrets.authorityKey(), certificate));
        }
        return new Authority(key);
    }

    private void write(Path file, boolean replace, Supplier<String> content) {
        if (replace || Files.notExists(file)) {
            Secrets.write(file, content.get());
            written.add(file);
        }
    }
}
