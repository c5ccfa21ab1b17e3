package skycube.kafka;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import skycube.shipper.refusal.ShipperStopException;

/** The topic that keeps the records which do not count. Any thread may call it. */
final class RejectedTopic {
    static final int MAX_RECORD_BYTES = 32 << 20;

    /** They take about 12 MB. A record whose copy is older than so many others may be kept again. */
    private static final int MAX_REMEMBERED_COPIES = 200_000;

    private final String name;
    private final Brokers brokers;
    private final PartitionScanner scanner;
    private final Map<TopicPartition, Long> scannedTo = new HashMap<>();
    private final Map<String, Long> keptToByProducer = new HashMap<>();
    private final SequencedSet<Long> newestCopies = new LinkedHashSet<>();
    private String scannedId = "";

    RejectedTopic(String name, Brokers brokers, PartitionScanner scanner) {
        this.name = name;
        this.brokers = brokers;
        this.scanner = scanner;
    }

    void createIfMissing() {
        if (brokers.describe(name).isEmpty()) {
            brokers.create(new NewTopic(name, Optional.of(1), Optional.empty())
                    .configs(Map.of(
                            "max.message.bytes", Integer.toString(MAX_RECORD_BYTES), "cleanup.policy", "delete")));
        }
    }

    void requireNotCompacted() {
        if (brokers.isCompacted(name).orElse(false)) {
            throw new ShipperStopException(
                    name
                            + " is compacted, and would keep only one record of each key. Set its cleanup.policy to delete, or give another --rejected-topic");
        }
    }

    /** The offset after the last record that it has of that producer's partition, or 0. The first call reads all of it. */
    synchronized long keptTo(String producer) {
        Brokers.Topic topic = brokers.describe(name).orElse(new Brokers.Topic("", List.of(), Map.of(), 0));
        if (!topic.id().equals(scannedId)) {
            scannedId = topic.id();
            scannedTo.clear();
            newestCopies.clear();
        }
        brokers.offsets(topic.partitions(), OffsetSpec.latest()).forEach((partition, end) -> {
            long from = scannedTo.getOrDefault(partition, 0L);
            if (from < end) {
                scanner.scan(partition, from, end, this::note);
                scannedTo.put(partition, end);
            }
        });
        return keptToByProducer.getOrDefault(producer, 0L);
    }

    /** Whether {@link #keptTo} has come across a copy of that record. It asks no broker. */
    synchronized boolean wasSeenWith(RejectedRecord record) {
        return !newestCopies.isEmpty() && record.digestsOfCopies().anyMatch(newestCopies::contains);
    }

    private void note(ConsumerRecord<byte[], byte[]> copy) {
        RejectedRecord.sourceOf(copy)
                .ifPresent(source -> keptToByProducer.merge(source.producer(), source.offset() + 1, Math::max));
        newestCopies.add(RejectedRecord.digestOfCopy(copy));
        if (newestCopies.size() > MAX_REMEMBERED_COPIES) {
            newestCopies.removeFirst();
        }
    }
}
