package skycube.hub.answers.windows;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import skycube.cube.Now;
import skycube.hub.model.HubThread;

/**
 * Says which items need a visit: those that were woken, those whose time has come, and a share of those that must be
 * polled because no event will wake them. The order depends on no hash.
 */
public final class DueQueue<T> {
    private record Appointment<T>(long at, long serial, T item) {}

    private final NavigableSet<Appointment<T>> byTime = new TreeSet<>(
            Comparator.<Appointment<T>>comparingLong(Appointment::at).thenComparingLong(Appointment::serial));
    private final Map<T, Appointment<T>> byItem = new HashMap<>();
    private final SequencedSet<T> woken = new LinkedHashSet<>();
    private final SequencedSet<T> polled = new LinkedHashSet<>();
    private final HubThread thread;
    private long serial;

    DueQueue(HubThread thread) {
        this.thread = thread;
    }

    HubThread thread() {
        return thread;
    }

    /** The item is visited in the next round. */
    void wake(T item) {
        thread.check();
        woken.add(item);
    }

    /** The item is visited at that elapsed time, unless it is visited sooner. Each visit cancels all earlier requests. */
    public void wakeAt(T item, long at) {
        thread.check();
        Appointment<T> earlier = byItem.get(item);
        if (earlier == null || at < earlier.at) {
            cancelAppointment(item);
            var appointment = new Appointment<>(at, serial++, item);
            byItem.put(item, appointment);
            byTime.add(appointment);
        }
    }

    /** The item is visited after the others that were polled before it: in the next round, if those are few. */
    public void poll(T item) {
        thread.check();
        polled.add(item);
    }

    void remove(T item) {
        thread.check();
        woken.remove(item);
        polled.remove(item);
        cancelAppointment(item);
    }

    /** The items of one round. The polled ones among them cost about that much together. */
    public List<T> take(long pollBudget, ToLongFunction<T> costOf, Now now) {
        while (!byTime.isEmpty() && byTime.first().at <= now.elapsed()) {
            woken.add(byTime.removeFirst().item);
        }
        for (long left = pollBudget; left > 0 && !polled.isEmpty(); ) {
            T item = polled.removeFirst();
            woken.add(item);
            left -= costOf.applyAsLong(item);
        }
        List<T> due = List.copyOf(woken);
        due.forEach(this::remove);
        return due;
    }

    private void cancelAppointment(T item) {
        if (byItem.remove(item) instanceof Appointment<T> appointment) {
            byTime.remove(appointment);
        }
    }
}
