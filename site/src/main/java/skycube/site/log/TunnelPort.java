package skycube.site.log;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.jspecify.annotations.Nullable;
import skycube.site.log.raft.NodeTls;

/**
 * Serves tunnels, and nothing else, at the log port while Ratis cannot run on a full disk. That node may still be the
 * site's only way to the hubs.
 */
final class TunnelPort {
    private final LogConfig.Member self;
    private final NodeTls tls;
    private final Consumer<Tunnel> tunnelServer;
    private @Nullable Server server;

    TunnelPort(LogConfig.Member self, NodeTls tls, Consumer<Tunnel> tunnelServer) {
        this.self = self;
        this.tls = tls;
        this.tunnelServer = tunnelServer;
    }

    /** Does nothing if it is open. */
    synchronized void open() throws IOException {
        if (server == null) {
            server = tls.server(self.host(), self.port(), PeerCall.tunnelsOnly(tunnelServer))
                    .start();
        }
    }

    /** Returns once the port is free. */
    synchronized void close() throws IOException {
        if (server != null) {
            try {
                server.shutdownNow().awaitTermination();
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
            server = null;
        }
    }
}
