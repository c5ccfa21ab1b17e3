package skycube.app.answers;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.outer.ReaderScope;
import skycube.sql.Rows;

/**
 * Writes each pinned revision to the folder, and deletes those that have expired. When the heap fills it lets go of their
 * rows, oldest first. It does so in the background, and whoever outruns that does the work instead. Safe for any thread.
 */
final class PinnedAnswerWriter {
    static final long RETRY_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(PinnedAnswerWriter.class);

    private interface Writing {
        void run(CursorFolder share) throws IOException;
    }

    private final PinnedAnswers pins;
    private final CursorFolder folder;
    private final LongSupplier elapsed;
    /** Rows are never deleted while they move. It is fair, so that a request waits for one revision and not for all. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final long startedAt;
    /** By owner, since one that has filled its share of the folder must not keep the others from theirs. */
    private final Map<String, Long> failedAt = new ConcurrentHashMap<>();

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
        failedAt.values().removeIf(time -> elapsed.getAsLong() > time + PinnedAnswers.HOLD_MILLIS);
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
    Optional<PinnedAnswers.Pin> pin(@Nullable String id, ReaderScope reader, AnswerHeading heading, Rows rows) {
        Optional<PinnedAnswers.Pin> pin =
                pins.pin(id, reader, heading, rows).or(() -> makeRoomAndPin(id, reader, heading, rows));
        if (pin.isPresent()) {
            try (var _ = pins.hold(pin.get())) {
                tryDisk(reader.owner(), pin.get().recoveryFile::writeTo);
            }
        }
        return pin;
    }

    private Optional<PinnedAnswers.Pin> makeRoomAndPin(
            @Nullable String id, ReaderScope reader, AnswerHeading heading, Rows rows) {
        return inTurn(() -> {
            Optional<PinnedAnswers.Pin> pin = pins.pin(id, reader, heading, rows);
            while (pin.isEmpty() && moveOldest()) {
                pin = pins.pin(id, reader, heading, rows);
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
        var withoutRoom = new HashSet<String>();
        while (pins.oldestMovable(withoutRoom).orElse(null) instanceof PinnedAnswers.Share oldest) {
            if (oldest.rows.isWritten() || tryDisk(oldest.owner, oldest.rows::writeTo)) {
                oldest.rows.leaveMemory();
                pins.discharge(oldest);
                return true;
            }
            withoutRoom.add(oldest.owner);
        }
        return false;
    }

    /** Whether it was done. After a failure the disk is left alone for a while. */
    private boolean tryDisk(String owner, Writing writing) {
        long lastFailure = failedAt.getOrDefault(owner, Now.LONG_AGO);
        if (elapsed.getAsLong() < lastFailure + RETRY_MILLIS) {
            return false;
        }
        try {
            writing.run(folder.shareOf(owner));
            return true;
        } catch (IOException e) {
            if (elapsed.getAsLong() > lastFailure + PinnedAnswers.HOLD_MILLIS) {
                LOG.warn(
                        "Cursors stay in memory, so a restart ends them and large answers may be refused: {}",
                        e.toString());
            }
            failedAt.put(owner, elapsed.getAsLong());
            return false;
        }
    }
}
