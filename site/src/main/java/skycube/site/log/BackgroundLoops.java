package skycube.site.log;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The log's threads. Each repeats one turn until the loops are stopped. */
final class BackgroundLoops {
    interface Turn {
        void take() throws IOException, InterruptedException;
    }

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final List<Thread> threads = new ArrayList<>();
    private final Consumer<Throwable> onFailure;
    private volatile boolean isStopped;

    BackgroundLoops(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    synchronized void start(String name, Duration pause, Turn turn) {
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> repeat(pause, turn)));
    }

    synchronized void stop() throws InterruptedException {
        isStopped = true;
        threads.forEach(Thread::interrupt);
        for (Thread thread : threads) {
            thread.join(Duration.ofSeconds(10));
        }
    }

    private void repeat(Duration pause, Turn turn) {
        try {
            while (!isStopped) {
                Thread.sleep(attempt(turn) ? pause : PAUSE_AFTER_FAILURE);
            }
        } catch (InterruptedException _) {
            // That is how they are stopped.
        }
    }

    private boolean attempt(Turn turn) throws InterruptedException {
        try {
            turn.take();
            return true;
        } catch (IOException | RuntimeException | Error e) {
            if (!isStopped) {
                onFailure.accept(e);
            }
            return false;
        }
    }
}
