package skycube.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;

/** Takes the batches of all feeds through their steps: cut, commit, send, and take the outcome. One commit serves them all. */
final class BatchPipeline {
    private static final Logger LOG = LoggerFactory.getLogger(BatchPipeline.class);

    /** Which new batches a turn cuts. */
    enum Cut {
        FULL_ONES,
        ALL,
        NONE
    }

    private final ProgressCommitter committer;
    private final SourceTopic topic;
    private final String rejectedTopic;
    private long sentRecords;
    private long rejectedRecords;

    BatchPipeline(ProgressCommitter committer, SourceTopic topic, String rejectedTopic) {
        this.committer = committer;
        this.topic = topic;
        this.rejectedTopic = rejectedTopic;
    }

    void advance(Map<TopicPartition, PartitionFeed> feeds, Cut cut) {
        for (PartitionFeed feed : feeds.values()) {
            feed.settle().ifPresent(this::count);
            if (cut != Cut.NONE) {
                feed.cutBatch(LineBoundaries.BATCH_BYTES, cut == Cut.ALL);
            }
        }
        Map<TopicPartition, PartitionFeed> changed = new HashMap<>(feeds);
        changed.values().removeIf(feed -> !feed.needsCommit());
        // That a batch has ended can wait for the commit that begins the next.
        if (changed.values().stream()
                .anyMatch(feed -> cut != Cut.FULL_ONES || feed.progress().hasBatch())) {
            commit(changed);
        }
        feeds.values().forEach(PartitionFeed::send);
    }

    /** What is wrong with a run that has read all. */
    List<String> problems() {
        return 2 * rejectedRecords <= sentRecords
                ? List.of()
                : List.of("%d of %d records did not count, and are in the topic %s. Read that with a mended --format"
                        .formatted(rejectedRecords, sentRecords, rejectedTopic));
    }

    private void commit(Map<TopicPartition, PartitionFeed> changed) {
        // Records do not carry their topic's id, so it is checked between fetching and committing them.
        String topicId = topic.requireUnchanged().id();
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        changed.forEach((partition, feed) -> {
            OffsetAndMetadata next = feed.progress().toOffset(topicId);
            // A member that only confirms an obstacle leaves the offset as it found it, so an older release can go on.
            offsets.put(
                    partition,
                    feed.hasMovedSinceCommit()
                            ? next
                            : committer.stored(partition).orElse(next));
        });
        try {
            committer.commit(
                    offsets,
                    changed.values().stream()
                            .flatMap(feed -> feed.rejected().stream())
                            .toList());
            changed.values().forEach(PartitionFeed::onCommitted);
        } catch (KafkaException e) {
            // After these two nothing is committed, and the next poll tells which partitions are still this member's.
            if (!Brokers.isCausedBy(e, RebalanceInProgressException.class, CommitFailedException.class)) {
                throw e;
            }
        }
    }

    private void count(PartitionSender.Outcome outcome) {
        sentRecords += outcome.records();
        for (RejectedRecord record : outcome.rejected()) {
            if (Long.bitCount(++rejectedRecords) == 1) {
                LOG.warn(
                        "{} records so far do not count, and go to {}. The latest is {}: {}",
                        rejectedRecords,
                        rejectedTopic,
                        record.origin(),
                        record.reason());
            }
        }
    }
}
