package skycube.site.views;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the pieces of one scan between its caller and some helpers. The caller takes pieces too, and never waits for a helper that
 * has not begun, so the scan also ends if the helpers are busy or run on the caller's own thread.
 */
final class ParallelScan<T> {
    /** Hands out each piece once, to any thread. */
    interface Pieces<T> {
        /** Null once there will be no more. */
        @Nullable
        T next();
    }

    /** The pieces that fall to one thread. */
    interface Share<T> {
        void scan(Consumer<T> reader);
    }

    /** What each thread does, once. */
    interface Worker<T> {
        void work(Share<T> share);
    }

    private final Pieces<T> left;
    private final Worker<T> worker;
    /** The caller, and each helper that has begun. */
    private final Phaser atWork = new Phaser(1);

    private volatile boolean isOver;
    private volatile @Nullable RuntimeException failure;

    private ParallelScan(Pieces<T> pieces, Worker<T> worker) {
        this.left = pieces;
        this.worker = worker;
    }

    static <T> void run(List<T> pieces, Executor helpers, int threads, Worker<T> worker) {
        run(new ConcurrentLinkedQueue<>(pieces)::poll, helpers, Math.min(threads, pieces.size()), worker);
    }

    /** Returns, or throws the first failure, once no thread works on the scan any more. */
    static <T> void run(Pieces<T> pieces, Executor helpers, int threads, Worker<T> worker) {
        var scan = new ParallelScan<>(pieces, worker);
        for (int helper = 1; helper < threads; helper++) {
            helpers.execute(scan::help);
        }
        scan.work();
        scan.atWork.arriveAndAwaitAdvance();
        if (scan.failure instanceof RuntimeException first) {
            throw first;
        }
    }

    private void help() {
        atWork.register();
        if (!isOver) {
            work();
        }
        atWork.arriveAndDeregister();
    }

    private void work() {
        try {
            worker.work(reader -> {
                for (T piece; !isOver && (piece = left.next()) != null; ) {
                    reader.accept(piece);
                }
            });
        } catch (RuntimeException e) {
            failure = Objects.requireNonNullElse(failure, e);
        }
        isOver = true;
    }
}
