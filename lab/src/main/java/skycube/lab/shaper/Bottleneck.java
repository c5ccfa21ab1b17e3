package skycube.lab.shaper;

import java.util.concurrent.atomic.LongAdder;

/** One direction of a link. Bytes take their turn, whichever connection they belong to. */
final class Bottleneck {
    private final LongAdder deliveredBytes = new LongAdder();
    private long freeAtNanos = System.nanoTime();

    /** When the last of these bytes will have left. */
    synchronized long reserve(int bytes, double bytesPerSecond) {
        freeAtNanos = Math.max(freeAtNanos, System.nanoTime()) + (long) (bytes * 1e9 / bytesPerSecond);
        return freeAtNanos;
    }

    void countDelivered(int bytes) {
        deliveredBytes.add(bytes);
    }

    long deliveredBytes() {
        return deliveredBytes.sum();
    }
}
