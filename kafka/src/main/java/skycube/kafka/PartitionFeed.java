package skycube.kafka;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import skycube.kafka.PartitionSender.Outcome;

/**
 * One partition on its way to the site. A batch is cut, then committed, and only then sent. One request is under way at a
 * time, on a thread of its own, while the source's thread fetches the next records. Only that thread calls these methods.
 */
final class PartitionFeed {
    /** An idle partition delays a final by about this much. */
    private static final long RENEWAL_MILLIS = 2_000;

    private static final long NOT_RESUMED = -1;

    /** The partition ended at that offset at that time. */
    private record End(long offset, long millis) {}

    private final PartitionSender sender;
    private final LongConsumer seek;
    private RecordBuffer buffer = new RecordBuffer(NOT_RESUMED);
    private Progress progress;
    private Progress committed;
    private List<RejectedRecord> rejected = List.of();
    private @Nullable Future<Outcome> request;
    private End awaitedEnd = new End(0, 0);
    private long caughtUpMillis;
    private long toldMillis;

    /** @param seek makes the consumer fetch from that offset */
    PartitionFeed(PartitionSender sender, Progress committed, LongConsumer seek) {
        this.sender = sender;
        this.seek = seek;
        this.committed = committed;
        this.progress = committed;
        request = begin(() -> sender.resume(committed));
    }

    Progress progress() {
        return progress;
    }

    /** They must be committed together with the {@link #progress}. */
    List<RejectedRecord> rejected() {
        return rejected;
    }

    boolean wantsRecords(long batchBytes) {
        return buffer.start() != NOT_RESUMED && (buffer.bytes() < batchBytes || buffer.end() < progress.batchEnd());
    }

    void onFetched(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
        buffer.add(records, nextOffset);
    }

    /** It waits for one end at a time, or a busy partition would never reach any. */
    void onEnd(long offset, long millis) {
        if (caughtUpAt(progress.batchEnd()) == awaitedEnd.millis) {
            awaitedEnd = new End(offset, millis);
        }
    }

    /** Takes the outcome of its request, if that has just ended. */
    Optional<Outcome> settle() {
        if (request == null || !request.isDone()) {
            return Optional.empty();
        }
        if (request.state() == Future.State.FAILED) {
            throw request.exceptionNow() instanceof RuntimeException e
                    ? e
                    : new IllegalStateException(request.exceptionNow());
        }
        Outcome outcome = request.resultNow();
        request = null;
        progress = outcome.progress();
        rejected = outcome.rejected();
        if (buffer.start() != progress.done()) {
            buffer = new RecordBuffer(progress.done());
            seek.accept(progress.done());
        }
        return Optional.of(outcome);
    }

    /** @param isDue whether a batch that is not full is to go too */
    void cutBatch(long batchBytes, boolean isDue) {
        if (request == null && !progress.hasBatch() && (isDue || buffer.bytes() >= batchBytes)) {
            progress = progress.withBatchTo(buffer.endOfBatch(batchBytes));
        }
    }

    boolean needsCommit() {
        return !progress.equals(committed);
    }

    void onCommitted() {
        committed = progress;
        rejected = List.of();
    }

    /** Sends the committed batch once all of it is fetched, or else renews the lease if that is due. */
    void send() {
        if (request != null || needsCommit() || buffer.end() < progress.batchEnd()) {
            return;
        }
        Progress sent = progress;
        long millis = caughtUpAt(sent.batchEnd());
        if (sent.hasBatch()) {
            var records = buffer.takeBefore(sent.batchEnd());
            request = begin(() -> sender.send(sent, records, millis));
        } else if (millis - toldMillis >= RENEWAL_MILLIS) {
            request = begin(() -> sender.renewLease(sent, millis));
        }
        toldMillis = request == null ? toldMillis : millis;
    }

    /** Whether nothing is under way, and the group knows it. */
    boolean isAtRest() {
        return request == null && !progress.hasBatch() && !needsCommit();
    }

    void endLease() throws InterruptedException {
        sender.endLease();
    }

    /** Its batch may still be saved. Whoever has the partition next sends that batch again. */
    void abandon() {
        if (request != null) {
            request.cancel(true);
        }
    }

    /** The latest time at which the partition is known to have had no record from that offset on. */
    private long caughtUpAt(long offset) {
        caughtUpMillis = offset >= awaitedEnd.offset ? awaitedEnd.millis : caughtUpMillis;
        return caughtUpMillis;
    }

    private static Future<Outcome> begin(Callable<Outcome> call) {
        var task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        return task;
    }
}
