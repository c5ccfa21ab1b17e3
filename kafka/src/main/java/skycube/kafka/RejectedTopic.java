package skycube.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** The topic that keeps the records which do not count. Any thread may call it. */
final class RejectedTopic {
    static final int MAX_RECORD_BYTES = 32 << 20;

    private final String name;
    private final Brokers brokers;
    private final PartitionScanner scanner;
    private final Map<TopicPartition, Long> scannedTo = new HashMap<>();
    private final Map<String, Long> keptToByProducer = new HashMap<>();
    private String scannedId = "";

    RejectedTopic(String name, Brokers brokers, PartitionScanner scanner) {
        this.name = name;
        this.brokers = brokers;
        this.scanner = scanner;
    }

    void createIfMissing() {
        if (brokers.describe(name).isEmpty()) {
            brokers.create(new NewTopic(name, Optional.of(1), Optional.empty())
                    .configs(Map.of("max.message.bytes", Integer.toString(MAX_RECORD_BYTES))));
        }
    }

    /** The offset after the last record that it has of that producer's partition, or 0. The first call reads all of it. */
    synchronized long keptTo(String producer) {
        Brokers.Topic topic = brokers.describe(name).orElse(new Brokers.Topic("", List.of(), Map.of(), 0));
        if (!topic.id().equals(scannedId)) {
            scannedId = topic.id();
            scannedTo.clear();
        }
        brokers.offsets(topic.partitions(), OffsetSpec.latest()).forEach((partition, end) -> {
            long from = scannedTo.getOrDefault(partition, 0L);
            if (from < end) {
                scanner.scan(
                        partition,
                        from,
                        end,
                        copy -> RejectedRecord.sourceOf(copy)
                                .ifPresent(source ->
                                        keptToByProducer.merge(source.producer(), source.offset() + 1, Math::max)));
                scannedTo.put(partition, end);
            }
        });
        return keptToByProducer.getOrDefault(producer, 0L);
    }
}
