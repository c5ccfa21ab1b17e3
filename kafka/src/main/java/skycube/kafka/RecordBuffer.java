package skycube.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;

/** The records of a range of offsets that have been fetched and not yet sent. Compaction and transactions leave gaps in a range. */
final class RecordBuffer {
    /** What a record takes beside its key, value and headers, and a header beside its own. */
    private static final int RECORD_BYTES = 200;

    /** @param epoch the leader epoch of what lies just before the batch's end, if that is known */
    record Taken(List<ConsumerRecord<byte[], byte[]>> records, long bytes, int epoch) {}

    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
    private long start;
    private long end;
    private int epochAtEnd = Progress.NO_EPOCH;
    private long bytes;

    RecordBuffer(long start) {
        this.start = start;
        this.end = start;
    }

    long start() {
        return start;
    }

    long end() {
        return end;
    }

    long bytes() {
        return bytes;
    }

    void add(List<ConsumerRecord<byte[], byte[]>> fetched, OffsetAndMetadata next) {
        for (var record : fetched) {
            records.add(record);
            bytes += sizeOf(record);
        }
        end = next.offset();
        epochAtEnd = next.leaderEpoch().orElse(Progress.NO_EPOCH);
    }

    /** Where a batch of at most that size ends. A larger record goes alone. */
    long endOfBatch(long maxBytes) {
        long size = 0;
        for (var record : records) {
            if (size > 0 && size + sizeOf(record) > maxBytes) {
                return record.offset();
            }
            size += sizeOf(record);
        }
        return end;
    }

    Stream<ConsumerRecord<byte[], byte[]>> before(long offset) {
        return records.stream().takeWhile(record -> record.offset() < offset);
    }

    Taken takeBefore(long offset) {
        long bytesBefore = bytes;
        var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
        while (!records.isEmpty() && records.getFirst().offset() < offset) {
            taken.add(records.removeFirst());
            bytes -= sizeOf(taken.getLast());
        }
        start = offset;
        return new Taken(taken, bytesBefore - bytes, epochBefore(offset, taken));
    }

    /** In a gap it is that of what follows, since too early an epoch would look like a loss. */
    private int epochBefore(long offset, List<ConsumerRecord<byte[], byte[]>> taken) {
        var witness =
                !taken.isEmpty() && taken.getLast().offset() == offset - 1 ? taken.getLast() : records.peekFirst();
        return witness == null ? epochAtEnd : witness.leaderEpoch().orElse(Progress.NO_EPOCH);
    }

    private static long sizeOf(ConsumerRecord<byte[], byte[]> record) {
        long size = (long) RECORD_BYTES + record.serializedKeySize() + record.serializedValueSize();
        for (Header header : record.headers()) {
            size += RECORD_BYTES
                    + (header.value() == null ? 0 : header.value().length)
                    + header.key().length();
        }
        return size;
    }
}
