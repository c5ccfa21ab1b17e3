package skycube.lab.sim.world;

import java.util.ArrayDeque;

/** One direction of a link. Its connections take turns, a few packets at a time. */
public final class Bottleneck {
    /** 20 Mbit/s. */
    public static final long USUAL_BYTES_PER_SECOND = 2_500_000;

    private final VirtualTimeScheduler timeline;
    private long delayMillis;
    private final ArrayDeque<Socket> waiting = new ArrayDeque<>();
    private long bytesPerSecond = USUAL_BYTES_PER_SECOND;
    private double freeAt;
    private boolean busy;
    private long carriedBytes;

    Bottleneck(VirtualTimeScheduler timeline, long delayMillis) {
        this.timeline = timeline;
        this.delayMillis = delayMillis;
    }

    public long carriedBytes() {
        return carriedBytes;
    }

    /** A delay can only grow, since later bytes would otherwise overtake earlier ones. */
    public void addDelay(long millis) {
        delayMillis += millis;
    }

    long delayMillis() {
        return delayMillis;
    }

    void setRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void offer(Socket socket) {
        if (socket.canTransmit() && !waiting.contains(socket)) {
            waiting.add(socket);
        }
        if (!busy) {
            carry();
        }
    }

    private void carry() {
        long now = timeline.now();
        while (freeAt < now + 1 && waiting.poll() instanceof Socket socket) {
            if (socket.canTransmit()) {
                int bytes = Math.min(socket.bytesLeftOfMessage(), Math.clamp(bytesPerSecond / 50, 100, 16_384));
                carriedBytes += bytes;
                freeAt = Math.max(freeAt, now) + 1e3 * bytes / bytesPerSecond;
                timeline.at((long) Math.ceil(freeAt) + delayMillis, socket.transmit(bytes));
                waiting.add(socket);
            }
        }
        busy = !waiting.isEmpty();
        if (busy) {
            timeline.at((long) freeAt, this::carry);
        }
    }
}
