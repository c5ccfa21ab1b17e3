package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.testing.RandomSelect;
import skycube.testing.UsesProcesses;

/**
 * Random standing queries over the whole of the SQL run on real processes, while a site loses its leader and a hub is killed. Each
 * answer is held against DuckDB over the records that it covers. {@code -Dseed=N} draws other queries.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 8)
class RandomSqlUnderFaultsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long WINDOW = 10_000;
    private static final int WINDOWS = 3;
    private static final Map<String, String> LOOKUPS = Map.of(
            "meanings", "status,meaning\n200,fine\n204,fine\n404,\n999,odd\n",
            "owners", "domain,owner,price\na.com,ann,0.5\na.com,bob,2.0\nwww.b.com,bob,0.25\n");

    private final Random random = new Random(1);
    private final SplittableRandom draws = new SplittableRandom(Long.getLong("seed", 1));
    private final List<String> queries = Stream.generate(() -> RandomSelect.of(draws))
            .filter(sql -> !sql.contains("now()") && !sql.contains("current_date"))
            .limit(30)
            .toList();

    private final Set<JsonNode> answers = new LinkedHashSet<>();

    @Test
    void everyFinalIsDuckDbsAndEveryBoundHolds(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(2), folder);
                SiteLoadGenerator _ = load(cluster, "s0", folder);
                SiteLoadGenerator _ = load(cluster, "s1", folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            register(east);
            long start = Wait.next(WINDOW);
            readOpenAnswers(east, start);
            NodeProcess leader = cluster.node(cluster.leaderOf("s0"));
            leader.kill();
            cluster.node("west").kill();
            readOpenAnswers(east, start + WINDOW);
            leader.start();
            cluster.node("west").start();
            readOpenAnswers(east, start + 2 * WINDOW);
            assertThat(answers).isNotEmpty();
            for (int window = 0; window < WINDOWS; window++) {
                readFinals(cluster.clients().hubs(), start + window * WINDOW);
            }

            try (var oracle = new RecordsOracle(cluster, folder, start, start + WINDOWS * WINDOW, LOOKUPS)) {
                for (JsonNode answer : answers) {
                    oracle.check(
                            answer,
                            queries.get(Integer.parseInt(
                                    answer.get("query").asText().substring(1))));
                }
            }
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private void register(NodeHttpClient hub) throws Exception {
        for (var lookup : LOOKUPS.entrySet()) {
            var csv = HttpRequest.BodyPublishers.ofString(lookup.getValue());
            Wait.until(
                    "the upload",
                    PATIENCE,
                    () -> hub.send(hub.request("/v1/lookups/" + lookup.getKey()).PUT(csv))
                                    .status()
                            != 503);
        }
        for (int query = 0; query < queries.size(); query++) {
            String path = "/v1/queries/q" + query;
            Map<String, Object> definition = Map.of(
                    "sql",
                    queries.get(query),
                    "window",
                    "10s",
                    "refresh",
                    "2s",
                    "live",
                    query % 2 == 0 ? "exact" : "bounded");
            Wait.until(
                    path + " to be confirmed",
                    PATIENCE,
                    () -> hub.put(path, definition).status() != 503);
            assertThat(hub.get(path).isOk()).as(queries.get(query)).isTrue();
        }
    }

    /** It reads that window's answers until the window has ended, and once at least. */
    private void readOpenAnswers(NodeHttpClient hub, long start) throws Exception {
        do {
            Wait.until(Math.max(start, System.currentTimeMillis()) + 2_000);
            for (int query = 0; query < queries.size(); query++) {
                NodeHttpClient.Reply reply = hub.get(pathOf(query, start));
                if (reply.isOk()) {
                    answers.add(reply.body());
                }
            }
        } while (System.currentTimeMillis() < start + WINDOW - 2_000);
    }

    private void readFinals(List<NodeHttpClient> hubs, long start) throws Exception {
        for (int query = 0; query < queries.size(); query++) {
            String path = pathOf(query, start);
            var finals = new ArrayList<JsonNode>();
            for (NodeHttpClient hub : hubs) {
                Wait.until(
                        queries.get(query) + " to be final",
                        PATIENCE,
                        () -> hub.get(path).body().path("final").asBoolean());
                finals.add(hub.read(path));
            }
            assertThat(finals).containsOnly(finals.getFirst());
            answers.addAll(finals);
        }
    }

    private static String pathOf(int query, long start) {
        return "/v1/queries/q" + query + "/windows/" + start + "?limit=100000";
    }

    private SiteLoadGenerator load(Cluster cluster, String site, Path folder) throws IOException {
        return new SiteLoadGenerator(
                        cluster.clients().ingestAt(site),
                        List.<SiteLoadGenerator.Lines>of(this::lines),
                        200,
                        folder.resolve("receipts-" + site))
                .start(Wait.next(1_000), Long.MAX_VALUE / 2);
    }

    private byte[] lines(int count, long fromMillis, long toMillis) {
        String line = "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"%s\",\"status\":%s,\"bytes\":%d,\"latency_us\":%d}\n";
        return Stream.generate(() -> line.formatted(
                        fromMillis - (random.nextInt(20) == 0 ? random.nextInt(200_000) : 0),
                        one(
                                "a.com",
                                "a.com",
                                "a.b.com",
                                "www.b.com",
                                "B.com",
                                "\uff21.de",
                                "\ud83d\ude00.de",
                                "it's.x.org",
                                "",
                                "17"),
                        one(
                                "/",
                                "/a",
                                "/a/b?x=1",
                                "/video/1",
                                "/video/\u00e9",
                                "/%ff",
                                "/a_b/%20",
                                "/" + random.nextInt(900)),
                        one("200", "200", "200", "204", "404", "500", "503", "20"),
                        random.nextLong(1 + (1L << random.nextInt(41))),
                        random.nextInt(3_000)))
                .limit(count)
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private String one(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
