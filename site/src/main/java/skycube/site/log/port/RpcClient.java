package skycube.site.log.port;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls to another node's {@link RpcServer}, many at a time over one connection, which it dials whenever it has none. A
 * call never waits, and has no time limit: its caller gives it up by completing its future. Safe for any thread.
 */
public final class RpcClient implements Closeable {
    /** A connection that has owed a reply for this long may be dead without a sign. New calls then get a new one. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

    /**
     * Starts the connections' threads. On Linux a thread inherits the priority of the one that starts it, and a caller may be
     * a question's scan, whose priority is low. Batches share its connection.
     */
    private static final ThreadPoolExecutor STARTER = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("log-caller-starter").factory());

    static {
        STARTER.prestartCoreThread();
    }

    private final PeerDialer dialer;
    private final ConnectionPurpose purpose;
    private @Nullable Connection current;
    private int calls;

    public RpcClient(PeerDialer dialer) {
        this(dialer, ConnectionPurpose.CALLS);
    }

    RpcClient(PeerDialer dialer, ConnectionPurpose purpose) {
        this.dialer = dialer;
        this.purpose = purpose;
    }

    /** The future fails with {@link FailedAtPeerException} if the other node could not serve the call. */
    public synchronized CompletableFuture<byte[]> call(int kind, byte[] request) {
        if (current != null && current.takesCalls()) {
            return current.send(new NodeMessage(kind, calls++, request));
        }
        if (current != null) {
            current.closeAfterItsCalls();
        }
        current = new Connection();
        CompletableFuture<byte[]> reply = current.send(new NodeMessage(kind, calls++, request));
        STARTER.execute(Thread.ofPlatform().daemon().name("log-caller").unstarted(current::run)::start);
        return reply;
    }

    /** Fails the calls that are under way. */
    @Override
    public synchronized void close() {
        if (current != null) {
            current.socket.close();
        }
    }

    private final class Connection {
        private final PeerSocket socket = new PeerSocket();
        private final long certificateChanges = dialer.tls().changes();
        private final SendQueue requests = new SendQueue();
        private final Map<Integer, CompletableFuture<byte[]>> unanswered = new ConcurrentHashMap<>();
        /** When the first call since the last reply was made. */
        private volatile OptionalLong silentSinceNanos = OptionalLong.empty();

        private boolean hasEnded;

        boolean takesCalls() {
            long now = System.nanoTime();
            return !hasEnded
                    && certificateChanges == dialer.tls().changes()
                    && now - silentSinceNanos.orElse(now) < LONGEST_SILENCE.toNanos();
        }

        CompletableFuture<byte[]> send(NodeMessage request) {
            if (silentSinceNanos.isEmpty()) {
                silentSinceNanos = OptionalLong.of(System.nanoTime());
            }
            var reply = new CompletableFuture<byte[]>();
            unanswered.put(request.call(), reply);
            var _ = reply.whenComplete((_, _) -> {
                unanswered.remove(request.call());
                requests.remove(request);
            });
            requests.add(request);
            return reply;
        }

        /** A large batch on a slow site must not be cut off because smaller calls behind it have run out of time. */
        void closeAfterItsCalls() {
            var _ = CompletableFuture.allOf(unanswered.values().toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> socket.close());
        }

        void run() {
            try (socket) {
                dialer.connect(socket, purpose, LogPort.HANDSHAKE_TIME);
                socket.limitSilence(Duration.ZERO);
                requests.startWritingTo(socket);
                while (true) {
                    onReply(socket.read());
                }
            } catch (IOException | RuntimeException e) {
                synchronized (RpcClient.this) {
                    hasEnded = true;
                }
                requests.close();
                unanswered.values().forEach(reply -> reply.completeExceptionally(e));
            }
        }

        private void onReply(NodeMessage reply) {
            silentSinceNanos = OptionalLong.empty();
            if (unanswered.get(reply.call()) instanceof CompletableFuture<byte[]> caller) {
                try {
                    caller.complete(reply.result());
                } catch (FailedAtPeerException e) {
                    caller.completeExceptionally(e);
                }
            }
        }
    }
}
