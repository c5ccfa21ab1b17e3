package skycube.app.link;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import skycube.app.security.Tls;
import skycube.app.topology.Address;
import skycube.wire.Connection;

/** Opens links to hubs. Looking up, connecting and shaking hands all happen on the connection's own thread. */
public record TlsDialer(LinkLoop loop, Map<String, Route> routes) implements Connection.Dialer {
    /** @param tls it trusts that hub alone */
    public record Route(Address address, Tls tls) {}

    @Override
    public Connection dial(String hub) {
        var socket = new Socket(Proxy.NO_PROXY);
        var connection = new TlsConnection(loop, hub, socket, true);
        Thread.startVirtualThread(() -> {
            try {
                connection.run(connect(hub, socket));
            } catch (IOException e) {
                connection.fail(e);
            }
        });
        return connection;
    }

    /** Connects the socket and shakes hands, on the calling thread. */
    SSLSocket connect(String hub, Socket socket) throws IOException {
        Route route = routes.get(hub);
        if (route == null) {
            throw new IOException("the topology has no hub named " + hub);
        }
        try {
            socket.connect(route.address().resolve(), Handshake.TIMEOUT_MILLIS);
            return Handshake.perform(route.tls(), socket, true);
        } catch (IOException e) {
            throw new IOException("at " + route.address() + ": " + e, e);
        }
    }
}
