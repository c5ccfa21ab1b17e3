package skycube.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads ranges of offsets outside the group. Any thread may call it. One range is read at a time, which bounds the memory. */
final class PartitionScanner {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MAX_IDLE_POLLS = 600;

    private final SourceOptions options;

    PartitionScanner(SourceOptions options) {
        this.options = options;
    }

    /** Records that Kafka has deleted are left out. It waits for open transactions in the range. */
    synchronized void scan(
            TopicPartition partition, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        Map<String, Object> settings =
                options.settings(Map.of("fetch.max.wait.ms", 10), SourceOptions.readingFrom("earliest"));
        settings.remove("group.id");
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, from);
            for (int idlePolls = 0; consumer.position(partition) < to; ) {
                long before = consumer.position(partition);
                consumer.poll(POLL).records(partition).stream()
                        .filter(record -> record.offset() < to)
                        .forEach(reader);
                idlePolls = consumer.position(partition) == before ? idlePolls + 1 : 0;
                if (idlePolls > MAX_IDLE_POLLS) {
                    throw new TimeoutException("cannot read " + partition + " beyond the offset " + before);
                }
            }
        }
    }
}
