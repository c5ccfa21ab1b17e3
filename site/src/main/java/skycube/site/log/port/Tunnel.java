package skycube.site.log.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a two-way stream of bytes between two nodes of a site, over a connection of its own. It does not touch
 * the log, so it also works with a node that lags or has stepped aside. A writer waits while the other end does not
 * read. One thread may read, another write, and any close.
 */
public final class Tunnel implements Closeable {

    /** A node serves this many at once. A leader needs one for each hub, and may have given up some that linger. */
    public static final int MAX_SERVED = 32;

    private static final int CHUNK_BYTES = 16 << 10;
    /** A node that has lost its power closes nothing. A link's two ends each send a pulse far more often than this. */
    private static final long SILENCE_SECONDS = 20;

    /** Closes an ended tunnel's connection after a delay, so that the reason reaches the other end. */
    private static final Executor AFTER_LINGERING =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private final PeerSocket socket;
    // Each of these holds one chunk at most.
    private final Queue<byte[]> arrived = new ArrayDeque<>();
    private final Queue<byte[]> leaving = new ArrayDeque<>();
    private final CompletableFuture<String> endReason = new CompletableFuture<>();
    private ByteBuffer unread = ByteBuffer.allocate(0);

    private Tunnel(PeerSocket socket) {
        this.socket = socket;
        whenEnded(() -> AFTER_LINGERING.execute(socket::close));
    }

    /** Returns at once. A failure to connect shows when the tunnel is read or written. */
    public static Tunnel open(PeerDialer dialer) {
        var tunnel = new Tunnel(new PeerSocket());
        Thread.ofPlatform().daemon().name("log-tunnel").start(() -> {
            try {
                dialer.connect(tunnel.socket, ConnectionPurpose.TUNNEL, LogPort.HANDSHAKE_TIME);
                tunnel.socket.limitSilence(Duration.ZERO);
                tunnel.carry();
            } catch (IOException e) {
                tunnel.close(String.valueOf(e.getMessage()));
            }
        });
        return tunnel;
    }

    /** @param server it must not block */
    public static LogPort.Service service(Consumer<Tunnel> server) {
        var room = new Semaphore(MAX_SERVED);
        return socket -> {
            var tunnel = new Tunnel(socket);
            if (room.tryAcquire()) {
                tunnel.whenEnded(room::release);
                server.accept(tunnel);
            } else {
                tunnel.close("that node already serves " + MAX_SERVED + " tunnels");
            }
            tunnel.carry();
        };
    }

    /** It never reports the end of the stream, but throws with the reason for it. */
    public InputStream input() {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return Byte.toUnsignedInt(nextBytes().get());
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                if (length == 0) {
                    return 0;
                }
                ByteBuffer bytes = nextBytes();
                int count = Math.min(length, bytes.remaining());
                bytes.get(into, offset, count);
                return count;
            }
        };
    }

    public OutputStream output() {
        return new OutputStream() {
            @Override
            public void write(int one) throws IOException {
                send(new byte[] {(byte) one});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int at = offset; at < offset + length; at += CHUNK_BYTES) {
                    send(Arrays.copyOfRange(bytes, at, Math.min(at + CHUNK_BYTES, offset + length)));
                }
            }
        };
    }

    /** @param action it runs when either end has closed the tunnel, and must not block */
    public void whenEnded(Runnable action) {
        var _ = endReason.thenRun(action);
    }

    @Override
    public void close() {
        close("the tunnel was closed");
    }

    /** Wakes the reader and the writer. The end that opened the tunnel is told the reason. */
    public void close(String reason) {
        endReason.complete(reason);
        wake();
    }

    /** Receives on the caller's thread and sends on another, until the tunnel has ended. */
    private void carry() {
        Thread.ofPlatform().daemon().name("log-tunnel").start(this::sendAll);
        try {
            while (true) {
                onChunk(socket.read().result());
            }
        } catch (IOException | InterruptedException e) {
            close(String.valueOf(e.getMessage()));
        }
    }

    private void sendAll() {
        try {
            for (byte[] chunk; (chunk = nextLeaving()) != null; ) {
                socket.write(new NodeMessage(NodeMessage.DONE, chunk));
            }
            socket.write(new NodeMessage(NodeMessage.FAILED, endReason.join().getBytes(UTF_8)));
        } catch (IOException | InterruptedException e) {
            close(String.valueOf(e.getMessage()));
        }
    }

    /** Null once the tunnel has ended and all is sent. */
    private synchronized byte @Nullable [] nextLeaving() throws InterruptedException {
        while (leaving.isEmpty() && !endReason.isDone()) {
            wait();
        }
        notifyAll();
        return leaving.poll();
    }

    private ByteBuffer nextBytes() throws IOException {
        while (!unread.hasRemaining()) {
            unread = ByteBuffer.wrap(takeChunk());
        }
        return unread;
    }

    private synchronized byte[] takeChunk() throws IOException {
        await(() -> !arrived.isEmpty());
        notifyAll();
        return arrived.remove();
    }

    private synchronized void send(byte[] chunk) throws IOException {
        await(() -> !endReason.isDone() && leaving.isEmpty());
        leaving.add(chunk);
        notifyAll();
    }

    private synchronized void await(BooleanSupplier condition) throws IOException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(SILENCE_SECONDS);
        try {
            while (!condition.getAsBoolean()) {
                long left = deadline - System.nanoTime();
                if (endReason.isDone() || left <= 0) {
                    throw new IOException(endReason.getNow("the other node has fallen silent"));
                }
                TimeUnit.NANOSECONDS.timedWait(this, left);
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    private synchronized void wake() {
        notifyAll();
    }

    private synchronized void onChunk(byte[] chunk) throws InterruptedException {
        while (!arrived.isEmpty() && !endReason.isDone()) {
            wait();
        }
        if (!endReason.isDone()) {
            arrived.add(chunk);
            notifyAll();
        }
    }
}
