package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.audit.AnswerChecker;
import skycube.lab.audit.Audit;
import skycube.lab.audit.FinalsReader;
import skycube.lab.audit.Findings;
import skycube.lab.audit.Recorder;
import skycube.lab.audit.RecordingEntry;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.load.ReceiptFile;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.testing.UsesProcesses;

/**
 * Real processes under load, judged by the audit. How fast answers came is not judged, since the machine may be busy.
 */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 8, hasDeadlines = true)
class ClusterTest {
    private static final int WINDOW_SECONDS = 10;
    private static final long WINDOW_MILLIS = 1000 * WINDOW_SECONDS;
    private static final long FOREVER = Long.MAX_VALUE / 2;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final TrafficOptions TRAFFIC = TrafficOptions.of(2_000, 1_000, 2);

    @TempDir
    Path folder;

    private final Findings findings = new Findings();

    @Test
    void killingALeaderAndAHubAndThenRestartingEveryNodeCostsNoRightAnswer() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(2), folder)) {
            Clients clients = cluster.clients();
            List<RegisteredQuery> queries =
                    register(clients, QueryMixGenerator.mix(24, TRAFFIC.profile(), clients.places()));
            long startMillis = Wait.next(1_000);
            Span span;
            try (var _ = new Recorder(clients, queries, Duration.ofMillis(300), folder);
                    SiteLoadGenerator first =
                            TRAFFIC.load(clients, "s0", folder).start(startMillis, FOREVER);
                    SiteLoadGenerator second =
                            TRAFFIC.load(clients, "s1", folder).start(startMillis, FOREVER)) {
                Wait.until(queries.getFirst().fromMillis() + 3_000);
                Wait.until("some records to be saved", PATIENCE, () -> first.savedRecords() > 4_000);
                crashAndReturn(cluster, cluster.leaderOf("s0"), "east");
                second.flood(0.3);
                rollingRestart(cluster, "s1-1", "s1-2", "s1-3", "west");
                span = new Span(Span.sliceOf(startMillis), finish(first, second));
                new FinalsReader(clients.hubs(), PATIENCE, findings).require(queries, span);
            }
            var audit = new Audit(clients, queries, span, PATIENCE, folder, findings);
            audit.whole(folder);
            audit.reduce("s0", folder);
            audit.reduce("s1", folder);
            audit.claims(folder);
            Audit.merge(Schema.CDN, folder, folder, findings);
            RecordingEntry.read(
                    folder.resolve(RecordingEntry.FILE_NAME),
                    event -> assertThat(event).isNotInstanceOf(RecordingEntry.Broken.class));

            assertThat(cluster.crashes()).isEmpty();
            assertThat(findings.examples()).isEmpty();
            assertThat(findings.counted(AnswerChecker.OPEN_CHECKED)).isPositive();
        }
    }

    @Test
    void aClusterWithAnotherSchemaGainsASiteAndRetiresOneWithoutStopping() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        blueprint.root().set("schema", NodeHttpClient.JSON.readTree("""
                {"table": "hits", "measures": ["bytes"],
                 "dimensions": [{"name": "cache_status"},
                                {"name": "country", "levels": [{"name": "continent", "after_first": "."}]}]}"""));
        long launchMillis = System.currentTimeMillis();
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            long startUpMillis = System.currentTimeMillis() - launchMillis;
            List<RegisteredQuery> queries = register(
                    cluster.clients(),
                    List.of(
                            new Query(
                                    "hit-rate",
                                    "SELECT site, continent, count(*) FILTER (WHERE cache_status = 'hit') / count(*) AS rate FROM hits GROUP BY site, continent",
                                    0),
                            new Query(
                                    "largest",
                                    "SELECT country, sum(bytes) AS total, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) AS p90 FROM hits GROUP BY country ORDER BY total DESC LIMIT 2",
                                    0)));
            long startMillis = Wait.next(1_000);
            // A hub refuses a hand-over that has passed, so both must have restarted by then, however slow the machine
            // is.
            long handOverMillis =
                    Math.max(Wait.next(WINDOW_MILLIS), queries.getLast().fromMillis())
                            + Math.ceilDiv(2 * startUpMillis, WINDOW_MILLIS) * WINDOW_MILLIS;
            try (SiteLoadGenerator old = hits(cluster, "s0").start(startMillis, handOverMillis)) {
                ((ObjectNode) blueprint.root().at("/sites/0")).put("until", handOverMillis);
                blueprint.addSite(new SiteLocation("s1", "asia")).put("since", handOverMillis);
                blueprint.write(folder.resolve(Cluster.TOPOLOGY));
                rollingRestart(cluster, "east", "west");
                cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
                cluster.awaitHealthy();
                old.join();
            }
            var before = new Span(Span.sliceOf(startMillis), handOverMillis);
            Span after;
            try (SiteLoadGenerator young =
                    hits(cluster, "s1").start(Math.max(handOverMillis, Wait.next(1_000)), FOREVER)) {
                new Audit(cluster.clients(), queries, before, PATIENCE, folder, findings).whole(folder.resolve("s0"));
                cluster.nodesOf("s0").forEach(NodeProcess::kill);
                after = new Span(handOverMillis, finish(young));
            }
            new Audit(cluster.clients(), queries, after, PATIENCE, folder, findings).whole(folder.resolve("s1"));

            assertThat(cluster.crashes()).isEmpty();
            assertThat(findings.examples()).isEmpty();
            assertThat(findings.counted("receipts checked")).isPositive();
        }
    }

    private static List<RegisteredQuery> register(Clients clients, List<Query> queries) throws Exception {
        return RegisteredQuery.register(
                clients.hubs(),
                queries.stream()
                        .map(query -> query.withWindow(
                                        WINDOW_SECONDS,
                                        query.slideSeconds() < query.windowSeconds() ? 5 : WINDOW_SECONDS)
                                .withRefresh(2))
                        .toList());
    }

    private static void crashAndReturn(Cluster cluster, String... nodes) throws Exception {
        Stream.of(nodes).map(cluster::node).forEach(NodeProcess::kill);
        Thread.sleep(4_000);
        for (String node : nodes) {
            cluster.node(node).start();
        }
        cluster.awaitHealthy();
    }

    private static void rollingRestart(Cluster cluster, String... nodes) throws Exception {
        for (String node : nodes) {
            cluster.node(node).stop();
            cluster.node(node).start();
            cluster.awaitHealthy();
        }
    }

    /** Lets the loads run to the end of a window, and returns it. */
    private static long finish(SiteLoadGenerator... loads) throws Exception {
        long endMillis = Math.ceilDiv(System.currentTimeMillis() + 2_000, WINDOW_MILLIS) * WINDOW_MILLIS;
        Stream.of(loads).forEach(load -> load.endAt(endMillis));
        for (SiteLoadGenerator load : loads) {
            load.join();
        }
        return endMillis;
    }

    private SiteLoadGenerator hits(Cluster cluster, String site) throws IOException {
        var random = new SplittableRandom(site.hashCode());
        List<String> countries = List.of("de.west.europe", "fr.west.europe", "jp.east.asia", "br.south.america");
        SiteLoadGenerator.Lines lines = (count, fromMillis, toMillis) -> IntStream.range(0, count)
                .mapToObj(index -> "{\"ts\":%d,\"cache_status\":\"%s\",\"country\":\"%s\",\"bytes\":%d}\n"
                        .formatted(
                                fromMillis + (toMillis - fromMillis) * index / count,
                                random.nextInt(4) == 0 ? "miss" : "hit",
                                countries.get(random.nextInt(countries.size())),
                                random.nextInt(1_000_000)))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        return new SiteLoadGenerator(
                cluster.clients().ingestAt(site),
                List.of(lines),
                500,
                folder.resolve(site).resolve(site + ReceiptFile.SUFFIX));
    }
}
