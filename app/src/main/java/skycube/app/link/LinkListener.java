package skycube.app.link;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import skycube.app.Failure;
import skycube.app.security.Identity;
import skycube.app.security.Tls;
import skycube.app.topology.Address;

/** A hub's link port. The endpoint hears of a connection only once its peer has proved its name and sent a message. */
public final class LinkListener implements AutoCloseable {
    /** Beyond this the oldest handshake is dropped, so strangers who hold sockets open cannot keep sites out. */
    private static final int MAX_HANDSHAKES = 1_024;

    private static final long ACCEPT_PAUSE_MILLIS = 100;
    private static final String STRANGER = "a peer that proved no name";

    private final LinkLoop loop;
    private final SSLContext tls;
    private final ServerSocket server;
    private final LinkedHashSet<Socket> handshaking = new LinkedHashSet<>();

    public LinkListener(LinkLoop loop, Address address, Tls tls) {
        this.loop = loop;
        this.tls = tls.context();
        try {
            this.server = new ServerSocket();
            server.setReuseAddress(true);
            server.bind(address.resolve(), MAX_HANDSHAKES);
        } catch (IOException e) {
            throw new Failure(Failure.UNAVAILABLE, "cannot listen for links on " + address + ": " + e.getMessage());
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
                admit(socket);
                Thread.startVirtualThread(() -> serve(socket));
            } catch (IOException e) {
                if (!server.isClosed()) {
                    loop.counters().failed(STRANGER, e.toString());
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ACCEPT_PAUSE_MILLIS));
                }
            }
        }
    }

    private synchronized void admit(Socket socket) {
        if (handshaking.size() == MAX_HANDSHAKES) {
            Handshake.drop(handshaking.removeFirst());
        }
        handshaking.add(socket);
    }

    private void serve(Socket socket) {
        try {
            SSLSocket secured = shakeHands(socket);
            var peer = Identity.of((X509Certificate) secured.getSession().getPeerCertificates()[0]);
            secured.getSession().invalidate();
            new TlsConnection(loop, peer.member(), socket, false).run(secured);
        } catch (IOException | CertificateException e) {
            loop.counters().failed(STRANGER, "from " + socket.getRemoteSocketAddress() + ": " + e);
            Handshake.drop(socket);
        }
    }

    private SSLSocket shakeHands(Socket socket) throws IOException {
        try {
            return Handshake.perform(tls, socket, false);
        } finally {
            synchronized (this) {
                handshaking.remove(socket);
            }
        }
    }
}
