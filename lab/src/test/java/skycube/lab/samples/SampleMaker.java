package skycube.lab.samples;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.hub.RocksStore;
import skycube.app.security.SecretsFolder;
import skycube.hub.model.StoreTable;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;

/** Makes a sample for {@link StoredSamplesTest}, in about ten minutes. It runs only when it is named: see CONTRIBUTING.md. */
class SampleMaker {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final Map<String, String> QUERIES = new TreeMap<>(
            Map.of(
                    "paths",
                            "SELECT path, count(*) AS n, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests GROUP BY path",
                    "top",
                            "SELECT domain, sum(bytes) AS total, min(bytes) AS least FROM requests GROUP BY domain ORDER BY total DESC LIMIT 3",
                    "slow",
                            "SELECT region, percentile_disc(0.75) WITHIN GROUP (ORDER BY latency_us) AS p FROM requests GROUP BY region"));

    /** As many queries as it takes to make a bundle. */
    private static final int BUNDLED = 8;

    /** Percentiles are found by rank only for more than 256 groups. */
    private static final int MANY_PATHS = 300;

    private static final String BY_DOMAIN =
            "SELECT domain, count(*) AS n, sum(bytes) AS total FROM requests GROUP BY domain";

    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<Exchange> finals = new ArrayList<>();

    /** By name, the final of each query of {@link #storePastHour} for one batch with many paths. */
    private final Map<String, Exchange.Reply> finalsOfOneBatch = new TreeMap<>();

    private SampleCluster sample;
    private Clients clients;

    @Test
    void make(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        NodeLaunchSettings build = NodeLaunchSettings.of(Path.of(System.getProperty("sample.build")));
        long hour = System.currentTimeMillis() / HOUR * HOUR - HOUR;
        try (var past = new SampleCluster(folder, build, 3, hour - 6 * MINUTE)) {
            past.skycube("init", "--topology", Cluster.TOPOLOGY);
            use(past);
            storePastHour();
        }
        try (var present = new SampleCluster(folder, build, 3, hour + 8 * MINUTE + 30_000)) {
            present.addCustomer();
            use(present);
            storeWhatOutlivesItsRecords();
            storeTheRest(folder);
            SampleCluster.Absence absence = storeDrainAndParkedWindows();
            String cluster = new SecretsFolder(folder.resolve("secrets"))
                    .cluster()
                    .orElseThrow()
                    .text();
            List<Exchange.Recorded> recorded = record(exchanges);
            NodeHttpClient.JSON.writeValue(
                    folder.resolve(SampleCluster.MANIFEST).toFile(),
                    new SampleCluster.Manifest(cluster, sample.now(), recorded, absence));
        }
        pack(folder);
        for (String hub : TopologyBuilder.HUBS) {
            checkFormsThatNoReplyShows(folder.resolve("data").resolve(hub));
        }
    }

    private void use(SampleCluster next) {
        sample = next;
        clients = next.cluster.clients();
    }

    /** The hubs archive these finals at their next start. The queries go on, and the small ones are then bundled. */
    private void storePastHour() throws Exception {
        sample.start();
        var queries = new TreeMap<>(Map.of(
                "history", BY_DOMAIN,
                "edited", "SELECT status, max(bytes) AS most FROM requests GROUP BY status",
                "formula",
                        "SELECT domain, avg(bytes * 8 / latency_us) AS speed, stddev(bytes) AS spread FROM requests GROUP BY domain",
                "ranks",
                        "SELECT path, percentile_disc(0.75) WITHIN GROUP (ORDER BY latency_us) AS p FROM requests GROUP BY path",
                "shared", "SELECT domain, status, count(*) AS n FROM requests GROUP BY domain, status",
                "sums", "SELECT domain, sum(n) AS n FROM answers.history WHERE window_end = now() GROUP BY domain"));
        queries.put("totals", "SELECT sum(n) AS n FROM answers.sums WHERE window_end = now()");
        IntStream.range(0, BUNDLED)
                .forEach(number -> queries.put(
                        "member" + number,
                        "SELECT count(*) AS n, max(latency_us) AS worst FROM requests WHERE domain = 'd%d.example'"
                                .formatted(number)));
        long first = saveManyPaths("first");
        for (var query : queries.entrySet()) {
            succeed(Exchange.json(
                    "east",
                    "PUT",
                    "/v1/queries/" + query.getKey(),
                    Map.of(
                            "sql",
                            query.getValue(),
                            "window",
                            "10s",
                            "since",
                            first,
                            "shared",
                            query.getKey().equals("shared"))));
        }
        window("east", "edited", first).awaitFinal(sample);
        succeed(Exchange.json(
                "west",
                "PUT",
                "/v1/queries/edited?replace=true",
                Map.of(
                        "sql",
                        "SELECT status, min(bytes) AS least FROM requests GROUP BY status",
                        "window",
                        "10s",
                        "keep",
                        "400d")));
        long second = saveManyPaths("second");
        succeed(Exchange.json(
                "east",
                "PUT",
                "/v1/boards/main",
                Map.of("title", "Errors", "panels", List.of(Map.of("value", "count(*)", "by", "domain")))));
        for (String hub : clients.hubNames()) {
            for (String name : queries.keySet()) {
                finalsOfOneBatch.put(name, window(hub, name, second).awaitFinal(sample));
                exchanges.add(Exchange.get(
                        hub,
                        "/v1/queries/" + name,
                        "id",
                        "sql",
                        "from",
                        "shared",
                        "keep",
                        "definitions",
                        "replaced_from"));
                exchanges.add(window(hub, name, second));
            }
            exchanges.add(window(hub, "edited", first));
            exchanges.add(window(hub, "shared", second).ofCustomer());
            exchanges.add(Exchange.get(hub, "/v1/boards/main"));
            for (String sql : List.of(
                    "SELECT window_start, n, total FROM answers.history WHERE domain = 'd2.example'",
                    "SELECT window_start, status, most, least FROM answers.edited",
                    "SELECT window_start, domain, speed FROM answers.formula",
                    "SELECT window_start, domain, n FROM answers.sums")) {
                exchanges.add(Exchange.json(
                        hub,
                        "POST",
                        "/v1/sql",
                        Map.of("sql", sql + " ORDER BY ALL", "from", first, "to", second + 10_000),
                        "rows"));
            }
        }
    }

    /** The windows of one more batch lack the drained site for good, and wait for the absent one. */
    private SampleCluster.Absence storeDrainAndParkedWindows() throws Exception {
        sample.skycube("site", "drain", SampleCluster.DRAINED_SITE, "--for=2h", "--topology", Cluster.TOPOLOGY);
        sample.cluster.nodesOf(SampleCluster.ABSENT_SITE).forEach(NodeProcess::kill);
        long start = saveManyPaths("waiting");
        var meanwhile = new ArrayList<Exchange>();
        var afterwards = new ArrayList<Exchange.Recorded>();
        for (String hub : clients.hubNames()) {
            for (String name : List.of("history", "member1", "sums", "totals")) {
                meanwhile.add(
                        Exchange.get(hub, window(hub, name, start).path(), "final", "missing", "drained", "rows"));
            }
            finalsOfOneBatch.forEach((name, reply) -> {
                ObjectNode drained = reply.objects().getFirst().deepCopy();
                drained.putArray("drained").add(SampleCluster.DRAINED_SITE);
                afterwards.add(
                        new Exchange.Recorded(window(hub, name, start), new Exchange.Reply(200, List.of(drained))));
            });
        }
        // A read wakes a window, so the hubs get time to park these again.
        Thread.sleep(start + 30_000 - sample.now());
        var absence = new SampleCluster.Absence(record(meanwhile), afterwards);
        Thread.sleep(40_000);
        return absence;
    }

    private static void checkFormsThatNoReplyShows(Path hub) throws IOException {
        var forms = new TreeSet<String>();
        try (RocksStore store = RocksStore.open(hub)) {
            store.scan(StoreTable.OWN_BUNDLES.prefix(), (_, _) -> forms.add("bundle"));
            // The layouts are those of FinalKeys and QueryProgress.
            store.scan(StoreTable.FINALS.prefix(), (key, _) -> forms.add(key[17] == 'A' ? "archive" : "other"));
            store.scan(
                    StoreTable.QUERY_PROGRESS.prefix(),
                    (_, value) -> forms.add(value.length > 16 ? "parked" : "other"));
        }
        assertThat(forms).as("%s", hub).contains("bundle", "archive", "parked");
    }

    /** No node can make these finals or this roll-up again. */
    private void storeWhatOutlivesItsRecords() throws Exception {
        sample.setRetention("1m");
        sample.start();
        // Some questions rest on retained totals, which a site lets go in steps of ten minutes. Making and testing
        // share one step.
        Thread.sleep(Math.max(0, sample.now() / HOUR * HOUR + 10 * MINUTE - sample.now()));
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

    private void storeTheRest(Path folder) throws Exception {
        Files.writeString(folder.resolve(SampleCluster.SHIPPED_LOG), lines(sample.now(), 40, 7));
        sample.ship();
        long start = save("late", Map.of());
        exchanges.add(batch("late", lines(start, 40, 7), Map.of()));
        put("recent", start, Map.of("sql", QUERIES.get("top"), "live", "bounded"));
        succeed(Exchange.json(
                "east",
                "PUT",
                "/v1/queries/open",
                Map.of("sql", QUERIES.get("paths"), "window", "5m", "slide", "5s", "since", start)));
        storeWhatCameAfterFirstRelease();
        storeSortedSegment();
        for (String node : List.of("s0-1", "s0-2", "s0-3")) {
            String export = "/v1/records?from=%d&to=%d".formatted(start - MINUTE / 2, start + 60 * MINUTE);
            exchanges.add(Exchange.get(
                    node, export, "ts", "position", "domain", "path", "status", "bytes", "latency_us", "weight"));
        }
        for (Exchange window : finals) {
            window.awaitFinal(sample);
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
        long start = save("leased", Map.of("Skycube-Sent-Through", String.valueOf(sample.now())));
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
    private void storeSortedSegment() throws Exception {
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
        long start = Math.ceilDiv(sample.now() + 2_000, 5_000) * 5_000;
        succeed(batch(producer, lines(start, 40, 7), headers));
        return start;
    }

    /** Returns the time of the records, which begins a window of 10 s that is some way ahead. */
    private long saveManyPaths(String producer) throws Exception {
        long start = Math.ceilDiv(sample.now() + 12_000, 10_000) * 10_000;
        succeed(batch(producer, lines(start, 2 * MANY_PATHS, MANY_PATHS), Map.of()));
        return start;
    }

    private static Exchange window(String hub, String query, long start) {
        return Exchange.get(hub, "/v1/queries/" + query + "/windows/" + start, "final", "columns", "rows", "drained");
    }

    private List<Exchange.Recorded> record(List<Exchange> requests) throws Exception {
        var recorded = new ArrayList<Exchange.Recorded>();
        for (Exchange exchange : requests) {
            recorded.add(new Exchange.Recorded(exchange, succeed(exchange)));
        }
        return recorded;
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
        Exchange.Reply reply = exchange.send(sample);
        assertThat(reply.status()).as("%s: %s", exchange, reply).isBetween(200, 204);
        assertThat(reply.objects())
                .as("%s", exchange)
                .noneMatch(object ->
                        object.path("rows").isArray() && object.get("rows").isEmpty());
        return reply;
    }

    private static Exchange batch(String producer, String lines, Map<String, String> more) {
        var headers = new TreeMap<>(more);
        headers.putAll(
                Map.of("Content-Type", "application/x-ndjson", "Skycube-Producer", producer, "Skycube-Sequence", "1"));
        return new Exchange("s0-1", "POST", "/v1/records", headers, lines, List.of("position", "saved"));
    }

    private static String lines(long time, int count, int paths) {
        return IntStream.range(0, count)
                .mapToObj(i ->
                        """
                        {"ts":%d,"domain":"d%d.example","path":"/é/%d","status":%d,"bytes":%d,"latency_us":%d,"weight":%d}
                        """.formatted(time + i, i % 5, i % paths, i % 3 == 0 ? 503 : 200, 1_000 + i * i, 97 * i, i))
                .collect(joining());
    }

    /** It leaves out the secrets, RocksDB's diary, and the noise that reserves room on a disk. */
    private static void pack(Path folder) throws Exception {
        Path archive = SampleCluster.SAMPLES.resolve(System.getProperty("sample.name") + ".tar.xz");
        SampleCluster.run(
                folder,
                "tar",
                "--create",
                "--xz",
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
