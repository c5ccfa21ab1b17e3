package skycube.site.log.state;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import skycube.cube.Now;
import skycube.site.SiteTime;
import skycube.wire.VoteReply;

/**
 * The site's time: the median of its nodes' clocks, or of two the earlier. One wrong clock can therefore delay a seal,
 * but never bring it forward. If they are all behind, the site goes by the fleet's time for as long as a hub tells it.
 * Safe for any thread.
 */
public final class SiteClock {
    /** A reading is carried forward by elapsed time, which drifts by no more than some 30 ms in this long. */
    private static final long READING_LIFE_MILLIS = 600_000;

    /** A hub repeats it every 5 s. This is less than a new leader's hold, so nothing is sealed by an entry that is applied again. */
    private static final long FLEET_TIME_LIFE_MILLIS = 20_000;

    private static final int NODES = 3;

    private final Map<String, Reading> readings = new TreeMap<>();
    private Reading fleetTime = new Reading(0, new Now(Now.LONG_AGO, 0));

    private record Reading(long wallMillis, Now takenAt) {
        long carriedTo(Now now) {
            return wallMillis + now.since(takenAt.elapsed());
        }

        /** Elapsed time stands still while a machine is suspended, and only its time of day shows for how long. */
        long latestAt(Now now) {
            return Math.max(carriedTo(now), wallMillis + now.wall() - takenAt.wall());
        }
    }

    /** Takes the reading as of its arrival, so that a slow reply errs towards the past. */
    public synchronized void onReading(String node, long itsWallMillis, Now now) {
        readings.put(node, new Reading(itsWallMillis, now));
    }

    /** That time had come before it was told, so however late it arrives, it brings no seal forward. */
    public synchronized void onFleetTime(long millis, Now now) {
        fleetTime = new Reading(millis, now);
    }

    public synchronized long millis(Now now) {
        return Math.max(ownMillis(now), fleetMillis(now));
    }

    /** Puts the time by the site's own clocks into the log's reply, if that is about the time. */
    public synchronized VoteReply withOwnTime(VoteReply reply, Now now) {
        return reply instanceof VoteReply.OwnTime ? new VoteReply.OwnTime(reply.id(), ownMillis(now)) : reply;
    }

    private long ownMillis(Now now) {
        long[] clocks = sortedClocks(now, reading -> reading.carriedTo(now));
        return clocks[(clocks.length - 1) / 2];
    }

    /** The bounds are the median of all three clocks, if those that are out of reach are very slow or very fast. */
    public synchronized SiteTime time(Now now) {
        long millis = millis(now);
        long[] latest = sortedClocks(now, reading -> reading.latestAt(now));
        return latest.length > NODES / 2
                ? new SiteTime(millis, millis, Math.max(millis, latest[NODES / 2]))
                : new SiteTime(millis, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private long fleetMillis(Now now) {
        return now.since(fleetTime.takenAt().elapsed()) < FLEET_TIME_LIFE_MILLIS
                ? fleetTime.carriedTo(now)
                : Long.MIN_VALUE;
    }

    private long[] sortedClocks(Now now, ToLongFunction<Reading> shownNow) {
        long[] clocks = new long[1 + readings.size()];
        clocks[0] = now.wall();
        int count = 1;
        for (Reading reading : readings.values()) {
            if (now.since(reading.takenAt().elapsed()) < READING_LIFE_MILLIS) {
                clocks[count++] = shownNow.applyAsLong(reading);
            }
        }
        Arrays.sort(clocks, 0, count);
        return Arrays.copyOf(clocks, count);
    }
}
