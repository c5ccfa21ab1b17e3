package skycube.lab.sim.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Connection;

/** One end of a TCP connection. While its way is cut, what it sends waits; nothing is lost unless it closes. */
final class Socket implements Connection {
    private final Network network;
    private final SimulatedProcess owner;
    private final int life;
    private final String peer;
    private final Bottleneck way;
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();
    private final Network.Route route;
    private @Nullable Socket other;
    private long queuedBytes;
    private int sentOfMessage;
    private long heardAt = Now.LONG_AGO;
    /** An endpoint learns of a connection that it did not dial from the first message. */
    private boolean known;

    private boolean closed;

    Socket(Network network, SimulatedProcess owner, String peer, Bottleneck way, Network.Route route, boolean dialed) {
        this.route = route;
        this.network = network;
        this.owner = owner;
        this.life = owner.life();
        this.peer = peer;
        this.way = way;
        this.known = dialed;
    }

    @Override
    public String peer() {
        return peer;
    }

    @Override
    public void send(byte[] message) {
        if (isOpen()) {
            network.onSend(owner.name(), peer, message);
            queue.add(message);
            queuedBytes += message.length;
            wake();
        }
    }

    @Override
    public void close() {
        if (!closed && other != null && hasPath()) {
            other.breakAfter(way.delayMillis());
        }
        closed = true;
        queue.clear();
        queuedBytes = 0;
    }

    @Override
    public long heardAt() {
        return heardAt;
    }

    SimulatedProcess owner() {
        return owner;
    }

    Network.Route route() {
        return route;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    boolean isOpen() {
        return !closed && owner.life() == life;
    }

    void join(Socket accepted) {
        other = accepted;
        accepted.other = this;
        wake();
    }

    void wake() {
        way.offer(this);
    }

    /** The endpoint hears that the connection broke, unless it has closed it by then. */
    void breakAfter(long delayMillis) {
        owner.turn(delayMillis, endpoint -> {
            if (isOpen()) {
                close();
                if (known) {
                    endpoint.onClose(this, owner.now());
                }
            }
        });
    }

    boolean canTransmit() {
        return isOpen() && !queue.isEmpty() && hasPath();
    }

    int bytesLeftOfMessage() {
        return queue.element().length + Network.OVERHEAD_BYTES - sentOfMessage;
    }

    /** Takes that many bytes off the queue, and returns their arrival. */
    Runnable transmit(int bytes) {
        byte[] finished = bytes == bytesLeftOfMessage() ? queue.remove() : null;
        sentOfMessage = finished == null ? sentOfMessage + bytes : 0;
        queuedBytes -= finished == null ? 0 : finished.length;
        Socket receiver = requireNonNull(other);
        return () -> {
            if (receiver.isOpen()) {
                receiver.receive(finished);
            } else if (network.hasPath(receiver.owner, owner, route)) {
                breakAfter(way.delayMillis());
            }
        };
    }

    private void receive(byte @Nullable [] message) {
        network.onDelivered(peer, owner.name());
        owner.post(0, () -> heardAt = owner.now().elapsed());
        if (message != null) {
            owner.turn(0, endpoint -> {
                if (isOpen()) {
                    known = true;
                    endpoint.onMessage(this, message, owner.now());
                }
            });
        }
    }

    private boolean hasPath() {
        return other != null && network.hasPath(owner, other.owner, route);
    }
}
