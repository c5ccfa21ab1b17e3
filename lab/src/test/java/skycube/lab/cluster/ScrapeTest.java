package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.testing.UsesProcesses;

/** A real hub is scraped for an answer that has more rows than a page. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
@UsesProcesses
class ScrapeTest {
    private static final int DOMAINS = 5_000;
    private static final String PATH = "/v1/queries/hits/metrics?window=open";

    private final AtomicInteger sent = new AtomicInteger();

    @Test
    void everyScrapeHasTheLastDomainOrSaysThatItOmitsRows(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder);
                SiteLoadGenerator _ = new SiteLoadGenerator(
                                cluster.clients().ingestAt("s0"),
                                List.<SiteLoadGenerator.Lines>of(this::lines),
                                3_000,
                                folder.resolve("receipts"))
                        .start(Wait.next(1_000), Long.MAX_VALUE / 2);
                var scrapers = Executors.newVirtualThreadPerTaskExecutor()) {
            NodeHttpClient east = cluster.clients().node("east");
            String sql = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
            east.put("/v1/queries/hits", Map.of("sql", sql, "window", "24h", "since", System.currentTimeMillis()));
            Wait.until(
                    "all domains",
                    Duration.ofMinutes(2),
                    () -> scrape(east, PATH).contains("skycube_answer_rows{query=\"hits\"} " + DOMAINS));

            var scrapes = IntStream.range(0, 8)
                    .mapToObj(_ -> scrapers.submit(() -> scrape(east, PATH)))
                    .toList();

            for (var scrape : scrapes) {
                assertThat(scrape.get())
                        .contains("domain=\"d4999\"", "skycube_answer_rows_omitted{query=\"hits\"} 0\n");
            }
            assertThat(scrape(east, PATH + "&limit=1000"))
                    .contains("skycube_answer_rows_omitted{query=\"hits\"} 4000\n");
        }
    }

    @Test
    void aThirdLargeScrapeIsTurnedAwayWhileTwoAreUnread(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder);
                SiteLoadGenerator _ = new SiteLoadGenerator(
                                cluster.clients().ingestAt("s0"),
                                List.<SiteLoadGenerator.Lines>of(this::lines),
                                3_000,
                                folder.resolve("receipts"))
                        .start(Wait.next(1_000), Long.MAX_VALUE / 2)) {
            NodeHttpClient east = cluster.clients().node("east");
            // So many columns make a scrape longer than the sockets can buffer.
            String sql = IntStream.range(0, 16)
                    .mapToObj(column -> "count(*) + %d AS n%d".formatted(column, column))
                    .collect(Collectors.joining(", ", "SELECT domain, ", " FROM requests GROUP BY domain"));
            east.put("/v1/queries/hits", Map.of("sql", sql, "window", "24h", "since", System.currentTimeMillis()));
            Wait.until(
                    "all domains",
                    Duration.ofMinutes(2),
                    () -> scrape(east, PATH + "&limit=1").contains("skycube_answer_rows{query=\"hits\"} " + DOMAINS));

            try (var _ = east.open(PATH);
                    var _ = east.open(PATH)) {
                assertThatIOException().isThrownBy(() -> scrape(east, PATH)).withMessageContaining("with 429");
                assertThat(scrape(east, PATH + "&limit=1000")).contains("skycube_answer_rows_omitted");
            }
            assertThat(scrape(east, PATH)).contains("skycube_answer_rows_omitted");
        }
    }

    private static String scrape(NodeHttpClient hub, String path) throws IOException, InterruptedException {
        try (var text = hub.open(path)) {
            return new String(text.readAllBytes(), UTF_8);
        }
    }

    private byte[] lines(int count, long fromMillis, long toMillis) {
        String line = "{\"ts\":%d,\"domain\":\"d%04d\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";
        return IntStream.range(0, count)
                .mapToObj(_ -> line.formatted(fromMillis, sent.getAndIncrement() % DOMAINS))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }
}
