package skycube.app.security;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import javax.security.auth.x500.X500Principal;
import skycube.app.Failure;

/**
 * The certificates that a node shows, and the authority that it trusts. The authority is read once. A certificate passes
 * the same checks at the start and at each renewal, so a running node never changes its name or its cluster.
 */
public final class NodeCredentials {
    private static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final String ADVICE =
            "put this node's own file in place, or make a new one with `skycube init --renew`";

    private final X509Certificate authority;
    private final ClusterId cluster;
    private final RenewingKeys nodeKeys;
    private final Optional<RenewingKeys> httpsKeys;

    /** @throws Failure if a file is missing, damaged, expired, or not this node's */
    public NodeCredentials(Secrets secrets, Identity identity, boolean https) {
        authority = Credential.readCertificate(secrets.authorityCertificate());
        cluster = Secrets.clusterOf(authority, secrets.authorityCertificate());
        String node = identity.node();
        nodeKeys = keys(secrets.credential(node), identity.subject());
        httpsKeys = https
                ? Optional.of(keys(secrets.httpsCredential(node), Authority.httpsSubject(node)))
                : Optional.empty();
    }

    public ClusterId cluster() {
        return cluster;
    }

    /** For the link and log ports. */
    public Tls mutualTls(Predicate<Identity> trusted) {
        return new Tls(nodeKeys, new TrustByName(authority, trusted));
    }

    /** The result is empty if the node serves plain HTTP. */
    public Optional<Tls> httpsTls() {
        return httpsKeys.map(keys -> new Tls(keys, new TrustByName(authority, _ -> false)));
    }

    /** When the certificate in use at the link and log ports expires. */
    public Instant expiry() {
        return nodeKeys.refresh().certificate().getNotAfter().toInstant();
    }

    /** Looks for renewals between handshakes too, so that the log reports a wrong file while its author is watching. */
    public void watchForRenewals() {
        Thread.ofVirtual().name("renewals").start(() -> {
            while (true) {
                LockSupport.parkNanos(RENEWAL_CHECK_INTERVAL.toNanos());
                nodeKeys.refresh();
                httpsKeys.ifPresent(RenewingKeys::refresh);
            }
        });
    }

    private RenewingKeys keys(Path file, X500Principal subject) {
        return new RenewingKeys(file, certificate -> check(file, certificate, subject));
    }

    private void check(Path file, X509Certificate certificate, X500Principal subject) {
        if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
            throw new Failure("%s is of %s, but this node's ca.pem is of cluster %s; put this cluster's files in place"
                    .formatted(file, ClusterId.describe(certificate), cluster));
        }
        try {
            certificate.verify(authority.getPublicKey());
        } catch (GeneralSecurityException _) {
            throw new Failure(file + " was not signed by the authority in the ca.pem that this node started with;"
                    + " put both files of one authority in place, and restart the node");
        }
        if (!certificate.getSubjectX500Principal().equals(subject)) {
            throw new Failure("%s names %s, but by the topology this is %s; correct the topology, or %s"
                    .formatted(
                            file,
                            Identity.describe(certificate.getSubjectX500Principal()),
                            Identity.describe(subject),
                            ADVICE));
        }
        Instant expiry = certificate.getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            throw new Failure("%s expired at %s; if this machine's clock is right, %s".formatted(file, expiry, ADVICE));
        }
    }
}
