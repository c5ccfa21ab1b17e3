package skycube.app.hub;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import skycube.app.SystemClock;

/** The sources of a stream that have changed, each at most once and the earliest first. Safe for any thread. */
final class ChangeQueue {
    private final Set<Integer> changed = new LinkedHashSet<>();

    synchronized void add(int source) {
        changed.add(source);
        notifyAll();
    }

    /** Waits up to that long for the first. */
    synchronized List<Integer> takeAll(long millis) throws InterruptedException {
        long deadline = SystemClock.elapsed() + millis;
        for (long left = millis; changed.isEmpty() && left > 0; left = deadline - SystemClock.elapsed()) {
            wait(left);
        }
        List<Integer> taken = List.copyOf(changed);
        changed.clear();
        return taken;
    }
}
