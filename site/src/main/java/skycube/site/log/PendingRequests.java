package skycube.site.log;

import java.util.LinkedHashMap;
import java.util.Map;
import skycube.cube.Now;
import skycube.site.SiteLog;
import skycube.site.log.state.SealPolicy;

/** The requests that have reached this node and have no outcome yet. Safe for any thread. */
final class PendingRequests {
    /** When each came, in elapsed time, the oldest first. */
    private final Map<Object, Long> inHand = new LinkedHashMap<>();

    synchronized SiteLog.Expected expect(Now now) {
        var request = new Object();
        inHand.put(request, now.elapsed());
        return () -> settle(request);
    }

    synchronized boolean isEmpty() {
        return inHand.isEmpty();
    }

    /** How long the oldest has been here. One that is too old to hold a seal must not hide the next. */
    synchronized long unsettledMillis(Now now) {
        return inHand.values().stream()
                .mapToLong(now::since)
                .filter(SealPolicy::holdsFor)
                .findFirst()
                .orElse(0);
    }

    private synchronized void settle(Object request) {
        inHand.remove(request);
    }
}
