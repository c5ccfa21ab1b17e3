package skycube.lab.intake;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Traffic;

/** Prints how fast one {@code skycube consume} works off a topic. It is no test, and runs only if {@code -Dtest} names it. */
class KafkaBenchmark {
    private static final int RECORDS = Integer.getInteger("records", 10_000_000);
    private static final int RECORDS_PER_SECOND = 200_000;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"json", "envoy-json", "envoy"})
    void workOffABacklog(String format) throws Exception {
        Path topology = folder.resolve(Cluster.TOPOLOGY);
        TopologyBuilder.local(1).write(topology);
        NodeLaunchSettings launcher = NodeLaunchSettings.ofThisBuild().withHeaps(2_048, 512);
        try (var broker = new KafkaBroker(Files.createDirectory(folder.resolve("kafka")));
                var cluster = new Cluster(topology, launcher, folder.resolve("data"), folder.resolve("logs"))) {
            fill(broker, format);
            cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
            cluster.awaitHealthy();
            var command = new ArrayList<>(launcher.command());
            command.addAll(List.of("consume", "edge", "--once", "--start=beginning", "--format=" + format));
            command.addAll(
                    List.of("--brokers=" + broker.address(), "--token-file=" + folder.resolve("secrets/ingest.token")));
            cluster.clients().ingestAt("s0").forEach(node -> command.add("--to=" + node.address()));
            long startNanos = System.nanoTime();
            try (var source = new Program(folder, command, Map.of("SKYCUBE_JAVA_OPTS", "-Xmx1g"))) {
                Duration cpu = source.cpuAtExit();
                System.out.printf(
                        "%s: %.0f records/s, %.1f CPU microseconds a record%n",
                        format, RECORDS * 1e9 / (System.nanoTime() - startNanos), cpu.toNanos() / 1e3 / RECORDS);
            }
            assertThat(savedAt(cluster.clients().nodesOf("s0").getFirst())).isEqualTo(RECORDS);
        }
    }

    private static void fill(KafkaBroker broker, String format) throws Exception {
        broker.createTopic("edge", 12);
        var traffic = new Traffic(Profile.DEFAULT, "s0");
        long second = System.currentTimeMillis();
        try (var producer = broker.producer()) {
            for (int left = RECORDS; left > 0; left -= RECORDS_PER_SECOND, second += 1_000) {
                byte[] lines = traffic.lines(Math.min(left, RECORDS_PER_SECOND), second, second + 1_000);
                NodeHttpClient.JSON
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(lines)
                        .forEachRemaining(record -> {
                            var _ = producer.send(new ProducerRecord<>("edge", lineOf(record, format)));
                        });
            }
        }
    }

    private static String lineOf(JsonNode record, String format) {
        if (format.equals("json")) {
            return record.toString();
        }
        String layout = format.equals("envoy") ? """
                [%s] "GET %3$s HTTP/2" %4$s - 0 %5$s %6$s 3 "192.0.2.7" "%7$s" "%8$s" "%2$s" "10.0.0.1:80"
                """ : """
                {"start_time":"%s","authority":"%s","path":"%s","response_code":%s,"bytes_sent":%s,"duration":%s,"method":"GET",\
                "protocol":"HTTP/2","user_agent":"%s","request_id":"%s","x_forwarded_for":"192.0.2.7","upstream_host":"10.0.0.1:80"}""";
        return layout.formatted(
                Instant.ofEpochMilli(record.path("ts").asLong()),
                record.path("domain").asText(),
                record.path("path").asText(),
                record.path("status").asText(),
                record.path("bytes").asText(),
                record.path("latency_us").asLong() / 1_000,
                "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
                "00000000-1111-2222-3333-444444444444");
    }

    private static long savedAt(NodeHttpClient node) throws IOException, InterruptedException {
        long now = Span.sliceOf(System.currentTimeMillis());
        var question = Map.of("sql", "SELECT count(*) AS n FROM requests", "from", now - 900_000, "to", now + 900_000);
        return node.send(node.request("/v1/sql")
                        .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(question))))
                .body()
                .at("/rows/0/n")
                .asLong();
    }
}
