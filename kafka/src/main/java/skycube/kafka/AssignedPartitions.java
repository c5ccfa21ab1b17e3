package skycube.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;
import skycube.shipper.refusal.ShipperStopException;

/** Keeps a {@link PartitionFeed} for each partition that the group has given this member, and fetches their records. */
final class AssignedPartitions implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedPartitions.class);

    /** The partitions share it. Each holds about four times its share, while one batch is sent and the next is fetched. */
    private static final long ALL_BATCHES_BYTES = 32 << 20;

    private static final long MIN_BATCH_BYTES = 64 << 10;
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration END_OFFSETS_TIMEOUT = Duration.ofSeconds(1);

    private final Consumer<byte[], byte[]> consumer;
    private final Function<TopicPartition, PartitionSender> senders;
    private final Map<TopicPartition, PartitionFeed> feeds = new HashMap<>();
    private final Map<TopicPartition, Long> firstEnds = new HashMap<>();
    private boolean isMember;

    AssignedPartitions(Consumer<byte[], byte[]> consumer, Function<TopicPartition, PartitionSender> senders) {
        this.consumer = consumer;
        this.senders = senders;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        isMember = true;
        consumer.pause(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0)); // Even a paused partition needs a position.
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        isMember = false;
        drop(partitions);
    }

    Map<TopicPartition, PartitionFeed> feeds() {
        return feeds;
    }

    long batchBytes() {
        return Math.clamp(ALL_BATCHES_BYTES / Math.max(1, feeds.size()), MIN_BATCH_BYTES, LineBoundaries.BATCH_BYTES);
    }

    /** Those that are still assigned begin again at what the group has committed. */
    void drop(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : List.copyOf(partitions)) {
            if (feeds.remove(partition) instanceof PartitionFeed feed) {
                feed.abandon();
            }
        }
    }

    void fetch() {
        adoptNewPartitions();
        long batchBytes = batchBytes();
        consumer.pause(consumer.assignment());
        consumer.resume(feeds.entrySet().stream()
                .filter(feed -> feed.getValue().wantsRecords(batchBytes))
                .map(Map.Entry::getKey)
                .toList());
        try {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
            records.nextOffsets()
                    .forEach((partition, next) ->
                            feedOf(partition).onFetched(records.records(partition), next.offset()));
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions().forEach(this::passDeletedRecords);
        }
    }

    /** Tells the feeds where their partitions end now, from which they learn when they have caught up. */
    void noteEnds() {
        long millis = System.currentTimeMillis();
        try {
            consumer.endOffsets(feeds.keySet(), END_OFFSETS_TIMEOUT).forEach((partition, end) -> {
                feedOf(partition).onEnd(end, millis);
                firstEnds.putIfAbsent(partition, end);
            });
        } catch (TimeoutException e) {
            LOG.debug("A partition has no leader, so the leases of idle partitions stand still", e);
        }
    }

    /** Whether all that each partition had when this member first looked is done with. */
    boolean hasReachedFirstEnds() {
        return isMember
                && consumer.assignment().stream()
                        .allMatch(partition -> feeds.get(partition) instanceof PartitionFeed feed
                                && feed.progress().done() >= firstEnds.getOrDefault(partition, Long.MAX_VALUE));
    }

    private PartitionFeed feedOf(TopicPartition partition) {
        return requireNonNull(feeds.get(partition));
    }

    private void adoptNewPartitions() {
        var added = new HashSet<>(consumer.assignment());
        added.removeAll(feeds.keySet());
        if (added.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(added);
        for (TopicPartition partition : added) {
            PartitionSender sender = senders.apply(partition);
            Progress progress = committed.get(partition) instanceof OffsetAndMetadata stored
                    ? Progress.of(stored, sender.site())
                    : Progress.at(0, Progress.UNREAD);
            feeds.put(partition, new PartitionFeed(sender, progress, offset -> consumer.seek(partition, offset)));
        }
        LOG.info("Reading {}", feeds.keySet());
    }

    private void passDeletedRecords(TopicPartition partition, long wanted) {
        long beginning = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
        if (wanted >= beginning) {
            throw new ShipperStopException(
                    ("Kafka has lost records of %s before the offset %d, and gives their offsets to others."
                                    + " Go on under a new --group")
                            .formatted(partition, wanted));
        }
        LOG.error("Kafka deleted the offsets {} to {} of {} before they were read", wanted, beginning, partition);
        consumer.seek(partition, beginning);
        feedOf(partition).onFetched(List.of(), beginning);
    }
}
