package skycube.lab.sim.world;

import java.util.Locale;
import java.util.PriorityQueue;

/** Virtual time. Events run in the order of their times, and those of one millisecond in the order of their making. */
public final class VirtualTimeScheduler {
    /** The wall time at which every simulation begins: a whole hour. */
    public static final long EPOCH = 1_800_000_000_000L;

    private record Event(long at, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long now = EPOCH;
    private long made;
    private long digest;

    public long now() {
        return now;
    }

    public void after(long millis, Runnable action) {
        at(now + millis, action);
    }

    public void at(long time, Runnable action) {
        events.add(new Event(Math.max(now, time), made++, action));
    }

    public void every(long millis, Runnable action) {
        after(millis, () -> {
            action.run();
            every(millis, action);
        });
    }

    public void runFor(long millis) {
        long end = now + millis;
        while (events.peek() instanceof Event next && next.at() <= end) {
            now = events.remove().at();
            next.action().run();
        }
        now = end;
    }

    /** Adds something that happened, and when, to the {@link #digest}. */
    public void note(long hash) {
        digest = (digest * 31 + now) * 0x9e3779b97f4a7c15L + hash;
    }

    /** Equal for two runs in which the same things happened at the same times. */
    public long digest() {
        return digest;
    }

    /** As seconds into the simulation. */
    public static String format(long time) {
        return String.format(Locale.ROOT, "%.3f s", (time - EPOCH) / 1e3);
    }
}
