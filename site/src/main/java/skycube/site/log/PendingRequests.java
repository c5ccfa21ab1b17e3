package skycube.site.log;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import skycube.cube.Now;
import skycube.site.SiteLog;
import skycube.site.log.state.SealPolicy;

/** The requests that have reached this node and have no outcome yet, or that it has lately put off. Safe for any thread. */
final class PendingRequests {
    /** When each came, in elapsed time, the oldest first. */
    private final Map<Object, Long> inHand = new LinkedHashMap<>();

    /** When those came that were put off. */
    private final TreeSet<Long> putOff = new TreeSet<>();

    synchronized SiteLog.Expected expect(Now now) {
        var request = new Object();
        inHand.put(request, now.elapsed());
        return new SiteLog.Expected() {
            @Override
            public void onPutOff() {
                keepHolding(now);
            }

            @Override
            public void close() {
                settle(request);
            }
        };
    }

    synchronized boolean isEmpty() {
        return inHand.isEmpty();
    }

    /** How long the oldest has been here. One that is too old to hold a seal must not hide the next. */
    synchronized long unsettledMillis(Now now) {
        while (!putOff.isEmpty() && !SealPolicy.holdsFor(now.since(putOff.first()))) {
            putOff.removeFirst();
        }
        return Math.max(oldestHolding(inHand.values(), now), oldestHolding(putOff, now));
    }

    private static long oldestHolding(Collection<Long> arrivals, Now now) {
        return arrivals.stream()
                .mapToLong(now::since)
                .filter(SealPolicy::holdsFor)
                .findFirst()
                .orElse(0);
    }

    private synchronized void keepHolding(Now arrival) {
        putOff.add(arrival.elapsed());
    }

    private synchronized void settle(Object request) {
        inHand.remove(request);
    }
}
