package skycube.kafka;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.shipper.accounting.BodyWriter;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.RetryingSender;

/**
 * Gets the receipt of a partition's newest batch when only its end is known. It sends the batch again from each offset at
 * which it may have begun. The site saves none of these: it repeats the receipt for the right one, and refuses the others.
 */
record LastBatchFinder(
        String producer, String site, LineFormat format, RetryingSender sender, PartitionSender.History history) {
    private static final long FIRST_SCAN_OFFSETS = 4_096;
    private static final int SHORT_TRIES_PER_FULL_ONE = 64;

    /** @param progress where the partition stood while the batch was under way */
    record Found(
            Progress progress,
            List<ConsumerRecord<byte[], byte[]>> records,
            Batch batch,
            BatchVerdict.Receipt receipt) {}

    /** The records of the largest batch that can end at that offset, as far as Kafka still has them. */
    List<ConsumerRecord<byte[], byte[]>> recordsBefore(long end) {
        for (long offsets = FIRST_SCAN_OFFSETS; ; offsets *= 8) {
            var last = new LastRecords();
            history.scan(Math.max(0, end - offsets), end, last);
            if (last.isFull || offsets >= end) {
                return List.copyOf(last.records);
            }
        }
    }

    /** It is empty if the batch was converted differently, or has lost records since. */
    Optional<Found> among(List<ConsumerRecord<byte[], byte[]>> records, long end) throws InterruptedException {
        var headers = new PartitionHeaders(format, before(records.getFirst()));
        List<ParsedLine> lines = records.stream().map(headers::parse).toList();
        for (int first : likeliestFirst(records)) {
            var body = new BodyWriter();
            lines.subList(first, lines.size()).forEach(body::add);
            var batch = new Batch(producer, end, site, body.compress());
            if (receiptOf(batch).orElse(null) instanceof BatchVerdict.Receipt receipt) {
                return Optional.of(
                        new Found(before(records.get(first)), records.subList(first, lines.size()), batch, receipt));
            }
        }
        return Optional.empty();
    }

    /** The indexes of the records. A batch is usually short or full, and seldom begins amid records of one millisecond. */
    private static List<Integer> likeliestFirst(List<ConsumerRecord<byte[], byte[]>> records) {
        return IntStream.range(0, records.size())
                .boxed()
                .sorted(Comparator.comparing((Integer index) -> index > 1
                                && records.get(index).timestamp()
                                        == records.get(index - 1).timestamp())
                        .thenComparing(index -> Math.min(index * SHORT_TRIES_PER_FULL_ONE, records.size() - index)))
                .toList();
    }

    private Progress before(ConsumerRecord<byte[], byte[]> record) {
        return PartitionHeaders.completed(Progress.at(record.offset(), site), format, history);
    }

    /** A site answers a body without a good line before it has compared that with any other. */
    private Optional<BatchVerdict.Receipt> receiptOf(Batch batch) throws InterruptedException {
        try {
            return sender.deliver(batch) instanceof BatchVerdict.Receipt receipt && receipt.hasSavedAny()
                    ? Optional.of(receipt)
                    : Optional.empty();
        } catch (RetryingSender.SequenceConflict _) {
            return Optional.empty();
        }
    }

    /** Keeps as many of the newest records as fit one batch. */
    private static final class LastRecords implements Consumer<ConsumerRecord<byte[], byte[]>> {
        /** What release 0.2.0 counted for a record beside its key and value. Later ones count more. */
        private static final int RECORD_BYTES = 100;

        private final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
        private long bytes;
        private boolean isFull;

        @Override
        public void accept(ConsumerRecord<byte[], byte[]> record) {
            records.add(record);
            bytes += sizeOf(record);
            while (bytes > LineBoundaries.BATCH_BYTES && records.size() > 1) {
                bytes -= sizeOf(records.removeFirst());
                isFull = true;
            }
        }

        private static int sizeOf(ConsumerRecord<byte[], byte[]> record) {
            return RECORD_BYTES + record.serializedKeySize() + record.serializedValueSize();
        }
    }
}
