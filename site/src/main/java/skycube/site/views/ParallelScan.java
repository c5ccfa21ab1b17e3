package skycube.site.views;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import org.jspecify.annotations.Nullable;
import skycube.site.CommittedRecords;

/**
 * Shares the pieces of one scan between its caller and some helpers. The caller takes pieces too, and never waits for a helper that
 * has not begun, so the scan also ends if the helpers are busy or run on the caller's own thread.
 */
final class ParallelScan {
    /** What each thread does, once. */
    interface Worker {
        /** @param share hands over the batches of all the pieces that fall to this thread */
        void work(CommittedRecords.Piece share);
    }

    private final Queue<CommittedRecords.Piece> left;
    private final Worker worker;
    /** The caller, and each helper that has begun. */
    private final Phaser atWork = new Phaser(1);

    private volatile @Nullable RuntimeException failure;

    private ParallelScan(List<CommittedRecords.Piece> pieces, Worker worker) {
        this.left = new ConcurrentLinkedQueue<>(pieces);
        this.worker = worker;
    }

    /** Returns, or throws the first failure, once no thread works on the scan any more. */
    static void run(List<CommittedRecords.Piece> pieces, Executor helpers, int threads, Worker worker) {
        var scan = new ParallelScan(pieces, worker);
        for (int helper = 1; helper < Math.min(threads, pieces.size()); helper++) {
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
        if (!left.isEmpty()) {
            work();
        }
        atWork.arriveAndDeregister();
    }

    private void work() {
        try {
            worker.work(reader -> {
                for (CommittedRecords.Piece piece; (piece = left.poll()) != null; ) {
                    piece.scan(reader);
                }
            });
        } catch (RuntimeException e) {
            failure = Objects.requireNonNullElse(failure, e);
            left.clear();
        }
    }
}
