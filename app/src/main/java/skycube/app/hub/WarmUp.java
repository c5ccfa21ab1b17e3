package skycube.app.hub;

import java.time.Duration;

/** Work that only makes a hub faster. Its start waits for that work up to a limit, and the rest runs in the background. */
final class WarmUp {
    private final Thread thread;
    private final long deadlineNanos;

    private WarmUp(Thread thread, long deadlineNanos) {
        this.thread = thread;
        this.deadlineNanos = deadlineNanos;
    }

    /** @param limit counts from now, so whatever else the start does meanwhile shortens the wait */
    static WarmUp start(Runnable work, Duration limit) {
        return new WarmUp(
                Thread.ofPlatform().name("warm-up").daemon().start(work), System.nanoTime() + limit.toNanos());
    }

    void await() throws InterruptedException {
        thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
}
