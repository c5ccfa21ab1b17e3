package skycube.site.log;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.CallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientResponseObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.jspecify.annotations.Nullable;

/**
 * One end of a two-way stream of bytes between two nodes of a site, as a gRPC call at the log port. It does not touch
 * the log, so it also works with a node that lags or has stepped aside. A writer waits while the other end does not
 * read. One thread may read, another write, and any close.
 */
public final class Tunnel implements Closeable {
    static final MethodDescriptor<byte[], byte[]> METHOD =
            PeerCall.describe("TUNNEL", MethodDescriptor.MethodType.BIDI_STREAMING);

    /** A node serves this many at once. A leader needs one for each hub, and may have given up some that linger. */
    static final int MAX_SERVED = 32;

    private static final int CHUNK_BYTES = 16 << 10;
    /** A node that has lost its power closes nothing. A link's two ends each send a pulse far more often than this. */
    private static final long SILENCE_SECONDS = 20;

    /** gRPC delivers one chunk for each that was asked for, so this holds one at most. */
    private final Queue<byte[]> arrived = new ArrayDeque<>();

    private final CompletableFuture<String> endReason = new CompletableFuture<>();
    private final Events events = new Events();
    /** Calls into gRPC hold this lock and never the tunnel's own, which gRPC's callbacks take. */
    private final Object callLock = new Object();

    private volatile @Nullable CallStreamObserver<byte[]> call;
    private boolean isCallEnded;
    private ByteBuffer unread = ByteBuffer.allocate(0);

    private Tunnel() {}

    /** Returns at once. A failure to connect shows when the tunnel is read or written. */
    static Tunnel open(Channel channel) {
        var tunnel = new Tunnel();
        var _ = ClientCalls.asyncBidiStreamingCall(channel.newCall(METHOD, CallOptions.DEFAULT), tunnel.events);
        return tunnel;
    }

    /** @param server it must not block */
    static ServerCallHandler<byte[], byte[]> handler(Consumer<Tunnel> server) {
        var room = new Semaphore(MAX_SERVED);
        return ServerCalls.asyncBidiStreamingCall(replies -> {
            var tunnel = new Tunnel();
            var call = (ServerCallStreamObserver<byte[]>) replies;
            call.disableAutoRequest();
            call.setOnCancelHandler(() -> tunnel.onEnd("the other node closed the tunnel"));
            tunnel.attach(call);
            if (room.tryAcquire()) {
                tunnel.whenEnded(room::release);
                server.accept(tunnel);
            } else {
                tunnel.close("that node already serves " + MAX_SERVED + " tunnels");
            }
            return tunnel.events;
        });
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
        onEnd(reason);
        synchronized (callLock) {
            if (!isCallEnded) {
                isCallEnded = true;
                call().onError(Status.ABORTED.withDescription(reason).asException());
            }
        }
    }

    private void attach(CallStreamObserver<byte[]> started) {
        call = started;
        started.setOnReadyHandler(this::wake);
    }

    private CallStreamObserver<byte[]> call() {
        return requireNonNull(call);
    }

    private ByteBuffer nextBytes() throws IOException {
        while (!unread.hasRemaining()) {
            call().request(1);
            unread = ByteBuffer.wrap(takeChunk());
        }
        return unread;
    }

    private synchronized byte[] takeChunk() throws IOException {
        await(() -> !arrived.isEmpty());
        return arrived.remove();
    }

    private void send(byte[] chunk) throws IOException {
        await(() -> !endReason.isDone() && call().isReady());
        synchronized (callLock) {
            if (!isCallEnded) {
                call().onNext(chunk);
            }
        }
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

    private synchronized void onChunk(byte[] chunk) {
        arrived.add(chunk);
        notifyAll();
    }

    private void onEnd(String reason) {
        endReason.complete(reason);
        wake();
    }

    private final class Events implements ClientResponseObserver<byte[], byte[]> {
        @Override
        public void beforeStart(ClientCallStreamObserver<byte[]> starting) {
            starting.disableAutoRequestWithInitial(0);
            attach(starting);
        }

        @Override
        public void onNext(byte[] chunk) {
            onChunk(chunk);
        }

        @Override
        public void onError(Throwable failure) {
            onEnd(String.valueOf(failure.getMessage()));
        }

        @Override
        public void onCompleted() {
            onEnd("the other node closed the tunnel");
        }
    }
}
