package skycube.site.views;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.SlabPlacement;

/**
 * Serializes all access to the {@link LiveTotals}. Events from any thread run in order, one at a time, on the executor.
 * When too much is queued, the sender runs events itself instead of blocking. That slows the log just as well, and also
 * works on a single thread.
 */
final class LiveEventQueue {
    private record Event(Runnable action, long bytes, long postedAt) {}

    private final Executor executor;
    private final long maxBytes;
    private final LongSupplier elapsedMillis;
    private final Runnable betweenEvents;
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** The lock is fair, so that a cut waits for one event at most. */
    private final ReentrantLock turn = new ReentrantLock(true);

    private volatile @Nullable Throwable failure;

    /** @param betweenEvents slow work that needs no turn. It holds up further events, but not {@link #inTurn}. */
    LiveEventQueue(Executor executor, long maxBytes, LongSupplier elapsedMillis, Runnable betweenEvents) {
        this.executor = executor;
        this.maxBytes = maxBytes;
        this.elapsedMillis = elapsedMillis;
        this.betweenEvents = betweenEvents;
    }

    long bytes() {
        return bytes.get();
    }

    /** How long the oldest event has waited. */
    long backlogMillis() {
        return events.peek() instanceof Event oldest ? elapsedMillis.getAsLong() - oldest.postedAt : 0;
    }

    /** Never waits, so events and the tasks that they start may call it. */
    void post(Runnable action) {
        events.add(new Event(action, 0, elapsedMillis.getAsLong()));
        schedule();
    }

    /** Runs the work that is done between events, even if no event is queued. */
    void wake() {
        post(() -> {});
    }

    /**
     * Returns once there is room.
     *
     * @param isUrgent if not, the event may wait until another is, or until many have come, which saves waking a thread for it
     */
    void put(Runnable action, long size, boolean isUrgent) {
        requireIntact();
        bytes.addAndGet(size);
        events.add(new Event(action, size, elapsedMillis.getAsLong()));
        if (isUrgent || bytes.get() > maxBytes / 16) {
            schedule();
        }
        while (bytes.get() > maxBytes) {
            runNext();
        }
    }

    /** Runs on the caller's thread, between two events. The action may not post. If it fails, so has the cube. */
    <T> T inTurn(Supplier<T> action) {
        turn.lock();
        try {
            requireIntact();
            return withRoom(action);
        } catch (RuntimeException | Error e) {
            failure = failure == null ? e : failure;
            throw failed();
        } finally {
            turn.unlock();
        }
    }

    /** As {@link #inTurn}, but it does nothing while an event or a cut is under way. */
    void inTurnIfFree(Runnable action) {
        if (turn.tryLock()) {
            try {
                requireIntact();
                action.run();
            } finally {
                turn.unlock();
            }
        }
    }

    /** Returns once the events that wait now have run. */
    void catchUp() {
        var reached = new AtomicBoolean();
        post(() -> reached.set(true));
        while (!reached.get()) {
            runNext();
        }
    }

    private void schedule() {
        if (!events.isEmpty() && isScheduled.compareAndSet(false, true)) {
            executor.execute(() -> {
                while (!events.isEmpty()) {
                    runNext();
                }
                isScheduled.set(false);
                schedule();
            });
        }
    }

    private void runNext() {
        turn.lock();
        try {
            requireIntact();
            Event event = events.poll();
            if (event != null) {
                withRoom(() -> {
                    event.action.run();
                    return event;
                });
                bytes.addAndGet(-event.bytes);
            }
        } catch (RuntimeException | Error e) {
            failure = failure == null ? e : failure;
            throw e;
        } finally {
            turn.unlock();
        }
        betweenEvents.run();
    }

    /** The live totals keep to the cube's share of the heap. A table of theirs that was refused room would lose records. */
    private static <T> T withRoom(Supplier<T> action) {
        return SlabPlacement.current().withoutRefusals().during(action);
    }

    /** After a failed event the totals may be half changed, so whoever touches them fails too, which stops the node. */
    private void requireIntact() {
        if (failure != null) {
            throw failed();
        }
    }

    private IllegalStateException failed() {
        return new IllegalStateException("the cube has failed", failure);
    }
}
