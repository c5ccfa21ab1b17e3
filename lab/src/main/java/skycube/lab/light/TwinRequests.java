package skycube.lab.light;

import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import skycube.cube.Now;
import skycube.wire.OrderMessage.Orders;

/** What twins want of their original. Any thread may add to it, and the original's takes from it. */
final class TwinRequests {
    /** The hubs mostly ask the original the same, and by then they have. */
    private static final long ORDERS_WAIT_MILLIS = 1_000;

    private record Heard(Orders orders, long at) {}

    final AtomicBoolean newChain = new AtomicBoolean();
    final AtomicBoolean frame = new AtomicBoolean();

    private final Queue<Heard> heard = new ConcurrentLinkedQueue<>();

    void add(Orders orders, Now now) {
        heard.add(new Heard(orders, now.elapsed()));
    }

    Optional<Orders> takeDueOrders(Now now) {
        return heard.peek() instanceof Heard first && now.since(first.at()) >= ORDERS_WAIT_MILLIS
                ? Optional.of(heard.remove().orders())
                : Optional.empty();
    }

    /** The original begins a chain, and orders about the last one mean nothing in it. */
    void onNewChain() {
        newChain.set(false);
        heard.clear();
    }
}
