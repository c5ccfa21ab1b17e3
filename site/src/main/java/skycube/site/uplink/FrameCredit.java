package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.Deque;
import skycube.cube.Now;
import skycube.wire.FrameMessage.Ack;

/**
 * Limits how many bytes of one chain may wait at the hubs, since every refresh queues behind them. The limit is twice
 * what a hub has lately applied without delay. The quicker hub decides, so that a slow one cannot degrade the other's
 * answers.
 */
public final class FrameCredit {
    /** About a refresh of 400 queries, and a few seconds' work for a hub that is starved of CPU. */
    private static final long FIRST_BYTES = 25_000;

    /** Small reports go although the credit is used up, until they come to this much. */
    private static final long OVERDRAFT_BYTES = 100_000;

    /** A slow disk makes each frame wait for up to three seconds, whatever its size. */
    private static final long LATE_MILLIS = 3_500;

    private static final long MEMORY_MILLIS = 30_000;
    private static final long CATCH_UP_MILLIS = 60_000;

    /** The sizes of the frames that no hub has acknowledged, the oldest first. */
    private final Deque<Integer> unacknowledged = new ArrayDeque<>();

    private long acknowledged;
    private long unacknowledgedBytes;
    /** What a frame costs a hub shows in the wait of the next, so the last one proves nothing yet. */
    private int lastBytes;

    private double provenBytes;
    private long provenAt;

    private long lastWaitMillis;
    private long waitMillis;

    void onSent(int bytes) {
        unacknowledged.add(bytes);
        unacknowledgedBytes += bytes;
    }

    void onAck(Ack ack, Now now) {
        for (; acknowledged < ack.next() && !unacknowledged.isEmpty(); acknowledged++) {
            int bytes = unacknowledged.remove();
            unacknowledgedBytes -= bytes;
            waitMillis = Math.min(lastWaitMillis, ack.waitedMillis());
            lastWaitMillis = ack.waitedMillis();
            boolean areHubsLate = lastWaitMillis > LATE_MILLIS;
            provenBytes = areHubsLate ? 0 : lastBytes + provenBytes / (1 + 1.0 * now.since(provenAt) / MEMORY_MILLIS);
            provenAt = now.elapsed();
            lastBytes = areHubsLate ? 0 : bytes;
        }
    }

    /** It is 0 or less once the credit is used up. */
    long bytesLeft() {
        return FIRST_BYTES + (long) (2 * provenBytes) - unacknowledgedBytes;
    }

    /** Whether no frame may be built. Totals then merge in the outboxes, and do not queue at the hubs. */
    boolean isOverdrawn() {
        return bytesLeft() < -OVERDRAFT_BYTES;
    }

    /**
     * A window with a larger backlog must give way. While the hubs are late, that is what they would take in a minute, at one first credit for
     * each wait. A listing's first names are less, so a hub that is late only for a moment does not treat them as a flood.
     */
    long mostBacklogBytes() {
        return lastWaitMillis > LATE_MILLIS ? FIRST_BYTES * CATCH_UP_MILLIS / lastWaitMillis : Long.MAX_VALUE;
    }

    /** How long both of the last two frames have waited at the quicker hub. */
    long waitMillis() {
        return waitMillis;
    }
}
