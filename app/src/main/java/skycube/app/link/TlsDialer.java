package skycube.app.link;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import javax.net.ssl.SSLContext;
import skycube.app.topology.Address;
import skycube.wire.Connection;

/** Opens links to hubs. Looking up, connecting and shaking hands all happen on the connection's own thread. */
public record TlsDialer(LinkLoop loop, Map<String, Route> routes) implements Connection.Dialer {
    /** @param tls it trusts that hub alone */
    public record Route(Address address, SSLContext tls) {}

    @Override
    public Connection dial(String hub) {
        Route route = requireNonNull(routes.get(hub), hub);
        var socket = new Socket(Proxy.NO_PROXY);
        var connection = new TlsConnection(loop, hub, socket, true);
        Thread.startVirtualThread(() -> {
            try {
                socket.connect(route.address().resolve(), Handshake.TIMEOUT_MILLIS);
                connection.run(Handshake.perform(route.tls(), socket, true));
            } catch (IOException e) {
                connection.fail(new IOException("at " + route.address() + ": " + e));
            }
        });
        return connection;
    }
}
