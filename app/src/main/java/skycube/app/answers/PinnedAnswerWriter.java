package skycube.app.answers;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.sql.Rows;

/**
 * Writes each pinned revision to the folder, and deletes those that have expired. When the heap fills it lets go of their
 * rows, oldest first. It does so in the background, and whoever outruns that does the work instead. Safe for any thread.
 */
final class PinnedAnswerWriter {
    static final long RETRY_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(PinnedAnswerWriter.class);

    private interface Writing {
        void run() throws IOException;
    }

    private final PinnedAnswers pins;
    private final CursorFolder folder;
    private final LongSupplier elapsed;
    /** Rows are never deleted while they move. It is fair, so that a request waits for one revision and not for all. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final long startedAt;
    private volatile long failedAt = Now.LONG_AGO;

    PinnedAnswerWriter(PinnedAnswers pins, CursorFolder folder, LongSupplier elapsed) {
        this.pins = pins;
        this.folder = folder;
        this.elapsed = elapsed;
        this.startedAt = elapsed.getAsLong();
    }

    void tidy() {
        if (elapsed.getAsLong() > startedAt + PinnedAnswers.HOLD_MILLIS) {
            folder.deleteLeftovers();
        }
        boolean moved = true;
        while (moved) {
            moved = inTurn(() -> pins.isFilling() && moveOldest());
        }
    }

    /**
     * Returns once the revision would outlast the process and a power cut, unless the disk fails: it is then held in memory only. Empty
     * if there is no room there either.
     *
     * @param id null for any
     */
    Optional<PinnedAnswers.Pin> pin(@Nullable String id, String suffix, AnswerHeading heading, Rows rows) {
        Optional<PinnedAnswers.Pin> pin =
                pins.pin(id, suffix, heading, rows).or(() -> makeRoomAndPin(id, suffix, heading, rows));
        if (pin.isPresent()) {
            try (var _ = pins.hold(pin.get())) {
                tryDisk(() -> pin.get().recoveryFile.writeTo(folder));
            }
        }
        return pin;
    }

    private Optional<PinnedAnswers.Pin> makeRoomAndPin(
            @Nullable String id, String suffix, AnswerHeading heading, Rows rows) {
        return inTurn(() -> {
            Optional<PinnedAnswers.Pin> pin = pins.pin(id, suffix, heading, rows);
            while (pin.isEmpty() && moveOldest()) {
                pin = pins.pin(id, suffix, heading, rows);
            }
            return pin;
        });
    }

    private <T> T inTurn(Supplier<T> work) {
        lock.lock();
        try {
            pins.takeDiscards().forEach(Runnable::run);
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private boolean moveOldest() {
        PinnedAnswers.Share oldest = pins.oldestMovable().orElse(null);
        if (oldest == null || !(oldest.rows.isWritten() || tryDisk(() -> oldest.rows.writeTo(folder)))) {
            return false;
        }
        oldest.rows.leaveMemory();
        pins.discharge(oldest);
        return true;
    }

    /** Whether it was done. After a failure the disk is left alone for a while. */
    private boolean tryDisk(Writing writing) {
        if (elapsed.getAsLong() < failedAt + RETRY_MILLIS) {
            return false;
        }
        try {
            writing.run();
            return true;
        } catch (IOException e) {
            if (elapsed.getAsLong() > failedAt + PinnedAnswers.HOLD_MILLIS) {
                LOG.warn(
                        "Cursors stay in memory, so a restart ends them and large answers may be refused: {}",
                        e.toString());
            }
            failedAt = elapsed.getAsLong();
            return false;
        }
    }
}
