package skycube.flink;

import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.Set;
import org.apache.avro.SchemaBuilder;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.types.Row;
import org.apache.flink.util.Collector;

/**
 * Stands in for the Kafka sink: it builds the very batches that a producer would, and counts instead of sending them.
 */
final class Shipper extends RichFlatMapFunction<Row, Boolean> {
    static final String BYTES = "bytes";
    static final String RECORDS = "records";
    static final String WINDOWS = "windows";

    private final Set<Long> windows = new HashSet<>();
    private transient Topic domains;
    private transient Topic latencies;

    @Override
    public void open(OpenContext context) {
        var bytes = getRuntimeContext().getLongCounter(BYTES);
        domains = new Topic(bytes, SchemaBuilder.record("Domain").fields()
                .requiredLong("window_start").requiredString("domain")
                .requiredLong("requests").requiredLong("errors").requiredLong("total").endRecord());
        latencies = new Topic(bytes, SchemaBuilder.record("Latency").fields()
                .requiredLong("window_start").requiredLong("latency_us").requiredLong("requests").endRecord());
    }

    @Override
    public void flatMap(Row row, Collector<Boolean> nothing) throws IOException {
        long start = row.<LocalDateTime>getFieldAs("window_start").toInstant(ZoneOffset.UTC).toEpochMilli();
        long requests = row.getFieldAs("requests");
        if (windows.add(start)) {
            getRuntimeContext().getLongCounter(WINDOWS).add(1);
        }
        if (row.getField("domain") == null) {
            latencies.send(start, row.getField("latency_us"), requests);
        } else {
            domains.send(start, row.getField("domain"), requests, row.getField("errors"), row.getField("total"));
            getRuntimeContext().getLongCounter(RECORDS).add(requests);
        }
    }

    @Override
    public void close() {
        domains.flush();
        latencies.flush();
    }
}
