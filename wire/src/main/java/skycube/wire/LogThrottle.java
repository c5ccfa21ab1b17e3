package skycube.wire;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import skycube.cube.Now;

/**
 * Lets each message into the log once a minute. A peer that is refused dials again three times a second for as long as
 * its operator lets it, and would otherwise fill the disk with one sentence. Not safe for several threads.
 */
public final class LogThrottle {
    /** At most this many different messages are logged in a minute. */
    static final int MAX_MESSAGES = 1_000;

    private static final long QUIET_MILLIS = 60_000;

    /** When each message of the last minute was logged, the oldest first. */
    private final SequencedMap<String, Long> loggedAt = new LinkedHashMap<>();

    /** Returns whether the caller should log the message now. */
    public boolean admits(String message, Now now) {
        while (!loggedAt.isEmpty() && now.since(loggedAt.firstEntry().getValue()) >= QUIET_MILLIS) {
            loggedAt.pollFirstEntry();
        }
        return loggedAt.size() < MAX_MESSAGES && loggedAt.putIfAbsent(message, now.elapsed()) == null;
    }
}
