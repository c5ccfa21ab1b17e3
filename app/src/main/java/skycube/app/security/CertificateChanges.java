package skycube.app.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import skycube.app.CommandFailure;
import skycube.app.topology.Topology;

/**
 * Renews and revokes certificates, and replaces the authority, in the secrets folder that has {@code ca.key}. A change that was
 * interrupted is finished by making it again.
 */
public final class CertificateChanges {
    private final Topology topology;
    private final SecretsFolder secrets;
    private final ClusterIdFile idFile;
    private final ClusterId cluster;

    public CertificateChanges(Topology topology, Path topologyFile) {
        this.topology = topology;
        secrets = new SecretsFolder(topology.secrets());
        if (Files.notExists(secrets.authorityKey())) {
            throw new CommandFailure(
                    secrets.authorityKey() + " is missing; run this command where `skycube init` was run");
        }
        idFile = new ClusterIdFile(topologyFile, secrets);
        cluster = SecretsFolder.clusterOf(signer(), secrets.authorityKey());
    }

    public List<String> nodes() {
        return Identity.allIn(topology).stream().map(Identity::node).toList();
    }

    public TrustFile trust() {
        return TrustFile.read(secrets.authorityCertificate());
    }

    /** The serial numbers of the node's certificates in this folder. */
    public List<String> serialNumbersOf(String node) {
        return credentialsOf(node).map(Credential::serialNumber).toList();
    }

    public void renew(List<String> nodes, Duration life) {
        nodes.stream().filter(node -> !nodes().contains(node)).findFirst().ifPresent(node -> {
            throw unknown(node);
        });
        Provisioning.renew(topology, nodes, recordAuthorities(), life);
    }

    /** Revokes all that was ever issued to the node. Returns whether it got new certificates, as it does if it is in the topology. */
    public boolean revoke(String node) {
        boolean isListed = nodes().contains(node);
        if (!isListed && credentialsOf(node).findAny().isEmpty()) {
            throw unknown(node);
        }
        // The clock may have been ahead when the last ones were issued.
        Instant lastIssue = Stream.concat(
                        Stream.of(Instant.now().truncatedTo(ChronoUnit.SECONDS)),
                        credentialsOf(node).map(Credential::certificate).map(Authority::issuedAt))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        write(trust().revoking(node, lastIssue.plusSeconds(1)));
        if (isListed) {
            renew(List.of(node), Provisioning.DEFAULT_LIFE);
        }
        return isListed;
    }

    /** Makes the next authority, and has {@code ca.pem} trust it beside the present one. */
    public void addAuthority() {
        if (Files.notExists(secrets.nextAuthorityKey())) {
            if (hasTwoAuthorities()) {
                throw outOfOrder("the last replacement is not finished", "retire");
            }
            SecretsFolder.write(
                    secrets.nextAuthorityKey(),
                    secrets.authority().successor(Instant.now()).credential().pem());
        }
        List<X509Certificate> both = List.of(signer(), Credential.readCertificate(secrets.nextAuthorityKey()));
        if (!trust().authorities().equals(both)) {
            write(trust().withAuthorities(both));
        }
    }

    /**
     * Puts the next authority's key in place of the present one's, and has it sign for every node.
     *
     * @param precondition it runs before anything is changed, and may throw
     */
    public void useAuthority(Runnable precondition) {
        requireTwoAuthorities();
        if (Files.exists(secrets.nextAuthorityKey())) {
            precondition.run();
            try {
                SecretsFolder.rename(secrets.nextAuthorityKey(), secrets.authorityKey());
            } catch (IOException e) {
                throw new CommandFailure("cannot replace " + secrets.authorityKey() + ": " + e);
            }
        }
        renew(nodesOfOtherAuthority(), Provisioning.DEFAULT_LIFE);
    }

    /**
     * Takes the former authority out of {@code ca.pem}.
     *
     * @param precondition it runs before anything is changed, and may throw
     */
    public void retireAuthority(Runnable precondition) {
        requireTwoAuthorities();
        if (Files.exists(secrets.nextAuthorityKey()) || !nodesOfOtherAuthority().isEmpty()) {
            throw outOfOrder("the new authority has not signed for every node", "use");
        }
        precondition.run();
        write(trust().withAuthorities(List.of(signer())));
    }

    private void requireTwoAuthorities() {
        if (!hasTwoAuthorities()) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    ("ca.pem has only the authority that was made at %s, so no replacement is under way. If that is the new one,"
                                    + " all that is left is to give ca.pem to every node and client. Only to replace it, begin with"
                                    + " `skycube authority add`")
                            .formatted(Authority.issuedAt(signer())));
        }
    }

    private boolean hasTwoAuthorities() {
        return trust().authorities().size() > 1;
    }

    private List<String> nodesOfOtherAuthority() {
        var key = signer().getPublicKey();
        return nodes().stream()
                .filter(node -> !credentialsOf(node).allMatch(own -> Authority.hasSigned(key, own.certificate())))
                .toList();
    }

    /** Hubs must go on checking the catalog entries from the time of each. */
    private FormerAuthorities recordAuthorities() {
        idFile.recordAuthority(idFile.findOrCreate());
        return idFile.authoritiesOf(cluster).with(trust().keys());
    }

    private Stream<Credential> credentialsOf(String node) {
        return Stream.of(secrets.credential(node), secrets.httpsCredential(node))
                .filter(Files::exists)
                .map(Credential::read);
    }

    private X509Certificate signer() {
        return secrets.authority().credential().certificate();
    }

    private void write(TrustFile next) {
        SecretsFolder.write(secrets.authorityCertificate(), next.text());
    }

    private static CommandFailure unknown(String node) {
        return new CommandFailure("the topology has no node named \"" + node + "\"");
    }

    private static CommandFailure outOfOrder(String reason, String step) {
        return new CommandFailure(
                CommandFailure.REFUSED, "%s; run `skycube authority %s` first".formatted(reason, step));
    }
}
