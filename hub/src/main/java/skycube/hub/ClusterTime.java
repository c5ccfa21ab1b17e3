package skycube.hub;

import java.util.Collection;
import skycube.cube.Now;
import skycube.hub.links.SiteLine;

/**
 * What time it is, for telling which windows have begun. Sites seal by the median of three clocks, and their seals come
 * with every frame, so a hub whose own clock disagrees with them goes by theirs.
 */
final class ClusterTime {
    /** A seal trails the time by the lateness allowed and up to a slice, or for a while longer after a fault. */
    private static final long USUAL_LAG_MILLIS = 2_600;

    private static final long LONGEST_LAG_MILLIS = 60_000;

    private ClusterTime() {}

    static long of(Collection<SiteLine> lines, Now now) {
        long[] seals = lines.stream()
                .filter(line -> line.isSpeaking(now) && line.progress().sealedBefore() > 0)
                .mapToLong(line -> line.progress().sealedBefore() + line.silentMillis(now))
                .sorted()
                .toArray();
        if (seals.length == 0) {
            return now.wall();
        }
        long sealed = seals[seals.length / 2];
        return now.wall() >= sealed && now.wall() <= sealed + LONGEST_LAG_MILLIS
                ? now.wall()
                : sealed + USUAL_LAG_MILLIS;
    }
}
