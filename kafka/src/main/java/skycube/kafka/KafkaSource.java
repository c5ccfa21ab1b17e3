package skycube.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Digest;
import skycube.shipper.refusal.ShipperStopException;

/** One member of a consumer group. Its thread fetches records, and has each partition's feed cut, commit and send them. */
public final class KafkaSource implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int BATCHES_PER_LOOK_AT_ENDS = 4;
    private static final long FAILURE_PAUSE_MILLIS = 200;
    private static final int MAX_NAMED_TOPIC_CHARS = 80;

    /** A dead member's partitions move after 10 s, before the site would name them as silent. */
    private static final Map<String, Object> DEFAULTS = Map.of(
            "session.timeout.ms",
            10_000,
            "heartbeat.interval.ms",
            1_000,
            "metadata.max.age.ms",
            5_000,
            "fetch.max.wait.ms",
            100,
            "max.poll.records",
            10_000,
            "partition.assignment.strategy",
            CooperativeStickyAssignor.class.getName());

    private final SourceOptions options;
    private final Consumer<byte[], byte[]> consumer;
    private final ProgressCommitter committer;
    private final AssignedPartitions partitions;
    private long nextBatchNanos = System.nanoTime();
    private long batchTimes;
    private long sentRecords;
    private long rejectedRecords;
    private @Nullable ShipperStopException obstacle;
    private volatile boolean isStopping;

    /** It waits until the site answers. */
    public KafkaSource(SourceOptions options) throws InterruptedException {
        this.options = options;
        String names = producerNames(options, TopicSetUp.run(options));
        String site = options.senders().get().siteName();
        Map<String, Object> required = Map.of(
                "group.id",
                options.group(),
                "group.protocol",
                "classic",
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "none",
                "allow.auto.create.topics",
                false,
                "isolation.level",
                "read_committed");
        consumer = new KafkaConsumer<>(
                options.settings(DEFAULTS, required), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        committer = new ProgressCommitter(consumer, options);
        partitions = new AssignedPartitions(
                consumer,
                partition -> new PartitionSender(
                        names + partition.partition(),
                        site,
                        options.format(),
                        options.senders().get()));
    }

    /**
     * Returns what went wrong with a run that ended by itself.
     *
     * @param once whether to return when all that the topic has now is done with, and end the leases
     */
    public List<String> run(boolean once) throws InterruptedException {
        committer.connect();
        consumer.subscribe(List.of(options.topic()), partitions);
        boolean isEnding = false;
        while (!isEnding || !partitions.feeds().values().stream().allMatch(PartitionFeed::isAtRest)) {
            takeTurn(isEnding);
            isEnding = isStopping || obstacle != null || (once && partitions.hasReachedFirstEnds());
        }
        if (obstacle != null) {
            throw obstacle;
        }
        return once ? finish() : List.of();
    }

    /** Makes {@link #run} return once the batches under way are saved. Any thread may call it. */
    public void stop() {
        isStopping = true;
    }

    @Override
    public void close() {
        committer.close();
        consumer.close();
    }

    /** Whatever fails at Kafka, the group's offsets tell how to go on. */
    private void takeTurn(boolean isEnding) throws InterruptedException {
        try {
            partitions.fetch();
            advance(isEnding);
        } catch (KafkaException e) {
            if (TopicSetUp.isRefusal(e)) {
                throw e;
            }
            LOG.warn(
                    "Going back to the group's offsets: {}",
                    Objects.requireNonNullElse(e.getCause(), e).toString());
            partitions.drop(partitions.feeds().keySet());
            Thread.sleep(FAILURE_PAUSE_MILLIS);
        }
    }

    private void advance(boolean isEnding) {
        boolean isDue = System.nanoTime() - nextBatchNanos >= 0;
        if (isDue) {
            nextBatchNanos = System.nanoTime() + BATCH_NANOS;
        }
        for (PartitionFeed feed : partitions.feeds().values()) {
            feed.settle().ifPresent(this::onOutcome);
            if (!isEnding && obstacle == null) {
                feed.cutBatch(partitions.batchBytes(), isDue);
            }
        }
        commit(isDue);
        partitions.feeds().values().forEach(PartitionFeed::send);
        if (isDue && batchTimes++ % BATCHES_PER_LOOK_AT_ENDS == 0) {
            partitions.noteEnds();
        }
    }

    private void onOutcome(PartitionSender.Outcome outcome) {
        obstacle = outcome.obstacle() == null ? obstacle : outcome.obstacle();
        sentRecords += outcome.records();
        for (RejectedRecord record : outcome.rejected()) {
            if (Long.bitCount(++rejectedRecords) == 1) {
                LOG.warn(
                        "{} records so far do not count, and go to {}. The latest is {}: {}",
                        rejectedRecords,
                        options.rejectedTopic(),
                        record.origin(),
                        record.reason());
            }
        }
    }

    /** That a batch has ended can wait for the commit that begins the next. */
    private void commit(boolean isDue) {
        Map<TopicPartition, PartitionFeed> changed = new HashMap<>(partitions.feeds());
        changed.values().removeIf(feed -> !feed.needsCommit());
        if (changed.values().stream().anyMatch(feed -> isDue || feed.progress().hasBatch())) {
            committer.commit(
                    changed.entrySet().stream()
                            .collect(toMap(
                                    Map.Entry::getKey,
                                    feed -> feed.getValue().progress().toOffset())),
                    changed.values().stream()
                            .flatMap(feed -> feed.rejected().stream())
                            .toList());
            changed.values().forEach(PartitionFeed::onCommitted);
        }
    }

    private List<String> finish() throws InterruptedException {
        if (!partitions.hasReachedFirstEnds()) {
            return List.of("it was stopped before it had sent all records");
        }
        for (PartitionFeed feed : partitions.feeds().values()) {
            feed.endLease();
        }
        return 2 * rejectedRecords <= sentRecords
                ? List.of()
                : List.of("%d of %d records did not count, and are in the topic %s. Read that with a mended --format"
                        .formatted(rejectedRecords, sentRecords, options.rejectedTopic()));
    }

    /** What the names of the partitions' producers begin with. */
    private static String producerNames(SourceOptions options, String topicId) {
        String topic = options.topic().substring(0, Math.min(options.topic().length(), MAX_NAMED_TOPIC_CHARS));
        return "kafka-%s-%s-".formatted(topic, HexFormat.of().toHexDigits(Digest.of(topicId + " " + options.group())));
    }
}
