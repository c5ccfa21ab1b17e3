package skycube.app.link;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import skycube.app.CommandFailure;
import skycube.app.ProcessLimits;
import skycube.app.SystemClock;
import skycube.app.security.Identity;
import skycube.app.security.Tls;
import skycube.app.topology.Address;
import skycube.hub.model.HeapShare;
import skycube.wire.ConnectionLimit;

/** A hub's link port. The endpoint hears of a connection only once its peer has proved its name and sent a message. */
public final class LinkListener implements AutoCloseable {
    /** Beyond this the oldest handshake is dropped, so strangers who hold sockets open cannot keep sites out. */
    private static final int MAX_HANDSHAKES =
            ProcessLimits.current().connections(64 << 10, HeapShare.LINK_HANDSHAKES, 16);

    private static final int ACCEPT_QUEUE = 1_024;
    private static final long ACCEPT_PAUSE_MILLIS = 100;
    private static final String STRANGER = "a peer that proved no name";

    private final LinkLoop loop;
    private final Tls tls;
    private final ServerSocket server;
    private final ConnectionLimit<Socket> handshaking = new ConnectionLimit<>(MAX_HANDSHAKES, Handshake::drop);
    private final Map<Identity, NodeLinkLimiter> linksByNode = new ConcurrentHashMap<>();

    public LinkListener(LinkLoop loop, Address address, Tls tls) {
        this.loop = loop;
        this.tls = tls;
        try {
            this.server = new ServerSocket();
            server.setReuseAddress(true);
            server.bind(address.resolve(), ACCEPT_QUEUE);
        } catch (IOException e) {
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE, "cannot listen for links on " + address + ": " + e.getMessage());
        }
        Thread.ofPlatform().name("link-listener").daemon().start(this::acceptAll);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void acceptAll() {
        while (!server.isClosed()) {
            try {
                Socket socket = server.accept();
                handshaking.add(socket, socket.getInetAddress().getHostAddress(), 1);
                Thread.startVirtualThread(() -> serve(socket));
            } catch (IOException e) {
                if (!server.isClosed()) {
                    loop.counters().failed(STRANGER, e.toString());
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ACCEPT_PAUSE_MILLIS));
                }
            }
        }
    }

    private void serve(Socket socket) {
        try {
            SSLSocket secured = shakeHands(socket);
            var peer = Identity.of((X509Certificate) secured.getSession().getPeerCertificates()[0]);
            runLink(peer, socket, secured);
        } catch (IOException | CertificateException e) {
            loop.counters().failed(STRANGER, "from " + socket.getRemoteSocketAddress() + ": " + e);
            Handshake.drop(socket);
        }
    }

    private void runLink(Identity peer, Socket socket, SSLSocket secured) throws IOException {
        NodeLinkLimiter links = linksByNode.computeIfAbsent(peer, NodeLinkLimiter::new);
        if (links.admitsAnother(SystemClock.now())) {
            links.run(new TlsConnection(loop, peer.member(), socket, false), secured);
        } else {
            loop.counters().failed(peer.member(), "its node " + peer.node() + " opens links too fast");
            Handshake.drop(socket);
        }
    }

    private SSLSocket shakeHands(Socket socket) throws IOException {
        try {
            return Handshake.perform(tls, socket, false);
        } finally {
            handshaking.remove(socket);
        }
    }
}
