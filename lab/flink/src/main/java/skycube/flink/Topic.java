package skycube.flink;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/** Avro values without keys, in Kafka's record batches under zstd. A batch holds up to 1 MB of one window. */
final class Topic {
    private static final int BATCH_BYTES = 1 << 20;

    private final LongCounter bytes;
    private final GenericData.Record record;
    private final GenericDatumWriter<GenericData.Record> writer;
    private final ByteArrayOutputStream value = new ByteArrayOutputStream();
    private final BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(value, null);
    private MemoryRecordsBuilder batch = newBatch();
    private long batchWindow;

    Topic(LongCounter bytes, Schema schema) {
        this.bytes = bytes;
        record = new GenericData.Record(schema);
        writer = new GenericDatumWriter<>(schema);
    }

    void send(long windowStart, Object... fields) throws IOException {
        if (windowStart != batchWindow || batch.isFull()) {
            flush();
            batchWindow = windowStart;
        }
        record.put(0, windowStart);
        for (int field = 0; field < fields.length; field++) {
            record.put(field + 1, fields[field]);
        }
        value.reset();
        writer.write(record, encoder);
        batch.append(windowStart, (byte[]) null, value.toByteArray());
    }

    void flush() {
        bytes.add(batch.build().sizeInBytes());
        batch = newBatch();
    }

    private static MemoryRecordsBuilder newBatch() {
        return MemoryRecords.builder(
                ByteBuffer.allocate(BATCH_BYTES), Compression.zstd().build(), TimestampType.CREATE_TIME, 0);
    }
}
