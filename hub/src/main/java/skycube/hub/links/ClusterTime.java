package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import skycube.cube.Now;

/**
 * What time it is, for telling which windows have begun. A hub trusts its own clock if some site bears it out, by its
 * leader's clock or by its seal, and otherwise goes by the sites.
 */
public final class ClusterTime {
    private static final long TOLERANCE_MILLIS = 5_000;
    /** A seal usually trails the time by the lateness allowed and up to a slice. */
    private static final long SEAL_LAG_MILLIS = 10_000;

    /** What one site holds to be true now. Its seal rests on three clocks, and so is the surer, but it may be held. */
    private record Opinion(long sealed, long clock, long earlier) {
        /** A leap ahead counts only once a second frame repeats it, since it opens and expires windows for good. */
        long time() {
            long latest = Math.max(sealed, clock);
            return latest - TOLERANCE_MILLIS > earlier ? earlier : latest;
        }

        boolean bearsOut(long time) {
            return Math.abs(time - clock) <= TOLERANCE_MILLIS || (time >= sealed && time <= sealed + SEAL_LAG_MILLIS);
        }
    }

    private ClusterTime() {}

    public static long of(Collection<SiteLine> lines, Now now) {
        List<Opinion> opinions = lines.stream()
                .filter(line -> line.isSpeaking(now))
                .map(line -> new Opinion(
                        line.progress().sealedBefore() + line.progressAge(now),
                        line.progress().clock() + line.progressAge(now),
                        line.earlierOpinionOfTime(now)))
                .toList();
        if (opinions.isEmpty() || opinions.stream().anyMatch(opinion -> opinion.bearsOut(now.wall()))) {
            return now.wall();
        }
        long[] times = opinions.stream().mapToLong(Opinion::time).sorted().toArray();
        return times[(times.length - 1) / 2];
    }
}
