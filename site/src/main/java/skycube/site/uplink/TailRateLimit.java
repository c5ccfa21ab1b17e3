package skycube.site.uplink;

import skycube.cube.Now;

/**
 * Keeps the tails of windows to the rate that the hubs have granted. Sixty links carry far more than a hub can take in,
 * and whatever waits there holds up every site's refreshes.
 */
final class TailRateLimit {
    /** Room for a large view's usual refresh, however many sites share the hub. */
    private static final long LEAST_FRAME_BYTES = 50_000;

    private long bytesPerSecond = Long.MAX_VALUE;
    private double owedBytes;
    private long setAt;

    /** Call it before each frame. */
    void set(long granted, Now now) {
        bytesPerSecond = granted;
        owedBytes = Math.max(0, owedBytes - now.since(setAt) / 1e3 * granted);
        setAt = now.elapsed();
    }

    long frameBytes() {
        return Math.max(LEAST_FRAME_BYTES, bytesPerSecond);
    }

    /** A second's worth may be owed, so that what one refresh leaves over can follow it at once. */
    boolean hasRoom() {
        return owedBytes <= bytesPerSecond;
    }

    /** What is urgent does not wait for room, but counts. Even so, a tail never waits for more than a few frames' worth. */
    void spend(long bytes) {
        owedBytes = Math.min(owedBytes + bytes, 4.0 * frameBytes());
    }
}
