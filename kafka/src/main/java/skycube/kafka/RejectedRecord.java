package skycube.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A record that does not count, because it does not fit the format or the site has rejected it. */
record RejectedRecord(ConsumerRecord<byte[], byte[]> record, String reason) {
    String origin() {
        return record.topic() + "-" + record.partition() + "@" + record.offset();
    }

    ProducerRecord<byte[], byte[]> copyFor(String topic) {
        var copy = new ProducerRecord<>(topic, record.key(), record.value());
        copy.headers().add("skycube-origin", origin().getBytes(UTF_8)).add("skycube-reason", reason.getBytes(UTF_8));
        return copy;
    }
}
