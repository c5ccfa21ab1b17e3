package skycube.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.formats.LineFormat;
import skycube.shipper.delivery.RetryingSender;

/**
 * @param clientSettings for Kafka's clients: the brokers, and how to authenticate
 * @param start where a group that has no offsets begins
 * @param couriers makes a new courier to the site at each call
 */
public record SourceOptions(
        String topic,
        String group,
        String rejectedTopic,
        Map<String, String> clientSettings,
        Optional<Start> start,
        LineFormat format,
        Supplier<RetryingSender> couriers) {
    public enum Start {
        BEGINNING,
        END
    }

    /** The operator's settings replace the defaults, but not those on which exactly-once rests. */
    Map<String, Object> settings(Map<String, Object> defaults, Map<String, Object> required) {
        var all = new HashMap<>(defaults);
        all.putAll(clientSettings);
        all.putAll(required);
        return all;
    }
}
