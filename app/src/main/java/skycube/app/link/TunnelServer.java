package skycube.app.link;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import skycube.site.log.port.Tunnel;

/** Connects to a hub for a leader that cannot, and passes the link's bytes on unread. See {@link TunnelDialer}. */
public final class TunnelServer {
    private final TlsDialer dialer;

    public TunnelServer(TlsDialer dialer) {
        this.dialer = dialer;
    }

    /** Returns at once. */
    public void serve(Tunnel tunnel) {
        Thread.startVirtualThread(() -> {
            try {
                relay(tunnel);
                tunnel.close("the hub closed the connection");
            } catch (IOException e) {
                tunnel.close(String.valueOf(e.getMessage()));
            }
        });
    }

    private void relay(Tunnel tunnel) throws IOException {
        InputStream fromLeader = tunnel.input();
        String hub = new DataInputStream(fromLeader).readUTF();
        var socket = new Socket(Proxy.NO_PROXY);
        // A leader that gives up must also end a handshake that is under way, and a read from a silent hub.
        tunnel.whenEnded(() -> Handshake.drop(socket));
        SSLSocket tls = dialer.connect(hub, socket);
        OutputStream toHub = tls.getOutputStream();
        Thread.startVirtualThread(() -> {
            try {
                fromLeader.transferTo(toHub);
            } catch (IOException e) {
                tunnel.close(String.valueOf(e.getMessage()));
            }
        });
        tls.getInputStream().transferTo(tunnel.output());
    }
}
