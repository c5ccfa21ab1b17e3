package skycube.duckdb;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import skycube.cube.OwnerShare;

/**
 * Divides something limited among the owners of tokens: child processes, sessions, exports or memory. Each gets its {@link OwnerShare},
 * and one who holds nothing may have the last place. Safe for any thread.
 */
public final class SharedCapacity {
    private static final long POLL_MILLIS = 250;

    private record Waiter(String owner, boolean isUrgent, CountDownLatch served) {}

    private final long capacity;
    private final Map<String, Long> heldByOwner = new HashMap<>();
    /** The oldest is first. One that has been given its place is removed. */
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    private long held;

    public SharedCapacity(long capacity) {
        this.capacity = capacity;
    }

    /** Returns false if the owner has its share already. Only the first unit must fit, so that one thing of any size can be had. */
    public synchronized boolean tryTake(String owner, long amount) {
        boolean fits = fits(owner, 1, capacity);
        if (fits) {
            take(owner, amount);
        }
        return fits;
    }

    /** Returns false unless all of it is within the owner's share of that limit, which stands in for the capacity if it is lower. */
    public synchronized boolean tryTakeAll(String owner, long amount, long limit) {
        boolean fits = fits(owner, amount, Math.min(limit, capacity));
        if (fits) {
            take(owner, amount);
        }
        return fits;
    }

    private boolean fits(String owner, long amount, long limit) {
        long own = heldByOwner.getOrDefault(owner, 0L);
        return OwnerShare.fits(own == 0 ? 0 : own + amount, held + amount, limit);
    }

    /** Counts what the owner gets in any case. */
    public synchronized void take(String owner, long amount) {
        heldByOwner.merge(owner, amount, Long::sum);
        heldByOwner.remove(owner, 0L);
        held += amount;
    }

    /** Takes one place, or returns false. Waiters are served in order, but one whose owner has its share holds up no other, and a place passes to another owner if one waits. */
    public boolean awaitPlace(String owner, long timeoutMillis, BooleanSupplier isAbandoned)
            throws InterruptedException {
        return awaitPlace(owner, false, timeoutMillis, isAbandoned);
    }

    /** @param isUrgent whether it goes before the waiters that are not, as a rule's work does. Its owner's share is the same */
    public boolean awaitPlace(String owner, boolean isUrgent, long timeoutMillis, BooleanSupplier isAbandoned)
            throws InterruptedException {
        long began = System.nanoTime();
        var waiter = new Waiter(owner, isUrgent, new CountDownLatch(1));
        synchronized (this) {
            if (tryTake(owner, 1)) {
                return true;
            }
            waiters.add(waiter);
        }
        try {
            long left = timeoutMillis;
            while (left > 0
                    && !isAbandoned.getAsBoolean()
                    && !waiter.served.await(Math.min(left, POLL_MILLIS), TimeUnit.MILLISECONDS)) {
                left = timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
            }
        } catch (InterruptedException | RuntimeException e) {
            if (endWait(waiter)) {
                giveBack(owner, 1);
            }
            throw e;
        }
        return endWait(waiter);
    }

    public synchronized void giveBack(String owner, long amount) {
        take(owner, -amount);
        serve(Waiter::isUrgent);
        serve(waiter -> !waiter.owner.equals(owner));
        serve(_ -> true);
    }

    private void serve(Predicate<Waiter> isNext) {
        for (Iterator<Waiter> rest = waiters.iterator(); rest.hasNext() && held < capacity; ) {
            Waiter waiter = rest.next();
            if (isNext.test(waiter) && tryTake(waiter.owner, 1)) {
                rest.remove();
                waiter.served.countDown();
            }
        }
    }

    public synchronized long held() {
        return held;
    }

    /** Returns whether the waiter has been given a place. */
    private synchronized boolean endWait(Waiter waiter) {
        return !waiters.remove(waiter);
    }
}
