package skycube.outer.hub;

import java.util.Optional;
import java.util.function.Supplier;
import skycube.duckdb.SharedCapacity;
import skycube.outer.ScanLimit;

/**
 * Bounds what all {@link AnswersScan}s hold together before they have a child, whose number bounds them afterwards. Each owner has its share, and
 * rules have memory apart from all questions and streams. Safe for any thread.
 */
final class ScanMemory {
    /** Each may hold an archive's decoded rows, which are at most about a hundredth of the heap. */
    private static final int MOST_DECODERS = 12;

    interface Archiving {
        void run() throws InterruptedException;
    }

    private final SharedCapacity decoders =
            capacityFor(Math.min(MOST_DECODERS, Runtime.getRuntime().availableProcessors()));

    /** One question at a time archives an hour, so the next finds it done. */
    private final SharedCapacity archivers = new SharedCapacity(1);

    private final SharedCapacity ofReaders;
    private final SharedCapacity ofRules;
    private final long maxBytes;

    /** @param maxBytes what one owner alone gets */
    ScanMemory(long maxBytes) {
        this.maxBytes = maxBytes;
        ofReaders = capacityFor(maxBytes);
        ofRules = capacityFor(maxBytes);
    }

    private static SharedCapacity capacityFor(long oneOwner) {
        return new SharedCapacity(oneOwner + Math.ceilDiv(oneOwner, 3));
    }

    /** Waits for a turn at work that only computes. It is empty if the reader's time is up first. */
    <T> Optional<T> inTurn(ScanLimit reader, Supplier<Optional<T>> work) throws InterruptedException {
        if (!awaitPlace(decoders, reader)) {
            return Optional.empty();
        }
        try {
            return work.get();
        } finally {
            decoders.giveBack(reader.owner(), 1);
        }
    }

    /** Waits for a turn at archiving. It does nothing if the reader's time is up first. */
    void archive(ScanLimit reader, Archiving work) throws InterruptedException {
        if (awaitPlace(archivers, reader)) {
            try {
                work.run();
            } finally {
                archivers.giveBack(reader.owner(), 1);
            }
        }
    }

    private static boolean awaitPlace(SharedCapacity places, ScanLimit reader) throws InterruptedException {
        return places.awaitPlace(reader.owner(), reader.isForRule(), Long.MAX_VALUE, reader::isOver);
    }

    /** Counts those bytes in any case, and returns whether they are within the owner's share. */
    boolean take(ScanLimit reader, long bytes) {
        boolean fits = bytesOf(reader).tryTakeAll(reader.owner(), bytes, Long.MAX_VALUE);
        if (!fits) {
            bytesOf(reader).take(reader.owner(), bytes);
        }
        return fits;
    }

    void giveBack(ScanLimit reader, long bytes) {
        bytesOf(reader).giveBack(reader.owner(), bytes);
    }

    private SharedCapacity bytesOf(ScanLimit reader) {
        return reader.isForRule() ? ofRules : ofReaders;
    }

    boolean isHalfFull() {
        return ofReaders.held() > maxBytes / 2;
    }

    long maxBytes() {
        return maxBytes;
    }
}
