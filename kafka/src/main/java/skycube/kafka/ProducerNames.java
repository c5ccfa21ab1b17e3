package skycube.kafka;

import java.util.HexFormat;
import org.apache.kafka.common.TopicPartition;
import skycube.cube.Digest;

/** The names by which a site knows one group's reading of one topic. */
record ProducerNames(String prefix) {
    private static final int MAX_NAMED_TOPIC_CHARS = 80;

    static ProducerNames of(SourceOptions options, String topicId) {
        String topic = options.topic().substring(0, Math.min(options.topic().length(), MAX_NAMED_TOPIC_CHARS));
        return new ProducerNames("kafka-%s-%s-"
                .formatted(topic, HexFormat.of().toHexDigits(Digest.of(topicId + " " + options.group()))));
    }

    String ofPartition(TopicPartition partition) {
        return prefix + partition.partition();
    }

    /** That of the {@link SiteCounter} which says that the group has been given its start. */
    String ofStart() {
        return prefix + "started";
    }
}
