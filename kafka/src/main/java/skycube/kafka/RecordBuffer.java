package skycube.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The records of a range of offsets that have been fetched and not yet sent. Compaction and transactions leave gaps in a range. */
final class RecordBuffer {
    /** What a record takes beside its key and value. */
    private static final int RECORD_BYTES = 100;

    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
    private long start;
    private long end;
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

    void add(List<ConsumerRecord<byte[], byte[]>> fetched, long nextOffset) {
        for (var record : fetched) {
            records.add(record);
            bytes += sizeOf(record);
        }
        end = nextOffset;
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

    List<ConsumerRecord<byte[], byte[]>> takeBefore(long offset) {
        var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
        while (!records.isEmpty() && records.getFirst().offset() < offset) {
            taken.add(records.removeFirst());
            bytes -= sizeOf(taken.getLast());
        }
        start = offset;
        return taken;
    }

    private static long sizeOf(ConsumerRecord<byte[], byte[]> record) {
        return (long) RECORD_BYTES + record.serializedKeySize() + record.serializedValueSize();
    }
}
