package skycube.shipper;

import java.time.Duration;

/**
 * The limits within which a shipper works.
 *
 * @param lookInterval how often to look at the logs while the site keeps the shipper waiting
 */
public record Limits(Duration lookInterval, Duration idlePause, long maxBacklogBytes, long maxRejectedBytes) {
    public static final Limits USUAL = new Limits(Duration.ofSeconds(1), Duration.ofSeconds(4), 4L << 30, 4L << 30);
}
