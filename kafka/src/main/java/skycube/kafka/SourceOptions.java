package skycube.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.formats.LineFormat;
import skycube.shipper.delivery.RetryingSender;

/**
 * The settings of a {@link KafkaSource}.
 *
 * @param clientSettings for Kafka's clients: the brokers, and how to authenticate
 * @param formatOfLastRelease what the same arguments meant then
 */
public record SourceOptions(
        String topic,
        String group,
        String rejectedTopic,
        Map<String, String> clientSettings,
        Optional<Start> start,
        LineFormat format,
        LineFormat formatOfLastRelease,
        Supplier<RetryingSender> senders) {
    public enum Start {
        BEGINNING,
        END
    }

    /** What every consumer needs. */
    static Map<String, Object> readingFrom(String offsetReset) {
        return Map.of(
                "group.protocol",
                "classic",
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                offsetReset,
                "allow.auto.create.topics",
                false,
                "isolation.level",
                "read_committed");
    }

    /** The operator's settings replace the defaults, but not those on which exactly-once rests. */
    Map<String, Object> settings(Map<String, Object> defaults, Map<String, Object> required) {
        var all = new HashMap<>(defaults);
        all.putAll(clientSettings);
        all.putAll(required);
        return all;
    }
}
