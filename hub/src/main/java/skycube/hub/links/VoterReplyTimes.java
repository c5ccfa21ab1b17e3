package skycube.hub.links;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import skycube.cube.Now;
import skycube.wire.VoteRequest;

/** Measures how long each site takes to reply to a request, one request at a time. */
final class VoterReplyTimes {
    /** The fixed waits of a vote allow for replies that take this long. */
    private static final long USUAL_MILLIS = 500;

    /** A request that has had no reply for so long is taken to be lost. */
    private static final long LONGEST_MILLIS = 8_000;

    private record Timed(long id, long sentAt) {}

    /** By site, the id of the last request of each kind. */
    private final Map<String, Map<Class<?>, Long>> lastIds = new HashMap<>();

    private final Map<String, Timed> timed = new HashMap<>();
    private final Map<String, Long> latest = new HashMap<>();

    /** A repeat is not timed, since the reply may be to an earlier copy. */
    void onSent(String site, VoteRequest request, Now now) {
        Long lastId = lastIds.computeIfAbsent(site, _ -> new HashMap<>()).put(request.getClass(), request.id());
        boolean isTiming = timed.get(site) instanceof Timed earlier && now.since(earlier.sentAt) <= LONGEST_MILLIS;
        if (!isTiming && !Objects.equals(lastId, request.id())) {
            timed.put(site, new Timed(request.id(), now.elapsed()));
        }
    }

    void onReply(String site, long id, Now now) {
        if (timed.get(site) instanceof Timed request && request.id == id) {
            timed.remove(site);
            latest.put(site, Math.min(LONGEST_MILLIS, now.since(request.sentAt)));
        }
    }

    long delayMillis(String site) {
        return Math.max(0, latest.getOrDefault(site, 0L) - USUAL_MILLIS);
    }
}
