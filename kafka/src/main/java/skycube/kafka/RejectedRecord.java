package skycube.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import skycube.cube.Digest;
import skycube.formats.LineFormat;

/**
 * A record that does not count, because it does not fit the format or the site has rejected it.
 *
 * @param producer its partition's name at the site, which also tells the group and the topic's id
 * @param fields the {@linkplain LineFormat#headers lines that name its columns}
 */
record RejectedRecord(ConsumerRecord<byte[], byte[]> record, String producer, String reason, List<String> fields) {
    static final int BEGINNING_BYTES = 1_000;

    private static final String ORIGIN = "skycube-origin";
    private static final String PRODUCER = "skycube-producer";
    private static final String FIELDS = "skycube-fields";
    private static final Pattern OFFSET = Pattern.compile("@(\\d{1,18})$");

    record Source(String producer, long offset) {}

    /** Identifies a record of the rejected topic by who kept it, where it came from and its value. */
    static long digestOfCopy(ConsumerRecord<byte[], byte[]> copy) {
        return digestOf(headerOf(copy, PRODUCER), headerOf(copy, ORIGIN), copy);
    }

    /** What {@link #digestOfCopy} may give for a copy of this record. Release 0.2.0 named no producer. */
    Stream<Long> digestsOfCopies() {
        return Stream.of(producer, "").map(keeper -> digestOf(keeper, origin(), record));
    }

    private static long digestOf(String producer, String origin, ConsumerRecord<byte[], byte[]> record) {
        return Digest.of(producer + " " + origin + " " + Digest.of(RecordLines.joined(record)));
    }

    /** Where a record of the rejected topic came from. */
    static Optional<Source> sourceOf(ConsumerRecord<byte[], byte[]> copy) {
        Matcher offset = OFFSET.matcher(headerOf(copy, ORIGIN));
        return offset.find()
                ? Optional.of(new Source(headerOf(copy, PRODUCER), Long.parseLong(offset.group(1))))
                : Optional.empty();
    }

    /** A record of the rejected topic brings the names of its columns along. Any other has those of its partition. */
    static LineFormat readerOf(ConsumerRecord<byte[], byte[]> record, LineFormat ofPartition) {
        String fields = headerOf(record, FIELDS);
        return fields.isEmpty() ? ofPartition : ofPartition.after(fields.lines().toList());
    }

    String origin() {
        return record.topic() + "-" + record.partition() + "@" + record.offset();
    }

    int bytes() {
        return record.serializedKeySize() + record.serializedValueSize();
    }

    ProducerRecord<byte[], byte[]> copyFor(String topic) {
        return withHeaders(new ProducerRecord<>(topic, record.key(), record.value()));
    }

    /** For a record that is too large for the topic. Its value is empty, since a cut one could pass for a whole line. */
    ProducerRecord<byte[], byte[]> referenceFor(String topic) {
        var reference = withHeaders(new ProducerRecord<>(topic, new byte[0]));
        byte[] line = RecordLines.joined(record);
        reference.headers().add("skycube-beginning", Arrays.copyOf(line, Math.min(line.length, BEGINNING_BYTES)));
        return reference;
    }

    private ProducerRecord<byte[], byte[]> withHeaders(ProducerRecord<byte[], byte[]> copy) {
        copy.headers()
                .add(ORIGIN, origin().getBytes(UTF_8))
                .add("skycube-reason", reason.getBytes(UTF_8))
                .add(PRODUCER, producer.getBytes(UTF_8));
        if (!fields.isEmpty()) {
            copy.headers().add(FIELDS, String.join("\n", fields).getBytes(UTF_8));
        }
        return copy;
    }

    private static String headerOf(ConsumerRecord<byte[], byte[]> copy, String name) {
        return copy.headers().lastHeader(name) instanceof Header header && header.value() != null
                ? new String(header.value(), UTF_8)
                : "";
    }
}
