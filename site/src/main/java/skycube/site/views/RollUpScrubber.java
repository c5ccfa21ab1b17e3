package skycube.site.views;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Finds the durable panes that have vanished or are damaged, and drops them, so that their keeper gets them
 * again. It reads each file's directory at the start, or else as soon as the log has sealed its span, lists the folder every minute, and reads all bytes once a day,
 * newest first. One thread at a time calls it.
 */
final class RollUpScrubber {
    /** With a seal every 5 s this reads 13 MB/s, so 110 GB take under three hours. */
    private static final long BYTES_PER_SEAL = 64 << 20;

    private static final long INTERVAL_MILLIS = 24 * PaneLength.HOUR.millis;

    private final DurablePanes files;
    private final Deque<PaneFileSet.Pane> toRead = new ArrayDeque<>();
    private long steppedAt;
    private long nextRoundAt;

    RollUpScrubber(DurablePanes files) {
        this.files = files;
    }

    /** Begins a new round at the next seal, without waiting for the day to pass. */
    void startOver() {
        toRead.clear();
        nextRoundAt = 0;
    }

    void step(long sealedBefore) {
        step(sealedBefore, _ -> {});
    }

    /** @param afterReading is given each file that has had its turn in the round */
    void step(long sealedBefore, Consumer<PaneFileSet.Pane> afterReading) {
        if (sealedBefore == steppedAt) {
            return;
        }
        files.panes().index().endingIn(steppedAt, sealedBefore).forEach(files::checkDirectory);
        if (!PaneLength.MINUTE.around(steppedAt).contains(sealedBefore)) {
            files.panes().dropVanished();
        }
        steppedAt = sealedBefore;
        if (toRead.isEmpty() && sealedBefore >= nextRoundAt) {
            toRead.addAll(files.panes().index().endingIn(Long.MIN_VALUE, sealedBefore));
            nextRoundAt = sealedBefore + INTERVAL_MILLIS;
        }
        for (long bytes = 0; bytes < BYTES_PER_SEAL && !toRead.isEmpty(); ) {
            PaneFileSet.Pane pane = toRead.removeLast();
            files.checkWhole(pane);
            afterReading.accept(pane);
            bytes += pane.bytes();
        }
    }
}
