package skycube.kafka;

import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import skycube.kafka.PartitionSender.Outcome;
import skycube.shipper.refusal.ShipperStopException;

/**
 * One partition on its way to the site. A batch is cut, then committed, and only then sent. One request is under way at a
 * time, on a thread of its own, while the source's thread fetches the next records. Only that thread calls these methods.
 */
final class PartitionFeed {
    /** An idle partition delays a final by about this much. */
    private static final long RENEWAL_MILLIS = 2_000;

    private static final long NOT_RESUMED = -1;

    /** A site forgets a note that is days old. */
    private static final long NOTE_NANOS = TimeUnit.HOURS.toNanos(1);

    private final PartitionSender sender;
    private final Consumer<OffsetAndMetadata> seek;
    private final PartitionEnds ends = new PartitionEnds();

    /** The offsets just after records that Kafka has deleted unread. A batch ends at each, since a header may be among those. */
    private final NavigableSet<Long> gapEnds = new TreeSet<>();

    private RecordBuffer buffer = new RecordBuffer(NOT_RESUMED);
    private Progress progress;
    private Progress committed;
    private List<RejectedRecord> rejected = List.of();
    private @Nullable Future<Outcome> request;
    private @Nullable ShipperStopException obstacle;
    private boolean isObstacleConfirmed;

    /** The size of the last batch, until its records are no longer needed. */
    private long sentBytes;

    private long toldMillis;
    private long notedDone = NOT_RESUMED;
    private long notedNanos;
    private long movedNanos = System.nanoTime();

    /** @param seek makes the consumer fetch from that position */
    PartitionFeed(PartitionSender sender, Progress committed, Consumer<OffsetAndMetadata> seek) {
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

    /**
     * Why the source must stop. A member that was paused may only have been overtaken by its successor. So this counts
     * once Kafka has taken another commit, which it does only from the partition's present owner.
     */
    Optional<ShipperStopException> obstacle() {
        return Optional.ofNullable(obstacle).filter(_ -> isObstacleConfirmed);
    }

    boolean takesRecords() {
        return buffer.start() != NOT_RESUMED && obstacle == null;
    }

    /** Whether it has to send a batch again of which it has not fetched all. */
    boolean awaitsRestOfBatch() {
        return takesRecords() && buffer.end() < progress.batchEnd();
    }

    boolean hasSentThrough(long millis) {
        return toldMillis >= millis;
    }

    long heldBytes() {
        return buffer.bytes() + sentBytes;
    }

    /** For how long it has had nothing to tell the site, not even a later time. */
    Duration standstill() {
        return Duration.ofNanos(request == null ? System.nanoTime() - movedNanos : 0);
    }

    void onFetched(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next) {
        buffer.add(records, next);
    }

    void onDeletedBefore(long offset) {
        gapEnds.add(offset);
        buffer.add(List.of(), new OffsetAndMetadata(offset));
    }

    /** The partition ended at that offset at that time. */
    void onEnd(long offset, long millis) {
        ends.add(offset, millis);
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
        gapEnds.headSet(progress.done(), true).clear();
        rejected = outcome.rejected();
        obstacle = outcome.obstacle();
        sentBytes = rejected.isEmpty() ? 0 : sentBytes;
        movedNanos = System.nanoTime();
        if (buffer.start() != progress.done()) {
            buffer = new RecordBuffer(progress.done());
            seek.accept(progress.position());
        }
        return Optional.of(outcome);
    }

    /** @param isDue whether a batch that is not full is to go too */
    void cutBatch(long batchBytes, boolean isDue) {
        if (request == null && obstacle == null && !progress.hasBatch() && (isDue || buffer.bytes() >= batchBytes)) {
            long end = Math.min(buffer.endOfBatch(batchBytes), gapEnds.isEmpty() ? Long.MAX_VALUE : gapEnds.first());
            end = Math.min(end, sender.endOfHeaderChange(progress, buffer.before(end)));
            progress = progress.withBatchTo(end, (int) buffer.before(end).count(), sender.formatHash());
        }
    }

    /** Headers alone do not count, since they can be searched for again. */
    boolean hasMovedSinceCommit() {
        return !progress.withHeaders(committed.headers()).equals(committed);
    }

    boolean needsCommit() {
        return hasMovedSinceCommit() || (obstacle != null && !isObstacleConfirmed);
    }

    void onCommitted() {
        committed = progress;
        rejected = List.of();
        sentBytes = 0;
        isObstacleConfirmed = obstacle != null;
    }

    /** Sends the committed batch once all of it is fetched. Without one it tells the site its progress, or renews the lease. */
    void send() {
        if (request != null || obstacle != null || needsCommit() || awaitsRestOfBatch()) {
            return;
        }
        Progress sent = progress;
        ends.checkClock(System.currentTimeMillis());
        long millis = ends.caughtUpAt(sent.batchEnd());
        if (sent.hasBatch()) {
            RecordBuffer.Taken taken = buffer.takeBefore(sent.batchEnd());
            boolean isWhole = gapEnds.isEmpty();
            boolean hasGap = !isWhole && gapEnds.first() <= sent.batchEnd();
            sentBytes = taken.bytes();
            toldMillis = millis;
            request = begin(() -> sender.send(sent, taken, millis, isWhole, hasGap));
        } else if (!isNoted() || System.nanoTime() - notedNanos > NOTE_NANOS) {
            notedDone = sent.done();
            notedNanos = System.nanoTime();
            request = begin(() -> sender.note(sent));
        } else if (Math.abs(millis - toldMillis) >= RENEWAL_MILLIS) {
            toldMillis = millis;
            request = begin(() -> sender.renewLease(sent, millis));
        }
    }

    /** Whether nothing is under way that could be finished, and both the group and the site know it. */
    boolean isAtRest() {
        return request == null && !needsCommit() && (obstacle != null || isNoted());
    }

    /** Its batch may still be saved. Whoever has the partition next sends that batch again. */
    void abandon() {
        if (request != null) {
            request.cancel(true);
        }
    }

    private boolean isNoted() {
        return !progress.hasBatch() && notedDone == progress.done();
    }

    private static Future<Outcome> begin(Callable<Outcome> call) {
        var task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        return task;
    }
}
