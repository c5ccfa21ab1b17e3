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
import skycube.hub.Answer;

/**
 * Moves pinned rows from the heap to the folder, oldest first, and deletes those that have expired. It does so in the
 * background, and whoever outruns that does the work instead. Safe for any thread.
 */
final class Mover {
    static final long RETRY_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

    private final Pins pins;
    private final CursorFolder folder;
    private final LongSupplier elapsed;
    /** Rows are never deleted while they move. It is fair, so that a request waits for one revision and not for all. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private long failedAt = Now.LONG_AGO;

    Mover(Pins pins, CursorFolder folder, LongSupplier elapsed) {
        this.pins = pins;
        this.folder = folder;
        this.elapsed = elapsed;
    }

    void tidy() {
        boolean moved = true;
        while (moved) {
            moved = inTurn(() -> pins.isFilling() && moveOldest());
        }
    }

    /** Empty if nothing more can be moved, or the disk does not take it. */
    Optional<Pins.Pin> makeRoomAndPin(@Nullable String query, Answer answer) {
        return inTurn(() -> {
            Optional<Pins.Pin> pin = pins.pin(query, answer);
            while (pin.isEmpty() && moveOldest()) {
                pin = pins.pin(query, answer);
            }
            return pin;
        });
    }

    private <T> T inTurn(Supplier<T> work) {
        lock.lock();
        try {
            pins.takeExpired().forEach(PinnedRows::discard);
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private boolean moveOldest() {
        Pins.Share oldest = pins.oldestMovable().orElse(null);
        if (oldest == null || elapsed.getAsLong() < failedAt + RETRY_MILLIS) {
            return false;
        }
        try {
            oldest.rows.moveTo(folder);
            pins.discharge(oldest);
            return true;
        } catch (IOException e) {
            if (elapsed.getAsLong() > failedAt + Pins.HOLD_MILLIS) {
                LOG.warn("Cursors stay in memory, so large answers may be refused: {}", e.toString());
            }
            failedAt = elapsed.getAsLong();
            return false;
        }
    }
}
