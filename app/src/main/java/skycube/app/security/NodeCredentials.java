package skycube.app.security;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;

/**
 * The certificates that a node shows, and the authorities that it trusts. Their files pass the same checks at the start and at each
 * change, so a running node never changes its name or its cluster.
 */
public final class NodeCredentials {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCredentials.class);
    private static final String ADVICE =
            "put this node's own file in place, or make a new one with `skycube cert renew`";

    private final SecretsFolder secrets;
    private final ReloadingTrustStore trust;
    private final ClusterId cluster;
    private final ReloadingKeyManager nodeKeys;
    private final Optional<ReloadingKeyManager> httpsKeys;
    private final boolean isOfAddedSite;

    /** @throws CommandFailure if a file is missing, damaged, expired, revoked, or not this node's */
    public NodeCredentials(SecretsFolder secrets, Identity identity, boolean https) {
        this.secrets = secrets;
        trust = new ReloadingTrustStore(secrets.authorityCertificate());
        cluster = clusterOf(trust.current());
        if (history().hasGivenUp(identity.member())) {
            throw new CommandFailure(
                    ("%s was given up when the cluster was refounded, and can never join it again. Add it under a new"
                                    + " name, on empty folders")
                            .formatted(identity.member()));
        }
        String node = identity.node();
        nodeKeys = keys(secrets.credential(node), identity.subject());
        httpsKeys = https
                ? Optional.of(keys(secrets.httpsCredential(node), Authority.httpsSubject(node)))
                : Optional.empty();
        List<String> lines =
                SecretsFolder.read(secrets.credential(node)).lines().toList();
        isOfAddedSite = lines.contains(Provisioning.ADDED_SITE)
                || !(lines.contains(Provisioning.FOUNDING_SITE) || wasIssuedWithAuthority());
    }

    /** Earlier releases did not say in a credential that its site is a founding one. The first {@code init} issued all at one instant. */
    private boolean wasIssuedWithAuthority() {
        Instant issuedAt = Authority.issuedAt(nodeKeys.inUse().certificate());
        return trust.current().authorities().stream().map(Authority::issuedAt).anyMatch(issuedAt::equals);
    }

    /** Whether this node's credential fails to show that its site is a founding one. The node's own topology may fail to say so. */
    public boolean isOfAddedSite() {
        return isOfAddedSite;
    }

    public ClusterId cluster() {
        return cluster;
    }

    public RefoundingHistory history() {
        return trust.current().history();
    }

    /** For the link and log ports. */
    public Tls mutualTls(Predicate<Identity> trusted) {
        return new Tls(nodeKeys, new TrustByName(trust, nodeKeys::renewals, trusted));
    }

    /** The result is empty if the node serves plain HTTP. */
    public Optional<Tls> httpsTls() {
        return httpsKeys.map(keys -> new Tls(keys, new TrustByName(trust, keys::renewals, _ -> false)));
    }

    public CertificateCatalogSigner catalogKeys() {
        return new CertificateCatalogSigner(nodeKeys, trust);
    }

    /** When the first of the certificates in use expires. */
    public Instant expiry() {
        return allKeys()
                .map(keys -> keys.inUse().certificate().getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow();
    }

    /** The edition of {@code ca.pem} that is in use. */
    public int trustEdition() {
        return trust.current().edition();
    }

    /** Those of the certificates in use: the node's, and then that for HTTPS if it serves that. */
    public List<String> serialNumbers() {
        return allKeys().map(keys -> keys.inUse().serialNumber()).toList();
    }

    /** Takes up the files that have changed, and logs why if it cannot. */
    public void refresh() {
        trust.refresh(this::checkTrust);
        allKeys().forEach(ReloadingKeyManager::refresh);
    }

    public void followFiles() {
        SecretsFolder.poll(this::refresh);
    }

    private Stream<ReloadingKeyManager> allKeys() {
        return Stream.concat(Stream.of(nodeKeys), httpsKeys.stream());
    }

    private ReloadingKeyManager keys(Path file, X500Principal subject) {
        return new ReloadingKeyManager(file, certificate -> check(file, certificate, subject));
    }

    private ClusterId clusterOf(TrustFile content) {
        Path file = secrets.authorityCertificate();
        if (content.authorities().stream().anyMatch(each -> Authority.lineageOf(each) != content.lineage())) {
            throw new CommandFailure(
                    file + " joins authorities of different secrets; add one with `skycube authority add`");
        }
        return SecretsFolder.clusterOf(content.authorities().getFirst(), file);
    }

    private void checkTrust(TrustFile next) {
        Path file = secrets.authorityCertificate();
        if (!clusterOf(next).equals(cluster)
                || next.lineage() != trust.current().lineage()) {
            throw new CommandFailure(
                    file
                            + " is of other secrets than those that this node started with. If you have replaced them all, restart it");
        }
        for (ReloadingKeyManager keys : allKeys().toList()) {
            List<X509Certificate> own =
                    List.of(keys.inUse().certificate(), keys.inFile().certificate());
            if (own.stream().noneMatch(next::hasSigned)) {
                throw new CommandFailure("%s lacks the authority of %s; %s".formatted(file, keys.file(), ADVICE));
            } else if (own.stream().allMatch(next::isRevoked)) {
                LOG.error("{} is revoked, so others will refuse this node; {}", keys.file(), ADVICE);
            }
        }
    }

    private void check(Path file, X509Certificate certificate, X500Principal subject) {
        if (!certificate.getIssuerX500Principal().equals(cluster.authorityName())) {
            throw new CommandFailure(
                    "%s is of %s, but this node's ca.pem is of cluster %s; put this cluster's files in place"
                            .formatted(file, ClusterId.describe(certificate), cluster));
        }
        if (!trust.current().hasSigned(certificate)) {
            throw new CommandFailure(
                    file + " was not signed by an authority that this node trusts; put the newest ca.pem and"
                            + " this node's newest files in place");
        }
        if (!certificate.getSubjectX500Principal().equals(subject)) {
            throw new CommandFailure("%s names %s, but by the topology this is %s; correct the topology, or %s"
                    .formatted(
                            file,
                            Identity.describe(certificate.getSubjectX500Principal()),
                            Identity.describe(subject),
                            ADVICE));
        }
        if (trust.current().isRevoked(certificate)) {
            throw new CommandFailure("%s is revoked; %s".formatted(file, ADVICE));
        }
        Instant expiry = certificate.getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            // A machine can boot with a wrong clock, so a supervisor should try again.
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE,
                    "%s expired at %s; if this machine's clock is right, %s".formatted(file, expiry, ADVICE));
        }
    }
}
