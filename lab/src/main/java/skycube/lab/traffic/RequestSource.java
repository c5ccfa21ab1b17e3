package skycube.lab.traffic;

import java.util.List;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Schema;

/** An endless run of requests. One thread at a time may use it. */
public interface RequestSource {
    /** Times should mostly rise from call to call. */
    Request next(long timeMillis);

    /** It begins with the fields of {@link Schema#CDN}. */
    default Schema schema() {
        return Schema.CDN;
    }

    /** Adds what the schema has beyond those fields, for the last request. */
    default void addFurtherFields(BatchBuilder record) {}

    /** That many records, with times spread evenly from {@code fromMillis} to before the end. */
    default Batch batch(int count, long fromMillis, long toMillis) {
        var batch = new BatchBuilder(schema());
        List<Column.Field> fields = schema().fields();
        for (int index = 0; index < count; index++) {
            long time = fromMillis + (toMillis - fromMillis) * index / count;
            Request request = next(time);
            batch.text(fields.get(0), request.domain(), 0, request.domain().length)
                    .text(fields.get(1), request.path(), 0, request.path().length)
                    .integer(fields.get(2), request.status())
                    .integer(fields.get(3), request.bytes())
                    .integer(fields.get(4), request.latencyMicros());
            addFurtherFields(batch);
            batch.end(time);
        }
        return batch.build();
    }

    /** The records that {@link #batch} would have given, as NDJSON. */
    default byte[] lines(int count, long fromMillis, long toMillis) {
        return lines(count, fromMillis, toMillis, 0);
    }

    /** The same, with each line padded to {@code lineBytes} by a field that a site ignores. */
    default byte[] lines(int count, long fromMillis, long toMillis, int lineBytes) {
        var lines = new LineWriter(count, lineBytes);
        for (int index = 0; index < count; index++) {
            long time = fromMillis + (toMillis - fromMillis) * index / count;
            lines.add(time, next(time));
        }
        return lines.toArray();
    }
}
