package skycube.shipper.delivery;

import java.util.stream.Stream;

/**
 * The rule by which the shipper and the Kafka source move a lease: it moves only as far as nothing older is known to be
 * unread. A source that was read to its end may claim the time at which it saw that end. One that is behind may claim at
 * most what {@link #behind} gives.
 */
public final class LeaseTime {
    /** The site leaves a lease where it stands if it is told this time. */
    public static final long UNKNOWN = 0;

    private LeaseTime() {}

    /**
     * The earliest of the times around the place that reading has reached. A time in the future comes from a wrong clock,
     * and says nothing of the lines after it.
     */
    public static long behind(Stream<Long> millisOfLines, long nowMillis) {
        return millisOfLines
                .filter(millis -> millis <= nowMillis)
                .min(Long::compare)
                .orElse(UNKNOWN);
    }
}
