package skycube.app.security;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** One side of a TLS connection: the credential that it shows, and the names that it trusts. */
public record Tls(X509ExtendedKeyManager keys, X509ExtendedTrustManager trust) {
    static {
        // A resumed session would skip the check of names and dates, and its ticket outweighs the handshake it saves.
        System.setProperty("jdk.tls.server.newSessionTicketCount", "0");
        System.setProperty("jdk.tls.client.enableSessionTicketExtension", "false");
        System.setProperty("jdk.tls.client.enableStatusRequestExtension", "false");
        System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    }

    /** Shows whatever certificate the file holds, to find out what a peer refuses. Nodes use {@link NodeCredentials}. */
    public Tls(SecretsFolder secrets, Path credential, Predicate<Identity> trusted) {
        this(
                new ReloadingKeyManager(credential, _ -> {}),
                new TrustByName(new ReloadingTrustStore(secrets.authorityCertificate()), () -> 0, trusted));
    }

    /** For an HTTPS client: it follows that {@link TrustFile}, and checks host names as usual. */
    public static SSLContext forClients(Path authorityCertificate) {
        var trust = new ReloadingTrustStore(authorityCertificate);
        SSLContext context = context(new KeyManager[0], new TrustByHost(trust));
        context.getClientSessionContext()
                .setSessionTimeout(1); // A resumed session would skip the check for a revocation.
        SecretsFolder.poll(() -> trust.refresh(_ -> {}));
        return context;
    }

    public SSLContext context() {
        return context(new KeyManager[] {keys}, trust);
    }

    private static SSLContext context(KeyManager[] keys, TrustManager trust) {
        try {
            var context = SSLContext.getInstance("TLS");
            context.init(keys, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
