package skycube.site.log.port;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import skycube.wire.ReloadableTrustManager;

/** Mutual TLS 1.3 between a site's nodes. Certificates name nodes, so the address that was dialled is not checked. */
public final class NodeTls {
    /** The handshake agrees on this name for all that follows it. Releases up to folder format 7 spoke HTTP/2 here. */
    private static final String PROTOCOL = "skycube-log/1";

    private static final String OTHER_VERSION = "it runs another version of Skycube; give all three nodes the same";

    private final X509KeyManager keys;
    private final X509TrustManager trust;

    public NodeTls(X509KeyManager keys, X509TrustManager trust) {
        this.keys = keys;
        this.trust = trust;
    }

    /** Whether a call failed because this end refused a certificate, or because the other end sent an alert that ended the handshake. */
    public static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof CertificateException
                || (failure instanceof SSLHandshakeException
                        && String.valueOf(failure.getMessage()).contains("Received fatal alert"))
                || (failure != null && isRefusal(failure.getCause()));
    }

    /** Returns once both ends have shown a certificate. */
    SSLSocket handshake(Socket connected, boolean isDialler) throws IOException {
        var tls = (SSLSocket) newContext()
                .getSocketFactory()
                .createSocket(connected, connected.getInetAddress().getHostAddress(), connected.getPort(), true);
        tls.setUseClientMode(isDialler);
        SSLParameters parameters = tls.getSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        parameters.setApplicationProtocols(new String[] {PROTOCOL});
        parameters.setNeedClientAuth(true);
        tls.setSSLParameters(parameters);
        tls.startHandshake();
        if (!PROTOCOL.equals(tls.getApplicationProtocol())) {
            throw new WrongPeerException(OTHER_VERSION);
        }
        ReloadableTrustManager.of(trust).closeWhenDistrusted(tls.getSession(), connected);
        return tls;
    }

    /** See {@link ReloadableTrustManager#changes}. */
    long changes() {
        return ReloadableTrustManager.of(trust).changes();
    }

    /** Each connection has a context of its own, because a resumed session would skip the check of names and dates. */
    private SSLContext newContext() {
        try {
            var context = SSLContext.getInstance("TLSv1.3");
            context.init(new KeyManager[] {keys}, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
