package skycube.site.log.state;

import java.util.HashMap;
import java.util.Map;
import skycube.cube.Now;

/** When each follower was last out of reach or refused records. Not safe for several threads. */
final class FollowerAbsences {
    /** Sightings that are closer than this belong to one absence, and absences that begin closer than this have one cause. */
    private static final long APART_MILLIS = 1_500;

    private record Absence(long beganAt, long seenAt) {}

    private final Map<String, Absence> latest = new HashMap<>();

    /** Whether a follower is away, and has not only just gone. */
    boolean isAnyLongAway(Now now) {
        return latest.values().stream()
                .anyMatch(one -> now.since(one.seenAt()) <= APART_MILLIS && now.since(one.beganAt()) > APART_MILLIS);
    }

    /** Returns whether this begins an absence, and follows one of the other node that was seen within so long. */
    boolean beginsAfterAnother(String node, long withinMillis, Now now) {
        if (latest.get(node) instanceof Absence own && now.since(own.seenAt()) <= APART_MILLIS) {
            latest.put(node, new Absence(own.beganAt(), now.elapsed()));
            return false;
        }
        latest.remove(node);
        boolean followsAnother = latest.values().stream()
                .anyMatch(
                        other -> now.since(other.seenAt()) < withinMillis && now.since(other.beganAt()) > APART_MILLIS);
        latest.put(node, new Absence(now.elapsed(), now.elapsed()));
        return followsAnother;
    }
}
