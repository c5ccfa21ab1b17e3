package skycube.app.link;

import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import skycube.app.security.Tls;
import skycube.wire.ReloadableTrustManager;

/**
 * Turns a TCP connection into a mutually authenticated one. It offers only one of each algorithm, which keeps the
 * handshake small.
 */
final class Handshake {
    /** For the whole exchange, however the peer spreads out its bytes. */
    static final int TIMEOUT_MILLIS = 10_000;

    private Handshake() {}

    /** The connection ends by itself once its peer is no longer trusted. */
    static SSLSocket perform(Tls tls, Socket socket, boolean asClient) throws IOException {
        // A context of its own has no session to resume, which would skip the check of the certificate.
        SSLSocket secured = perform(tls.context(), socket, asClient);
        ReloadableTrustManager.of(tls.trust()).closeWhenDistrusted(secured.getSession(), socket);
        return secured;
    }

    static SSLSocket perform(SSLContext context, Socket socket, boolean asClient) throws IOException {
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        socket.setSoLinger(true, 0); // what a dropped connection had queued is stale, and must not take the link's time
        var tls = (SSLSocket) context.getSocketFactory().createSocket(socket, null, -1, true);
        tls.setUseClientMode(asClient);
        var parameters = tls.getSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        parameters.setSignatureSchemes(new String[] {"ecdsa_secp256r1_sha256"});
        parameters.setNamedGroups(new String[] {"x25519"});
        parameters.setNeedClientAuth(true);
        tls.setSSLParameters(parameters);
        var done = new CompletableFuture<Boolean>().completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        done.thenAccept(inTime -> {
            if (!inTime) {
                drop(socket);
            }
        });
        try {
            tls.startHandshake();
        } finally {
            done.complete(true);
        }
        return tls;
    }

    static void drop(Socket socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // It is gone either way.
        }
    }
}
