package skycube.wire;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import skycube.cube.Now;

/** When a site's log was last seen at each of its recent positions, by this process's elapsed time. */
public final class LogPositionTimes {
    /** Far longer than the 15 s within which a batch must be covered. */
    private static final long KEPT_MILLIS = 60_000;

    /** Only a site that sends nonsense has this many positions in that time. */
    private static final int MAX_POSITIONS = 4_096;

    private final NavigableMap<Long, Long> times = new TreeMap<>();

    /** At that time the log had no batch beyond that position. */
    public void note(long position, long time) {
        times.put(position, Math.max(time, lastAt(position)));
        while (times.size() > MAX_POSITIONS || times.firstEntry().getValue() < time - KEPT_MILLIS) {
            times.pollFirstEntry();
        }
    }

    /** The last time at which the log is known to have had no batch beyond that position, or {@link Now#LONG_AGO}. */
    public long lastAt(long position) {
        Map.Entry<Long, Long> known = times.floorEntry(position);
        return known == null ? Now.LONG_AGO : known.getValue();
    }
}
