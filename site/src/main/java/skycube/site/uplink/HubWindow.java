package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.Deque;
import skycube.cube.Now;

/**
 * How many unacknowledged bytes one hub can work off in {@link #TARGET_MILLIS}, learnt from how long frames wait there. A hub takes
 * a chain's frames in order, so a refresh waits for all that was sent before it, however much room the link has. There is no
 * limit until a frame has waited too long.
 */
final class HubWindow {
    static final long UNLIMITED = Integer.MAX_VALUE;

    /** Of the promised 15 s, a pressed view's refresh interval takes 6.25, and the leader's round and the evaluation need some too. */
    private static final long TARGET_MILLIS = 2_000;

    /** Room for a usual round of refreshes under 400 queries. */
    private static final long LEAST_BYTES = 50_000;

    private static final long MEMORY_MILLIS = 60_000;

    private record Acknowledged(long bytes, long at) {}

    private final Deque<Acknowledged> recent = new ArrayDeque<>();
    private long bytes = UNLIMITED;

    long bytes() {
        return bytes;
    }

    /** Whether the hub has been too slow even for the least that a site sends. */
    boolean isSmallest() {
        return bytes == LEAST_BYTES;
    }

    /** The hub has acknowledged frames of that size, the last of which had waited there for so long. */
    void onAcknowledged(long frameBytes, long waitedMillis, Now now) {
        recent.add(new Acknowledged(frameBytes, now.elapsed()));
        while (now.since(recent.element().at) > MEMORY_MILLIS) {
            recent.remove();
        }
        if (waitedMillis <= TARGET_MILLIS) {
            bytes = Math.min(UNLIMITED, bytes + frameBytes * (TARGET_MILLIS - waitedMillis) / TARGET_MILLIS);
            return;
        }
        long workedOff = recent.stream()
                .filter(one -> now.since(one.at) < waitedMillis)
                .mapToLong(Acknowledged::bytes)
                .sum();
        // With fewer bytes it was something else that kept the hub, such as a pause.
        if (workedOff >= LEAST_BYTES / 2) {
            bytes = Math.clamp(workedOff * TARGET_MILLIS / waitedMillis, LEAST_BYTES, bytes);
        }
    }
}
