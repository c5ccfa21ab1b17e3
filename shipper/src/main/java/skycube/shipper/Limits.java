package skycube.shipper;

import java.time.Duration;

/**
 * @param lookInterval how often to look at the logs while the site keeps the shipper waiting
 * @param idlePause how long to wait before a site that is out of service is tried again, or room for rejected lines is looked for
 */
public record Limits(Duration lookInterval, Duration idlePause, long maxBacklogBytes, long maxRejectedBytes) {
    public static final Limits USUAL = new Limits(Duration.ofSeconds(1), Duration.ofSeconds(4), 4L << 30, 4L << 30);
}
