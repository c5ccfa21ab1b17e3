package skycube.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the group's offsets. Rejected records go to their own topic in the same transaction, so each is there once. */
final class ProgressCommitter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressCommitter.class);

    /** A member that dies in a transaction keeps its successor waiting for this long. */
    private static final int TRANSACTION_MILLIS = 10_000;

    private final Consumer<byte[], byte[]> consumer;
    private final SourceOptions options;
    private final RejectedTopic rejectedTopic;
    private final String transactionalId;
    private @Nullable Producer<byte[], byte[]> producer;

    ProgressCommitter(Consumer<byte[], byte[]> consumer, SourceOptions options, RejectedTopic rejectedTopic) {
        this.rejectedTopic = rejectedTopic;
        this.consumer = consumer;
        this.options = options;
        transactionalId = options.group() + "-" + UUID.randomUUID();
    }

    /** Shows at the start, and not at the first bad record, whether the brokers allow transactions. */
    void connect() {
        producer();
    }

    Optional<OffsetAndMetadata> stored(TopicPartition partition) {
        return Optional.ofNullable(consumer.committed(Set.of(partition)).get(partition));
    }

    /** @throws KafkaException if the commit may or may not have been made */
    void commit(Map<TopicPartition, OffsetAndMetadata> offsets, List<RejectedRecord> rejected) {
        if (rejected.isEmpty()) {
            consumer.commitSync(offsets);
            return;
        }
        rejectedTopic.createIfMissing();
        int tooLargeBytes = Integer.MAX_VALUE;
        while (true) {
            try {
                transact(offsets, rejected, tooLargeBytes);
                return;
            } catch (KafkaException e) {
                tooLargeBytes = largestBelow(tooLargeBytes, rejected);
                if (!Brokers.isCausedBy(e, RecordTooLargeException.class)
                        || tooLargeBytes <= RejectedRecord.BEGINNING_BYTES) {
                    throw e;
                }
            }
        }
    }

    private static int largestBelow(int bytes, List<RejectedRecord> rejected) {
        return rejected.stream()
                .mapToInt(RejectedRecord::bytes)
                .filter(size -> size < bytes)
                .max()
                .orElse(0);
    }

    /** @param tooLargeBytes records of this size or more are kept only as references */
    private void transact(
            Map<TopicPartition, OffsetAndMetadata> offsets, List<RejectedRecord> rejected, int tooLargeBytes) {
        String topic = options.rejectedTopic();
        try {
            Producer<byte[], byte[]> transaction = producer();
            transaction.beginTransaction();
            for (RejectedRecord record : rejected) {
                // Its failure fails the commit.
                var _ = transaction.send(
                        record.bytes() < tooLargeBytes ? record.copyFor(topic) : record.referenceFor(topic));
            }
            transaction.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
            transaction.commitTransaction();
        } catch (KafkaException e) {
            close(); // The next producer with this id settles what this one has left open.
            throw e;
        }
        rejected.stream()
                .filter(record -> record.bytes() >= tooLargeBytes)
                .forEach(record -> LOG.error(
                        "{} does not count, and is too large for {}, which keeps only its place and beginning. Raise that topic's max.message.bytes",
                        record.origin(),
                        topic));
    }

    @Override
    public void close() {
        if (producer != null) {
            producer.close(Duration.ZERO);
            producer = null;
        }
    }

    private Producer<byte[], byte[]> producer() {
        if (producer == null) {
            Map<String, Object> settings = options.settings(
                    Map.of("max.request.size", RejectedTopic.MAX_RECORD_BYTES, "compression.type", "zstd"),
                    Map.of("transactional.id", transactionalId, "transaction.timeout.ms", TRANSACTION_MILLIS));
            producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
            producer.initTransactions();
        }
        return producer;
    }
}
