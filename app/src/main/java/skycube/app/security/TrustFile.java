package skycube.app.security;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import skycube.app.CommandFailure;

/**
 * The content of {@code ca.pem}: whose signatures count, and which certificates are revoked all the same. Edition 0 is just one
 * certificate. Later ones have these lines before the certificates, where other programs ignore them:
 *
 * <pre>
 * skycube edition 3, authorities 2                     the count reveals a file that is cut short
 * revoked fra-1 issued before 2027-01-08T18:40:00Z     at most one for each node
 * </pre>
 *
 * The lines of the {@link RefoundingHistory} follow those.
 *
 * @param revokedBefore by node. A time, unlike a serial number, also covers the earlier renewals that nobody has a list of.
 */
public record TrustFile(
        int edition,
        List<X509Certificate> authorities,
        SortedMap<String, Instant> revokedBefore,
        RefoundingHistory history) {
    private static final Pattern HEADER = Pattern.compile("skycube edition (\\d{1,9}), authorities (\\d{1,9})");
    private static final Pattern REVOCATION = Pattern.compile("revoked (\\S+) issued before (\\S+)");
    private static final Pattern NODE_NAME = Pattern.compile("CN=([^,]+)");

    public static TrustFile read(Path file) {
        String text = SecretsFolder.read(file);
        List<X509Certificate> authorities = Credential.certificatesIn(text, file);
        Matcher header = HEADER.matcher(text);
        boolean hasHeader = header.find();
        if (hasHeader && Integer.parseInt(header.group(2)) > authorities.size()) {
            throw damaged(file, "it is cut short");
        }
        return new TrustFile(
                hasHeader ? Integer.parseInt(header.group(1)) : 0,
                authorities,
                revocationsIn(text, file),
                historyIn(text, file));
    }

    String text() {
        var text = new StringBuilder("skycube edition %s, authorities %s\n".formatted(edition, authorities.size()));
        revokedBefore.forEach((node, time) -> text.append("revoked %s issued before %s\n".formatted(node, time)));
        return text + history.text() + authorities.stream().map(Credential::pem).collect(joining());
    }

    TrustFile withAuthorities(List<X509Certificate> next) {
        return new TrustFile(edition + 1, next, revokedBefore, history);
    }

    TrustFile revoking(String node, Instant issuedBefore) {
        var next = new TreeMap<>(revokedBefore);
        next.put(node, firstIssueAfter(node, issuedBefore));
        return new TrustFile(edition + 1, authorities, next, history);
    }

    /** The earliest time, from that one on, at which a certificate for the node can be issued without being revoked. */
    Instant firstIssueAfter(String node, Instant time) {
        return revokedBefore.get(node) instanceof Instant limit && limit.isAfter(time) ? limit : time;
    }

    /** See {@link Authority#lineageOf}. */
    long lineage() {
        return Authority.lineageOf(authorities.getFirst());
    }

    List<PublicKey> keys() {
        return authorities.stream().map(X509Certificate::getPublicKey).toList();
    }

    boolean hasSigned(X509Certificate certificate) {
        return keys().stream().anyMatch(key -> Authority.hasSigned(key, certificate));
    }

    boolean isRevoked(X509Certificate certificate) {
        return nodeIn(certificate)
                .map(revokedBefore::get)
                .filter(Authority.issuedAt(certificate)::isBefore)
                .isPresent();
    }

    /** It does not look at the certificate's dates of validity. */
    boolean accepts(X509Certificate certificate) {
        return !isRevoked(certificate) && hasSigned(certificate);
    }

    void requireNotRevoked(X509Certificate certificate) throws CertificateException {
        if (isRevoked(certificate)) {
            throw new CertificateException(
                    "that certificate of " + nodeIn(certificate).orElseThrow() + " is revoked");
        }
    }

    /** The JDK's check of signatures and dates. */
    X509ExtendedTrustManager newPathCheck() {
        try {
            var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (X509Certificate authority : authorities) {
                anchors.setCertificateEntry("authority-" + anchors.size(), authority);
            }
            var factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Optional<String> nodeIn(X509Certificate certificate) {
        return NODE_NAME
                .matcher(certificate.getSubjectX500Principal().getName())
                .results()
                .map(name -> name.group(1))
                .findFirst();
    }

    private static SortedMap<String, Instant> revocationsIn(String text, Path file) {
        var revocations = new TreeMap<String, Instant>();
        for (String line : text.lines()
                .map(String::strip)
                .filter(each -> each.startsWith("revoked "))
                .toList()) {
            Matcher parts = REVOCATION.matcher(line);
            try {
                Instant time = Instant.parse(parts.matches() ? parts.group(2) : "");
                revocations.put(parts.group(1), time);
            } catch (DateTimeParseException _) {
                throw damaged(file, "expected \"revoked NODE issued before TIME\", found \"" + line + "\"");
            }
        }
        return revocations;
    }

    private static RefoundingHistory historyIn(String text, Path file) {
        try {
            return RefoundingHistory.in(text);
        } catch (IllegalArgumentException e) {
            throw damaged(file, String.valueOf(e.getMessage()));
        }
    }

    private static CommandFailure damaged(Path file, String reason) {
        return new CommandFailure(
                "%s is damaged: %s. Copy it again from where `skycube init` was run".formatted(file, reason));
    }
}
