package skycube.lab.sim.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.ArrivalReceipts;
import skycube.wire.Connection;
import skycube.wire.MessageCodec;
import skycube.wire.Moment;
import skycube.wire.SessionMessage;

/** One end of a TCP connection. While its way is cut, what it sends waits; nothing is lost unless it closes. */
final class Socket implements Connection {
    private final Network network;
    private final SimulatedProcess owner;
    private final int life;
    private final String peer;
    private final Bottleneck way;
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();
    private final ArrivalReceipts receipts = new ArrivalReceipts();
    private final Network.Route route;
    private @Nullable Socket other;
    private long queuedBytes;
    private int sentOfMessage;
    private long heardAt = Now.LONG_AGO;
    private long heardBytes;
    private Moment messageArrival = Moment.exactly(Now.LONG_AGO);

    /** The receipts in the queue that share the next message's write, and so cost only their length beyond their bytes. */
    private final Set<byte[]> sharingWrites = Collections.newSetFromMap(new IdentityHashMap<>());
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
        receipts.take(owner.now().elapsed()).ifPresent(receipt -> {
            sharingWrites.add(receipt);
            enqueue(receipt);
        });
        enqueue(message);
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

    @Override
    public long heardBytes() {
        return heardBytes;
    }

    @Override
    public Moment messageArrival() {
        return messageArrival;
    }

    @Override
    public void sendReceipts() {
        receipts.turnOn();
    }

    /** Sends a pulse, unless it would be the connection's first message. */
    void pulseIf(Predicate<ArrivalReceipts> isMeant) {
        if (known && heardAt != Now.LONG_AGO && isMeant.test(receipts)) {
            send(MessageCodec.encode(new SessionMessage.Pulse()));
        }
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
        return queue.element().length
                + (sharingWrites.contains(queue.element()) ? 1 : Network.OVERHEAD_BYTES)
                - sentOfMessage;
    }

    /** Takes that many bytes off the queue, and returns their arrival. */
    Runnable transmit(int bytes) {
        byte[] finished = bytes == bytesLeftOfMessage() ? queue.remove() : null;
        sharingWrites.remove(finished);
        sentOfMessage = finished == null ? sentOfMessage + bytes : 0;
        queuedBytes -= finished == null ? 0 : finished.length;
        Socket receiver = requireNonNull(other);
        return () -> {
            if (receiver.isOpen()) {
                receiver.heardBytes += bytes;
                receiver.receive(finished);
            } else if (network.hasPath(receiver.owner, owner, route)) {
                breakAfter(way.delayMillis());
            }
        };
    }

    private void receive(byte @Nullable [] message) {
        network.onDelivered(peer, owner.name());
        owner.post(0, () -> {
            heardAt = owner.now().elapsed();
            if (message != null) {
                onRead(message, owner.arrivalOfWhatIsRead());
            }
        });
    }

    private void onRead(byte[] message, Moment arrival) {
        long dueAt = receipts.dueAt();
        receipts.onArrived(message, arrival);
        if (receipts.dueAt() < dueAt) {
            owner.post(Math.max(0, receipts.dueAt() - heardAt), this::sendReceiptIfDue);
        }
        owner.turnAtOnce(endpoint -> {
            if (isOpen()) {
                known = true;
                messageArrival = arrival;
                endpoint.onMessage(this, message, owner.now());
            }
        });
    }

    private void sendReceiptIfDue() {
        if (owner.now().elapsed() >= receipts.dueAt()) {
            receipts.take(owner.now().elapsed()).ifPresent(this::enqueue);
        }
    }

    private void enqueue(byte[] message) {
        if (isOpen()) {
            network.onSend(owner.name(), peer, message);
            queue.add(message);
            queuedBytes += message.length;
            wake();
        }
    }

    private boolean hasPath() {
        return other != null && network.hasPath(owner, other.owner, route);
    }
}
