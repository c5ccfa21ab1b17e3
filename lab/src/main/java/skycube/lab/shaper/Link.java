package skycube.lab.shaper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import skycube.lab.client.Fault;
import skycube.lab.client.Tasks;

/** A site's way out: one bottleneck in each direction, shared by all connections on all its routes. */
public final class Link implements Fault.Victim, AutoCloseable {
    private static final int SOCKET_BUFFER_BYTES = 64 << 10;

    private final double usualBytesPerSecond;
    private final Duration roundTrip;
    private final Bottleneck up = new Bottleneck();
    private final Bottleneck down = new Bottleneck();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Tasks tasks = new Tasks();
    private volatile double share = 1;
    private boolean isCut;

    public Link(double megabitsPerSecond, Duration roundTrip) {
        usualBytesPerSecond = megabitsPerSecond * 125_000;
        this.roundTrip = roundTrip;
    }

    /** Passes connections to {@code from} on to {@code to}, and returns where it listens. */
    public InetSocketAddress route(InetSocketAddress from, InetSocketAddress to) throws IOException {
        var listener = new ServerSocket();
        listeners.add(listener);
        listener.setReuseAddress(true);
        listener.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
        listener.bind(from);
        tasks.start(() -> {
            while (true) {
                Socket caller = listener.accept();
                tasks.start(() -> connect(caller, to));
            }
        });
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    /** Leaves that share of the usual capacity; 1 restores it. */
    public void squeeze(double share) {
        if (!(share > 0)) {
            throw new IllegalArgumentException("a squeeze must leave some capacity; cut the link instead");
        }
        this.share = share;
    }

    /** While the link is cut, nothing passes and neither end is told. */
    public synchronized void cut(boolean isCut) {
        this.isCut = isCut;
        notifyAll();
    }

    /** Breaks every connection in mid-stream. */
    public void reset() {
        for (Socket socket : sockets) {
            try (socket) {
                socket.setSoLinger(true, 0);
            } catch (IOException alreadyClosed) {
                // It is as broken as was asked.
            }
        }
    }

    @Override
    public void begin(Fault.Kind kind, double amount) {
        switch (kind) {
            case SQUEEZE -> squeeze(amount);
            case CUT -> cut(true);
            case RESET -> reset();
            case FLOOD, KILL, PAUSE, HOLD -> {}
        }
    }

    @Override
    public void end(Fault.Kind kind) {
        switch (kind) {
            case SQUEEZE -> squeeze(1);
            case CUT -> cut(false);
            case RESET, FLOOD, KILL, PAUSE, HOLD -> {}
        }
    }

    /** The share of its usual capacity that the link has now. */
    public synchronized double share() {
        return isCut ? 0 : share;
    }

    public double usualBytesPerSecond() {
        return usualBytesPerSecond;
    }

    /** The TCP payload delivered from those who dial. */
    public long bytesUp() {
        return up.deliveredBytes();
    }

    public long bytesDown() {
        return down.deliveredBytes();
    }

    @Override
    public void close() throws IOException {
        tasks.close();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    double bytesPerSecond() {
        return usualBytesPerSecond * share;
    }

    long delayNanos() {
        return roundTrip.toNanos() / 2;
    }

    synchronized void awaitWhole() throws InterruptedException {
        while (isCut) {
            wait();
        }
    }

    private void connect(Socket caller, InetSocketAddress to) throws InterruptedException {
        var callee = new Socket();
        sockets.addAll(List.of(caller, callee));
        try (caller;
                callee;
                var pipes = new Tasks()) {
            awaitWhole();
            Thread.sleep(roundTrip);
            callee.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
            callee.connect(to, 5_000);
            var ended = new CountDownLatch(1);
            new Pipe(this, up, caller, callee).start(pipes, ended);
            new Pipe(this, down, callee, caller).start(pipes, ended);
            ended.await();
        } catch (IOException refusedOrBroken) {
            // Closing both sockets tells both ends.
        } finally {
            sockets.removeAll(List.of(caller, callee));
        }
    }
}
