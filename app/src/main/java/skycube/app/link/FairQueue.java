package skycube.app.link;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the items of several senders so that each gets an equal share of the one taker's time, and each sender's in
 * their order. One that sends many costly items then delays the others by one of those at most. Any thread may add.
 */
final class FairQueue<T> {
    private final class Sender {
        final Deque<T> items = new ArrayDeque<>();
        /** The time that its items have taken. Time in which it had none earns it no credit. */
        long usedNanos;
    }

    /** A cluster has few names, so none is ever forgotten. */
    private final Map<String, Sender> senders = new HashMap<>();

    private final Set<Sender> waiting = new LinkedHashSet<>();
    private @Nullable Sender served;
    private long leastUsedNanos;

    synchronized void add(String name, T item) {
        Sender sender = senders.computeIfAbsent(name, _ -> new Sender());
        sender.items.add(item);
        sender.usedNanos = Math.max(sender.usedNanos, leastUsedNanos);
        waiting.add(sender);
        notifyAll();
    }

    /** Waits up to about that long for an item. Null if there is none. */
    synchronized @Nullable T poll(long waitMillis) throws InterruptedException {
        if (waiting.isEmpty() && waitMillis > 0) {
            TimeUnit.MILLISECONDS.timedWait(this, waitMillis);
        }
        if (waiting.isEmpty()) {
            return null;
        }
        Sender next = Collections.min(waiting, Comparator.comparingLong(sender -> sender.usedNanos));
        leastUsedNanos = next.usedNanos;
        served = next;
        if (next.items.size() == 1) {
            waiting.remove(next);
        }
        return next.items.remove();
    }

    /** Says how long the last item took. */
    synchronized void charge(long nanos) {
        requireNonNull(served).usedNanos += nanos;
    }
}
