package skycube.app.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Trusts a certificate that the cluster's authority signed, that is in date, and that names an expected node. */
final class TrustByName extends X509ExtendedTrustManager {
    private final X509Certificate authority;
    private final X509TrustManager signedAndInDate;
    private final Predicate<Identity> expected;

    TrustByName(X509Certificate authority, Predicate<Identity> expected) {
        this.authority = authority;
        this.expected = expected;
        this.signedAndInDate = anchoredAt(authority);
    }

    static X509TrustManager anchoredAt(X509Certificate authority) {
        try {
            var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            anchors.setCertificateEntry("authority", authority);
            var factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(anchors);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkCluster(chain[0]);
        signedAndInDate.checkClientTrusted(chain, authType);
        checkName(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkCluster(chain[0]);
        signedAndInDate.checkServerTrusted(chain, authType);
        checkName(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    /** None: a node has one certificate to choose from, so telling it the authority's name would waste bytes. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    /** The signature would fail too, but would not tell the operator why. */
    private void checkCluster(X509Certificate certificate) throws CertificateException {
        if (!ClusterId.of(certificate).equals(ClusterId.of(authority))) {
            throw new CertificateException(
                    "the peer's certificate is of %s, but this is %s; check the topology's addresses"
                            .formatted(ClusterId.describe(certificate), ClusterId.describe(authority)));
        }
    }

    private void checkName(X509Certificate certificate) throws CertificateException {
        var identity = Identity.of(certificate);
        if (!expected.test(identity)) {
            throw new CertificateException(identity + " is not expected here");
        }
    }
}
