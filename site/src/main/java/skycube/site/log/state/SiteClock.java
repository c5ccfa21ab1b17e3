package skycube.site.log.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import skycube.cube.Now;

/**
 * The site's time: the median of its nodes' clocks, or of two the earlier. One wrong clock can therefore delay a seal,
 * but never bring it forward. Safe for any thread.
 */
public final class SiteClock {
    /** A reading is carried forward by elapsed time, which drifts by no more than some 30 ms in this long. */
    private static final long READING_LIFE_MILLIS = 600_000;

    private final Map<String, Now> readings = new TreeMap<>();

    /** Takes the reading as of its arrival, so that a slow reply errs towards the past. */
    public synchronized void onReading(String node, long itsWallMillis, Now now) {
        readings.put(node, new Now(now.elapsed(), itsWallMillis));
    }

    public synchronized long millis(Now now) {
        LongStream others = readings.values().stream()
                .filter(reading -> now.since(reading.elapsed()) < READING_LIFE_MILLIS)
                .mapToLong(reading -> reading.wall() + now.since(reading.elapsed()));
        long[] clocks =
                LongStream.concat(LongStream.of(now.wall()), others).sorted().toArray();
        return clocks[(clocks.length - 1) / 2];
    }
}
