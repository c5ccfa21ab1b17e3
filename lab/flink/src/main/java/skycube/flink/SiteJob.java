package skycube.flink;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/**
 * What a site would run if the three headline queries were answered with Flink: it totals 5 s windows, and ships the
 * totals to a central job through Kafka. The comparison favours Flink: the two per-domain queries share one stream,
 * batches are large, one copy goes to one hub, nothing is made durable, and neither TLS nor replies are counted.
 */
public final class SiteJob {
    private static final String TABLE = """
            CREATE TABLE requests (
                ts BIGINT, domain STRING, status INT, `bytes` BIGINT, latency_us BIGINT,
                event_time AS TO_TIMESTAMP_LTZ(ts, 3),
                WATERMARK FOR event_time AS event_time - INTERVAL '2' SECOND)
            WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s')""";

    /** One statement, so that records are read and parsed once. An exact percentile needs every distinct value. */
    private static final String PARTIALS = """
            WITH sliced AS (
                SELECT * FROM TABLE(TUMBLE(TABLE requests, DESCRIPTOR(event_time), INTERVAL '5' SECOND)))
            SELECT window_start, domain, CAST(NULL AS BIGINT) AS latency_us, count(*) AS requests,
                count(*) FILTER (WHERE status >= 500) AS errors, sum(`bytes`) AS total
            FROM sliced GROUP BY window_start, window_end, domain
            UNION ALL
            SELECT window_start, CAST(NULL AS STRING), latency_us, count(*), 0, 0
            FROM sliced GROUP BY window_start, window_end, latency_us""";

    private SiteJob() {}

    public static void main(String[] arguments) throws Exception {
        Path file = Path.of(arguments[0]);
        var environment = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
        environment.getConfig().enableObjectReuse();
        var tables = StreamTableEnvironment.create(environment);
        tables.executeSql(TABLE.formatted(file.toUri()));
        tables.toDataStream(tables.sqlQuery(PARTIALS)).flatMap(new Shipper()).sinkTo(new DiscardingSink<>());

        Duration before = cpu();
        JobExecutionResult result = environment.execute();
        double cpuSeconds = cpu().minus(before).toMillis() / 1e3;

        long records = result.<Long>getAccumulatorResult(Shipper.RECORDS);
        try (Stream<String> lines = Files.lines(file)) {
            if (lines.count() != records) {
                throw new IllegalStateException("the partials count " + records + " records, which is not all");
            }
        }
        double minutes = result.<Long>getAccumulatorResult(Shipper.WINDOWS) / 12.0;
        double kilobytes = result.<Long>getAccumulatorResult(Shipper.BYTES) / 1e3;
        System.out.printf("%-44s %,14.0f%n", "Flink kB per site-minute", kilobytes / minutes);
        System.out.printf("%-44s %14.2f%n", "Flink CPU s per million records", cpuSeconds / records * 1e6);
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
