package skycube.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.kafka.BatchPipeline.Cut;
import skycube.shipper.refusal.ShipperStopException;

/** One member of a consumer group. Its thread fetches records, and has each partition's feed cut, commit and send them. */
public final class KafkaSource implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a rebalance waits for the site to answer a batch. That allows for one node that does not answer. */
    private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Duration LONG_STANDSTILL = Duration.ofSeconds(30);
    private static final long FAILURE_PAUSE_MILLIS = 200;

    private final SourceOptions options;
    private final Brokers brokers;
    private final PartitionScanner scanner;
    private final RejectedTopic rejectedTopic;
    private final SourceTopic topic;
    private final String site;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final ProgressCommitter committer;
    private final BatchPipeline pipeline;
    private final AssignedPartitions partitions;
    private final ReplicaPoller replicas;
    private TopicEndWatcher ends;
    private long nextBatchNanos = System.nanoTime();
    private long nextLookNanos = System.nanoTime();
    private long nextWarningNanos = System.nanoTime() + LONG_STANDSTILL.toNanos();
    private long failuresInARow;
    private boolean hasReadAll;
    private @Nullable ShipperStopException obstacle;
    private long obstacleMillis;
    private volatile boolean isStopping;

    /** It waits until the site answers. */
    public KafkaSource(SourceOptions options) throws InterruptedException {
        this.options = options;
        brokers = new Brokers(options);
        scanner = new PartitionScanner(options);
        rejectedTopic = new RejectedTopic(options.rejectedTopic(), brokers, scanner);
        try {
            Brokers.Topic found = new TopicSetUp(brokers, options).run(rejectedTopic);
            topic = new SourceTopic(brokers, options, found);
            site = options.senders().get().siteName();
            consumer = consumerOf(options, found);
        } catch (InterruptedException | RuntimeException e) {
            brokers.close();
            throw e;
        }
        committer = new ProgressCommitter(consumer, options, rejectedTopic);
        pipeline = new BatchPipeline(committer, topic, options.rejectedTopic());
        partitions = new AssignedPartitions(consumer, new FeedOwner());
        replicas = new ReplicaPoller(options);
        ends = new TopicEndWatcher(brokers, replicas, options.group(), site);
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
            takeTurn(once, isEnding);
            isEnding = isStoppedByObstacle() || isStopping || (hasReadAll && partitions.isSettled());
        }
        if (obstacle != null) {
            if (obstacle.by() == ShipperStopException.By.SITE && hasSentAllThatSiteTakes()) {
                topic.endLeases(partitions.feeds().keySet());
            }
            throw obstacle;
        }
        if (!hasReadAll) {
            return once ? List.of("it was stopped before it had sent all records") : List.of();
        }
        topic.endLeases(partitions.feeds().keySet());
        return pipeline.problems();
    }

    /** Makes {@link #run} return once the batches under way are saved. Any thread may call it. */
    public void stop() {
        isStopping = true;
    }

    @Override
    public void close() {
        partitions.drop(partitions.feeds().keySet());
        committer.close();
        consumer.close();
        replicas.close();
        brokers.close();
    }

    /** A retired site that has turned one partition away may still count the older records of another. */
    private boolean isStoppedByObstacle() {
        if (obstacle == null) {
            obstacle = partitions.feeds().values().stream()
                    .flatMap(feed -> feed.obstacle().stream())
                    .findFirst()
                    .orElse(null);
            obstacleMillis = System.currentTimeMillis();
        }
        return obstacle != null && (obstacle.by() != ShipperStopException.By.SITE || hasSentAllThatSiteTakes());
    }

    private boolean hasSentAllThatSiteTakes() {
        return partitions.feeds().values().stream()
                .allMatch(feed -> feed.obstacle().isPresent() || feed.hasSentThrough(obstacleMillis));
    }

    /** Whatever fails at Kafka, the group's offsets tell how to go on. */
    private void takeTurn(boolean once, boolean isEnding) throws InterruptedException {
        try {
            if (failuresInARow > 0 && topic.followName()) {
                ends = new TopicEndWatcher(brokers, replicas, options.group(), site);
            }
            fetch();
            boolean isDue = System.nanoTime() - nextBatchNanos >= 0;
            nextBatchNanos = isDue ? System.nanoTime() + BATCH_NANOS : nextBatchNanos;
            ends.tell(partitions.feeds());
            pipeline.advance(partitions.feeds(), isEnding ? Cut.NONE : isDue ? Cut.ALL : Cut.FULL_ONES);
            if (!isEnding && System.nanoTime() - nextLookNanos >= 0) {
                lookAtTopic(once);
            }
            failuresInARow = 0;
        } catch (KafkaException e) {
            if (TopicSetUp.isRefusal(e)
                    || Brokers.isCausedBy(
                            e,
                            InvalidRecordException.class,
                            RecordTooLargeException.class,
                            OffsetMetadataTooLarge.class)) {
                throw e;
            }
            if (Long.bitCount(++failuresInARow) == 1) {
                LOG.warn(
                        "Going back to the group's offsets: {}",
                        Objects.requireNonNullElse(e.getCause(), e).toString());
            }
            partitions.drop(partitions.feeds().keySet());
            Thread.sleep(FAILURE_PAUSE_MILLIS);
        }
    }

    private void fetch() {
        try {
            partitions.fetch();
        } catch (ShipperStopException e) {
            topic.requireUnchanged(); // A topic that was made anew only looks like one that has lost records.
            throw e;
        }
    }

    private void lookAtTopic(boolean once) {
        nextLookNanos = System.nanoTime() + LOOK_NANOS;
        long millis = System.currentTimeMillis();
        Brokers.Topic present = topic.requireUnchanged();
        ends.ask(present, millis);
        hasReadAll = once && ends.hasGroupReachedFirstEnds(present);
        if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + LONG_STANDSTILL.toNanos();
            var standing = partitions
                    .those(feed -> feed.standstill().compareTo(LONG_STANDSTILL) > 0)
                    .toList();
            if (!standing.isEmpty()) {
                LOG.warn(
                        "The leases of {} stand still, and finals wait. Unless this member is working off a backlog, look for a partition"
                                + " without a leader or a member, a broker that is cut off, or a writer's open transaction (kafka-transactions.sh)",
                        standing);
            } else if (once && !hasReadAll) {
                LOG.info("Going on until the group is done with all partitions, also those of other members");
            }
        }
    }

    /** A dead member's partitions move after 10 s, before the site would name them as silent. */
    private static KafkaConsumer<byte[], byte[]> consumerOf(SourceOptions options, Brokers.Topic topic) {
        Map<String, Object> defaults = Map.ofEntries(
                Map.entry("session.timeout.ms", 10_000),
                Map.entry("heartbeat.interval.ms", 1_000),
                Map.entry("metadata.max.age.ms", 5_000),
                Map.entry("fetch.max.wait.ms", 100),
                Map.entry("fetch.max.bytes", (int) (AssignedPartitions.FETCH_BYTES / Math.max(1, topic.brokerCount()))),
                Map.entry("max.poll.records", AssignedPartitions.RECORDS_PER_POLL),
                Map.entry("partition.assignment.strategy", CooperativeStickyAssignor.class.getName()));
        Map<String, Object> settings = options.settings(defaults, SourceOptions.readingFrom("none"));
        settings.put("group.id", options.group());
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private final class FeedOwner implements AssignedPartitions.Owner {
        @Override
        public PartitionFeed feedFor(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
            String producer = topic.names().ofPartition(partition);
            var history = new PartitionSender.History() {
                @Override
                public long rejectedTo() {
                    return rejectedTopic.keptTo(producer);
                }

                @Override
                public boolean isKept(RejectedRecord record) {
                    return rejectedTopic.wasSeenWith(record);
                }

                @Override
                public boolean mayBeCompacted() {
                    return brokers.isCompacted(options.topic()).orElse(true);
                }

                @Override
                public void scan(long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> reader) {
                    scanner.scan(partition, from, to, reader);
                }
            };
            return new PartitionFeed(
                    new PartitionSender(
                            producer,
                            site,
                            options.format(),
                            options.formatOfLastRelease(),
                            options.senders().get(),
                            history),
                    Progress.of(committed, topic.id()),
                    position -> consumer.seek(partition, position));
        }

        @Override
        public void finishBatches(List<PartitionFeed> leaving) {
            long deadlineNanos = System.nanoTime() + HANDOVER_NANOS;
            while (!leaving.stream().allMatch(feed -> feed.isAtRest() || feed.awaitsRestOfBatch())
                    && System.nanoTime() - deadlineNanos < 0) {
                pipeline.advance(partitions.feeds(), Cut.NONE);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
            }
        }
    }
}
