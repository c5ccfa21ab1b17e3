package skycube.app.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** For an HTTPS client: trusts a server by its host name as usual, for as long as {@code ca.pem} accepts its certificate. */
final class TrustByHost extends X509ExtendedTrustManager {
    private final ReloadingTrustStore trust;

    TrustByHost(ReloadingTrustStore trust) {
        this.trust = trust;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        trust.pathCheck().checkServerTrusted(chain, authType, socket);
        admit(socket, chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        trust.pathCheck().checkServerTrusted(chain, authType, engine);
        admit(engine, chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("there is no connection whose host could be checked");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("this end is the client");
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
    public X509Certificate[] getAcceptedIssuers() {
        return trust.pathCheck().getAcceptedIssuers();
    }

    private void admit(Object connection, X509Certificate[] chain) throws CertificateException {
        trust.current().requireNotRevoked(chain[0]);
        trust.watch(connection, List.of(chain));
    }
}
