package skycube.app.security;

import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import skycube.wire.ReloadableTrustManager;

/** Trusts a certificate that one of the cluster's authorities signed, that is in date and not revoked, and that names an expected node. */
final class TrustByName extends X509ExtendedTrustManager implements ReloadableTrustManager {
    private final ReloadingTrustStore trust;
    private final LongSupplier ownRenewals;
    private final Predicate<Identity> expected;

    TrustByName(ReloadingTrustStore trust, LongSupplier ownRenewals, Predicate<Identity> expected) {
        this.trust = trust;
        this.ownRenewals = ownRenewals;
        this.expected = expected;
    }

    @Override
    public long changes() {
        return trust.current().edition() + ownRenewals.getAsLong();
    }

    @Override
    public void closeWhenDistrusted(SSLSession session, Socket transport) throws IOException {
        trust.watch(transport, List.of((X509Certificate) session.getPeerCertificates()[0]));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkCluster(chain[0]);
        trust.pathCheck().checkClientTrusted(chain, authType);
        checkName(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkCluster(chain[0]);
        trust.pathCheck().checkServerTrusted(chain, authType);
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
        X509Certificate authority = trust.current().authorities().getFirst();
        if (!ClusterId.of(certificate).equals(ClusterId.of(authority))) {
            throw new CertificateException(
                    "the peer's certificate is of %s, but this is %s; check the topology's addresses"
                            .formatted(ClusterId.describe(certificate), ClusterId.describe(authority)));
        }
    }

    private void checkName(X509Certificate certificate) throws CertificateException {
        trust.current().requireNotRevoked(certificate);
        var identity = Identity.of(certificate);
        if (!expected.test(identity)) {
            throw new CertificateException(identity + " is not expected here");
        }
    }
}
