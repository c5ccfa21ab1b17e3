package skycube.lab.samples;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.security.SecretsFolder;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.NodeProcess;

/** Makes a sample for {@link StoredSamplesTest}, in up to a quarter of an hour. It runs only when it is named: see CONTRIBUTING.md. */
class SampleMaker {
    private static final long MINUTE = 60_000;
    private static final Map<String, String> QUERIES = new TreeMap<>(
            Map.of(
                    "paths",
                            "SELECT path, count(*) AS n, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests GROUP BY path",
                    "top",
                            "SELECT domain, sum(bytes) AS total, min(bytes) AS least FROM requests GROUP BY domain ORDER BY total DESC LIMIT 3",
                    "slow",
                            "SELECT region, percentile_disc(0.75) WITHIN GROUP (ORDER BY latency_us) AS p FROM requests GROUP BY region"));

    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<Exchange> finals = new ArrayList<>();
    private Clients clients;

    @Test
    void make(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        var recorded = new ArrayList<Exchange.Recorded>();
        // Some questions rest on retained totals, which a site lets go in steps of ten minutes. Making and testing
        // share one step.
        Thread.sleep(Math.max(0, Wait.next(10 * MINUTE) - System.currentTimeMillis()));
        try (var sample =
                new SampleCluster(folder, NodeLaunchSettings.of(Path.of(System.getProperty("sample.build"))))) {
            sample.skycube("init", "--topology", Cluster.TOPOLOGY);
            clients = sample.cluster.clients();
            storeWhatOutlivesItsRecords(sample);
            storeTheRest(sample, folder);
            for (Exchange exchange : exchanges) {
                recorded.add(new Exchange.Recorded(exchange, succeed(exchange)));
            }
        }
        pack(folder, recorded);
    }

    /** No node can make these finals or this roll-up again. */
    private void storeWhatOutlivesItsRecords(SampleCluster sample) throws Exception {
        sample.setRetention("1m");
        sample.start();
        long start = save("early", Map.of());
        for (var query : QUERIES.entrySet()) {
            put(query.getKey(), start, Map.of("sql", query.getValue()));
            ask("s0-1", query.getValue().replace("GROUP BY path", "GROUP BY path ORDER BY path"), start);
        }
        String export = "/v1/records?from=%d&to=%d".formatted(start, start + 5_000);
        Wait.until(
                "the records to expire",
                SampleCluster.PATIENCE,
                () -> clients.node("s0-1").get(export).status() == 410);
        sample.setRetention("24h");
        sample.cluster.nodesOf("s0").forEach(NodeProcess::kill);
        sample.start();
    }

    private void storeTheRest(SampleCluster sample, Path folder) throws Exception {
        Files.writeString(folder.resolve(SampleCluster.SHIPPED_LOG), lines(System.currentTimeMillis()));
        sample.ship();
        long start = save("late", Map.of());
        exchanges.add(batch("late", start, Map.of()));
        put("recent", start, Map.of("sql", QUERIES.get("top"), "live", "bounded"));
        succeed(Exchange.json(
                "east",
                "PUT",
                "/v1/queries/open",
                Map.of("sql", QUERIES.get("paths"), "window", "5m", "slide", "5s", "since", start)));
        if (clients.node("east").get("/v1/schema").isOk()) {
            storeWhatCameAfterFirstRelease();
            storeSortedSegment(sample);
        }
        for (String node : List.of("s0-1", "s0-2", "s0-3")) {
            String export = "/v1/records?from=%d&to=%d".formatted(start - MINUTE / 2, start + 60 * MINUTE);
            exchanges.add(Exchange.get(
                    node, export, "ts", "position", "domain", "path", "status", "bytes", "latency_us", "weight"));
        }
        for (Exchange window : finals) {
            Wait.until(
                    window.path(),
                    SampleCluster.PATIENCE,
                    () -> window.send(clients)
                            .objects()
                            .getFirst()
                            .path("final")
                            .asBoolean());
        }
        exchanges.addAll(finals);
    }

    private void storeWhatCameAfterFirstRelease() throws Exception {
        JsonNode schema = clients.node("east").read("/v1/schema");
        schema.withArrayProperty("measures").add("weight");
        succeed(Exchange.json("east", "PUT", "/v1/schema", schema));
        succeed(new Exchange(
                "east",
                "PUT",
                "/v1/lookups/plans",
                Map.of("Content-Type", "text/csv"),
                "domain,plan\nd1.example,gold\n",
                List.of()));
        Thread.sleep(15_000);
        long start = save("leased", Map.of("Skycube-Sent-Through", String.valueOf(System.currentTimeMillis())));
        succeed(new Exchange("s0-1", "DELETE", "/v1/leases/leased", Map.of(), "", List.of()));
        put(
                "joined",
                start,
                Map.of(
                        "sql",
                        "SELECT plan, round(avg(weight), 1) AS mean FROM requests JOIN plans USING (domain) GROUP BY plan"));
        put(
                "rule",
                start,
                Map.of(
                        "sql",
                        "SELECT domain, count(*) AS n FROM requests GROUP BY domain HAVING n > 1",
                        "alert",
                        Map.of("for", "5s")));
        ask("east", "SELECT plan, sum(weight) AS total FROM requests JOIN plans USING (domain) GROUP BY plan", start);
    }

    /** A segment ends with its leader's epoch, and is sorted once a checkpoint has a later one. */
    private void storeSortedSegment(SampleCluster sample) throws Exception {
        for (int producer = 0; producer < 30; producer++) {
            save("many-" + producer, Map.of());
        }
        sample.cluster.node(sample.cluster.leaderOf("s0")).kill();
        sample.start();
        save("last", Map.of());
        Thread.sleep(45_000);
    }

    /** Returns the time of the records, which begins a slice. */
    private long save(String producer, Map<String, String> headers) throws Exception {
        long start = Math.ceilDiv(System.currentTimeMillis() + 2_000, 5_000) * 5_000;
        succeed(batch(producer, start, headers));
        return start;
    }

    private void put(String name, long start, Map<String, Object> definition) throws Exception {
        var whole = new TreeMap<>(definition);
        whole.putAll(Map.of("window", "10s", "slide", "5s", "since", start));
        String path = "/v1/queries/" + name;
        succeed(Exchange.json("east", "PUT", path, whole));
        for (String hub : clients.hubNames()) {
            exchanges.add(Exchange.get(hub, path, "id", "sql", "window", "slide", "live", "from", "owner", "alert"));
            finals.add(Exchange.get(hub, path + "/windows/" + start, "final", "columns", "rows"));
        }
    }

    private void ask(String node, String sql, long time) {
        long from = time / MINUTE * MINUTE;
        exchanges.add(Exchange.json(
                node,
                "POST",
                "/v1/sql",
                Map.of("sql", sql, "from", from, "to", from + MINUTE, "timeout", "55s"),
                "rows"));
    }

    private Exchange.Reply succeed(Exchange exchange) throws Exception {
        Exchange.Reply reply = exchange.send(clients);
        assertThat(reply.status()).as("%s: %s", exchange, reply).isBetween(200, 204);
        assertThat(reply.objects())
                .as("%s", exchange)
                .noneMatch(object ->
                        object.path("rows").isArray() && object.get("rows").isEmpty());
        return reply;
    }

    private static Exchange batch(String producer, long time, Map<String, String> more) {
        var headers = new TreeMap<>(more);
        headers.putAll(
                Map.of("Content-Type", "application/x-ndjson", "Skycube-Producer", producer, "Skycube-Sequence", "1"));
        return new Exchange("s0-1", "POST", "/v1/records", headers, lines(time), List.of("position", "saved"));
    }

    private static String lines(long time) {
        return IntStream.range(0, 40)
                .mapToObj(i -> """
                        {"ts":%d,"domain":"d%d.example","path":"/é/%d","status":%d,"bytes":%d,"latency_us":%d,"weight":%d}
                        """.formatted(time + i, i % 5, i % 7, i % 3 == 0 ? 503 : 200, 1_000 + i * i, 97 * i, i))
                .collect(joining());
    }

    /** It leaves out the secrets, RocksDB's diary, and the noise that reserves room on a disk. */
    private static void pack(Path folder, List<Exchange.Recorded> recorded) throws Exception {
        String cluster = new SecretsFolder(folder.resolve("secrets"))
                .cluster()
                .orElseThrow()
                .text();
        NodeHttpClient.JSON.writeValue(
                folder.resolve(SampleCluster.MANIFEST).toFile(),
                new SampleCluster.Manifest(cluster, System.currentTimeMillis(), recorded));
        Path archive = SampleCluster.SAMPLES.resolve(System.getProperty("sample.name") + ".tar.gz");
        SampleCluster.run(
                folder,
                "tar",
                "--create",
                "--gzip",
                "--sparse",
                "--numeric-owner",
                "--exclude=LOG*",
                "--exclude=spare-room",
                "--file=" + archive,
                "data",
                Cluster.TOPOLOGY + ".cluster-id",
                SampleCluster.MANIFEST,
                SampleCluster.SHIPPED_LOG);
    }
}
