package skycube.wire;

import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;

/** A trust manager whose certificates can be replaced or revoked while connections last. Safe for any thread. */
public interface ReloadableTrustManager {
    ReloadableTrustManager NEVER = new ReloadableTrustManager() {
        @Override
        public long changes() {
            return 0;
        }

        @Override
        public void closeWhenDistrusted(SSLSession session, Socket transport) {}
    };

    static ReloadableTrustManager of(TrustManager trust) {
        return trust instanceof ReloadableTrustManager changing ? changing : NEVER;
    }

    /**
     * Counts the changes of whom this node trusts, and of its own certificate. A connection from before the last may be closed a few
     * seconds later, so new work should get a new one.
     */
    long changes();

    /** @param transport the socket below TLS, since closing that one never blocks */
    void closeWhenDistrusted(SSLSession session, Socket transport) throws IOException;
}
