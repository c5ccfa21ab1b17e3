package skycube.site.log.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.wire.ConnectionLimit;

/**
 * A node's log port. It hands each connection that shows a certificate of the site, and is meant for this node, to the service
 * for its purpose. TLS admits all nodes of the site alike, so with one wrong address a node could otherwise take one peer's word
 * for both, and go on without records that only the other has. Safe for any thread.
 */
public final class LogPort implements Closeable {
    static final Duration HANDSHAKE_TIME = Duration.ofSeconds(10);

    private static final int MAX_HANDSHAKES = 128;
    /** Two peers need about ten. The rest is for tunnels, and for connections that a peer without power has left behind. */
    private static final int MAX_TRUSTED = 96;

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(LogPort.class);

    public interface Service {
        /** Runs on the connection's own thread. The connection is closed when it ends. */
        void serve(PeerSocket socket) throws IOException;
    }

    private final NodeTls tls;
    private final String self;
    private final Map<ConnectionPurpose, Service> services = new ConcurrentHashMap<>();
    /** Each connection's purpose, which is empty until it has named one. */
    private final Map<PeerSocket, Optional<ConnectionPurpose>> connections = new ConcurrentHashMap<>();

    private final ConnectionLimit<PeerSocket> strangers = new ConnectionLimit<>(MAX_HANDSHAKES, PeerSocket::close);
    private final ConnectionLimit<PeerSocket> trusted = new ConnectionLimit<>(MAX_TRUSTED, PeerSocket::close);
    private @Nullable Listener listener;
    private @Nullable Thread acceptor;

    public LogPort(NodeTls tls, String self) {
        this.tls = tls;
        this.self = self;
    }

    /** Begins to listen, unless it does already, and returns the port's number. */
    public synchronized int open(String host, int port) throws IOException {
        if (listener == null) {
            var bound = new Listener(host, port);
            listener = bound;
            acceptor = Thread.ofPlatform().daemon().name("log-port").start(() -> acceptAll(bound));
        }
        return listener.getLocalPort();
    }

    public void offer(ConnectionPurpose purpose, Service service) {
        services.put(purpose, service);
    }

    /** Closes the connections that have the purpose, and takes no more of them. */
    public void withdraw(ConnectionPurpose purpose) {
        services.remove(purpose);
        connections.forEach((socket, its) -> its.filter(purpose::equals).ifPresent(_ -> socket.close()));
    }

    @Override
    public synchronized void close() throws IOException {
        if (listener != null) {
            listener.close();
        }
        connections.keySet().forEach(PeerSocket::close);
    }

    /** Closes it, and returns once its address can be bound again. */
    public synchronized void release() throws IOException, InterruptedException {
        close();
        if (acceptor != null) {
            acceptor.join();
        }
    }

    private void acceptAll(Listener from) {
        while (!from.isClosed()) {
            var socket = new PeerSocket();
            try {
                from.acceptInto(socket);
                connections.put(socket, Optional.empty());
                strangers.add(socket, sourceOf(socket), 1);
                Thread.ofPlatform().daemon().name("log-connection").start(() -> serve(socket));
            } catch (IOException e) {
                LOG.debug("Cannot accept a connection: {}", e.toString());
                LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
            }
        }
        connections.keySet().forEach(PeerSocket::close); // One may have come just as the port was closed.
    }

    private void serve(PeerSocket socket) {
        try (socket) {
            NodeMessage hello = awaitHello(socket);
            if (!hello.text().equals(self) || hello.kind() >= ConnectionPurpose.values().length) {
                socket.write(hello.failure("its log address leads to " + self + "; check the topology"));
                return;
            }
            ConnectionPurpose purpose = ConnectionPurpose.values()[hello.kind()];
            connections.put(socket, Optional.of(purpose));
            if (services.get(purpose) instanceof Service service) {
                socket.write(hello.reply(new byte[0]));
                service.serve(socket);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("A connection to the log port has ended: {}", e.toString());
        } finally {
            connections.remove(socket);
            strangers.remove(socket);
            trusted.remove(socket);
        }
    }

    private NodeMessage awaitHello(PeerSocket socket) throws IOException {
        var isInTime = new CompletableFuture<Boolean>().completeOnTimeout(false, HANDSHAKE_TIME.toSeconds(), SECONDS);
        var _ = isInTime.thenAccept(inTime -> {
            if (!inTime) {
                socket.close();
            }
        });
        try {
            socket.handshake(tls, false);
            strangers.remove(socket);
            trusted.add(socket, sourceOf(socket), 1);
            return socket.read();
        } finally {
            isInTime.complete(true);
        }
    }

    private static String sourceOf(PeerSocket socket) {
        return socket.tcp.getInetAddress().getHostAddress();
    }

    private static final class Listener extends ServerSocket {
        Listener(String host, int port) throws IOException {
            super(port, 4 * MAX_HANDSHAKES, InetAddress.getByName(host));
        }

        void acceptInto(PeerSocket socket) throws IOException {
            implAccept(socket.tcp);
        }
    }
}
