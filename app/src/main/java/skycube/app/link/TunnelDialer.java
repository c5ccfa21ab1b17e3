package skycube.app.link;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.function.Supplier;
import skycube.site.log.port.Tunnel;
import skycube.wire.Connection;

/**
 * Opens links to hubs through another node of the site, whose {@link TunnelServer} makes the connection. The tunnel
 * carries the hub's name, as {@link DataOutputStream#writeUTF} writes it, and then the link's own bytes.
 */
public record TunnelDialer(LinkLoop loop, String node, Supplier<Tunnel> tunnels) implements Connection.Dialer {
    @Override
    public Connection dial(String hub) {
        Tunnel tunnel = tunnels.get();
        var connection = new TlsConnection(loop, hub, hub + " through " + node, tunnel::close, true);
        Thread.startVirtualThread(() -> {
            try {
                new DataOutputStream(tunnel.output()).writeUTF(hub);
                connection.run(tunnel.input(), tunnel.output());
            } catch (IOException e) {
                connection.fail(e);
            }
        });
        return connection;
    }
}
