package skycube.outer.hub;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Bounds what all {@link AnswersScan}s hold together before they have a child, whose number bounds them afterwards. Safe for any thread. */
final class ScanMemory {
    /** Each may hold an archive's decoded rows, which are at most about a hundredth of the heap. */
    private static final int MOST_DECODERS = 12;

    private final Semaphore decoders =
            new Semaphore(Math.min(MOST_DECODERS, Runtime.getRuntime().availableProcessors()), true);
    private final Lock archiving = new ReentrantLock(true);
    private final AtomicLong held = new AtomicLong();
    private final long maxBytes;

    ScanMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Waits for a turn at work that only computes. */
    <T> T inTurn(Supplier<T> work) throws InterruptedException {
        decoders.acquire();
        try {
            return work.get();
        } finally {
            decoders.release();
        }
    }

    /** Counts those bytes in any case, and returns whether all that are held still fit. */
    boolean take(long bytes) {
        return held.addAndGet(bytes) <= maxBytes;
    }

    boolean isHalfFull() {
        return held.get() > maxBytes / 2;
    }

    /** One question at a time archives an hour, so the next finds it done. */
    Lock archiving() {
        return archiving;
    }

    void giveBack(long bytes) {
        held.addAndGet(-bytes);
    }

    long maxBytes() {
        return maxBytes;
    }
}
