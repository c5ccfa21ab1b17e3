package skycube.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.refusal.ShipperStopException;

/** Keeps a {@link PartitionFeed} for each partition that the group has given this member, and fetches their records. */
final class AssignedPartitions implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedPartitions.class);

    /**
     * What the records of all partitions may take, fetched or being sent. A batch takes about four times its size while it
     * is converted, and Kafka's client holds up to twice {@link #FETCH_BYTES} more.
     */
    private static final long BUDGET_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** What all brokers together may send at once, before it is decompressed. */
    static final long FETCH_BYTES = BUDGET_BYTES / 4;

    /** Only their number bounds what one poll decompresses, so it is small, and the budget is checked after each. */
    static final int RECORDS_PER_POLL = 100;

    private static final int POLLS_PER_TURN = 100;
    private static final Duration POLL = Duration.ofMillis(10);

    private final Consumer<byte[], byte[]> consumer;
    private final Owner owner;
    private final Map<TopicPartition, PartitionFeed> feeds = new LinkedHashMap<>();
    private boolean isMember;

    interface Owner {
        PartitionFeed feedFor(TopicPartition partition, @Nullable OffsetAndMetadata committed);

        /** These feeds are about to be dropped, and may still commit. */
        void finishBatches(List<PartitionFeed> leaving);
    }

    AssignedPartitions(Consumer<byte[], byte[]> consumer, Owner owner) {
        this.consumer = consumer;
        this.owner = owner;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        isMember = true;
        consumer.pause(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0)); // Even a paused partition needs a position.
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        owner.finishBatches(
                partitions.stream().filter(feeds::containsKey).map(this::feedOf).toList());
        onPartitionsLost(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        isMember = false;
        drop(partitions);
    }

    Map<TopicPartition, PartitionFeed> feeds() {
        return feeds;
    }

    /** Those that are still assigned begin again at what the group has committed. */
    void drop(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : List.copyOf(partitions)) {
            if (feeds.remove(partition) instanceof PartitionFeed feed) {
                feed.abandon();
            }
        }
    }

    /**
     * All partitions are paused together. Kafka's client keeps what it has fetched for a paused one, so pausing each by
     * itself would let the memory grow with their number.
     */
    void fetch() {
        adoptNewPartitions();
        consumer.pause(consumer.assignment());
        consumer.resume(partitionsToFetch().toList());
        try {
            boolean hasMore = poll(POLL);
            for (int polls = 1; hasMore && polls < POLLS_PER_TURN && hasRoom(); polls++) {
                hasMore = poll(Duration.ZERO);
            }
        } catch (LogTruncationException e) {
            var lost = e.offsetOutOfRangePartitions().entrySet().iterator().next();
            throw new ShipperStopException(StopReasons.recordsLost(
                    lost.getKey(),
                    e.divergentOffsets().get(lost.getKey()) instanceof OffsetAndMetadata first
                            ? "from the offset " + first.offset()
                            : "before the offset " + lost.getValue()));
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions().forEach(this::passDeletedRecords);
        }
    }

    /** Whether it has a feed for each partition that the group has given it. */
    boolean isSettled() {
        return isMember && feeds.keySet().containsAll(consumer.assignment());
    }

    Stream<TopicPartition> those(Predicate<PartitionFeed> condition) {
        return feeds.keySet().stream().filter(partition -> condition.test(feedOf(partition)));
    }

    /** If nothing but parts of batches fills the budget, one of them must be completed. */
    private Stream<TopicPartition> partitionsToFetch() {
        if (hasRoom()) {
            return those(PartitionFeed::takesRecords);
        }
        boolean isStuck = feeds.values().stream()
                .allMatch(feed -> feed.heldBytes() == 0 || feed.isAtRest() || feed.awaitsRestOfBatch());
        return those(PartitionFeed::awaitsRestOfBatch).limit(isStuck ? 1 : 0);
    }

    private boolean hasRoom() {
        return feeds.values().stream().mapToLong(PartitionFeed::heldBytes).sum() < BUDGET_BYTES;
    }

    private boolean poll(Duration timeout) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
        records.nextOffsets()
                .forEach((partition, next) -> feedOf(partition).onFetched(records.records(partition), next));
        return !records.nextOffsets().isEmpty();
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
            feeds.put(partition, owner.feedFor(partition, committed.get(partition)));
        }
        LOG.info("Reading {}", feeds.keySet());
    }

    private void passDeletedRecords(TopicPartition partition, long wanted) {
        long beginning = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
        if (wanted >= beginning) {
            throw new ShipperStopException(StopReasons.recordsLost(partition, "before the offset " + wanted));
        }
        LOG.error("Kafka deleted the offsets {} to {} of {} before they were read", wanted, beginning, partition);
        consumer.seek(partition, beginning);
        feedOf(partition).onDeletedBefore(beginning);
    }
}
