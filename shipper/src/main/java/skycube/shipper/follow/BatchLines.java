package skycube.shipper.follow;

import java.util.List;
import skycube.shipper.delivery.LeaseTime;

/**
 * Lines that go into a batch together, so that no log gets ahead of another in time.
 *
 * @param throughMillis with these, every line has been read that the logs held at that time; {@link #UNKNOWN} if that cannot be said
 */
public record BatchLines(List<RawLineChunk> parts, long throughMillis) {
    public static final long UNKNOWN = LeaseTime.UNKNOWN;

    public int bytes() {
        return parts.stream().mapToInt(part -> part.lines().length).sum();
    }
}
