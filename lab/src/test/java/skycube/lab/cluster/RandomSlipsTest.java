package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.app.CommandFailure;
import skycube.app.security.SecretsFolder;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.audit.Audit;
import skycube.lab.audit.Findings;
import skycube.lab.client.Clients;
import skycube.lab.client.Fault;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.testing.UsesProcesses;

/**
 * An operator gives real nodes wrong folders and certificates under load, each time during another fault. A seed draws the
 * order, the nodes and the faults. For a longer search, set {@code -Dskycube.faults.seeds}.
 */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
@UsesProcesses
class RandomSlipsTest {
    private static final long FOREVER = Long.MAX_VALUE / 2;
    private static final int WINDOW_SECONDS = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final TrafficOptions TRAFFIC = TrafficOptions.of(300, 100, 2);
    private static final List<String> SITES = List.of("s0", "s1");
    private static final Query QUERY = new Query(
                    "sites", "SELECT site, count(*) AS n, sum(bytes) AS total FROM requests GROUP BY site", 0)
            .withWindow(WINDOW_SECONDS, WINDOW_SECONDS)
            .withRefresh(1);

    private enum Slip {
        FOREIGN_SITE_FOLDER,
        FOREIGN_HUB_FOLDER,
        WRONG_CERTIFICATE,
        BACKUP_COPIED_OVER_HUB
    }

    private interface Cure {
        void apply() throws Exception;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final List<String> acceptedFolders = new ArrayList<>();
    private SplittableRandom random;
    private Cluster cluster;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("skycube.faults.seeds", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyReceiptCountsOnceInBothHubsFinals(long seed) throws Exception {
        random = new SplittableRandom(seed);
        Path foreignData = runAnotherCluster(folder.resolve("foreign"));
        Path own = folder.resolve("own");
        try (Cluster started = Cluster.start(blueprint(), own)) {
            cluster = started;
            Clients clients = cluster.clients();
            List<RegisteredQuery> queries = RegisteredQuery.register(clients.hubs(), List.of(QUERY));
            long startMillis = Wait.next(1_000);
            long endMillis;
            try (SiteLoadGenerator first = TRAFFIC.load(clients, "s0", own).start(startMillis, FOREVER);
                    SiteLoadGenerator second = TRAFFIC.load(clients, "s1", own).start(startMillis, FOREVER)) {
                playAllSlips(seed, foreignData);
                endMillis = Wait.next(1_000L * WINDOW_SECONDS);
                first.endAt(endMillis);
                second.endAt(endMillis);
                first.join();
                second.join();
            }
            var findings = new Findings();
            var span = new Span(Span.sliceOf(startMillis), endMillis);
            new Audit(clients, queries, span, PATIENCE, own, findings).whole(own);

            assertThat(findings.examples()).isEmpty();
            assertThat(findings.counted("receipts checked")).isPositive();
            assertThat(cluster.crashes()).isEmpty();
            assertNodesHaveTheSameRecords(span);
            assertThat(acceptedFolders)
                    .as("nodes that served on a foreign folder")
                    .isEmpty();
        }
    }

    /** The audit reads only one node of each site. */
    private void assertNodesHaveTheSameRecords(Span span) throws Exception {
        for (String site : SITES) {
            var exports = new HashSet<List<String>>();
            for (NodeHttpClient node : cluster.clients().nodesOf(site)) {
                Wait.until(node + " to give its records", PATIENCE, () -> {
                    try (var body = node.open("/v1/records?from=" + span.start() + "&to=" + span.end())) {
                        exports.add(new String(body.readAllBytes(), UTF_8)
                                .lines()
                                .sorted()
                                .toList());
                        return true;
                    }
                });
            }
            assertThat(exports.size()).as("different exports at %s", site).isOne();
        }
    }

    private void playAllSlips(long seed, Path foreignData) throws Exception {
        var slips = new ArrayList<>(List.of(Slip.values()));
        Collections.shuffle(slips, random);
        for (Slip slip : slips) {
            System.out.printf("seed %d: %s%n", seed, slip);
            Cure cure = harm();
            switch (slip) {
                case FOREIGN_SITE_FOLDER -> startOnForeignFolder("s0-" + random.nextInt(1, 4), foreignData);
                case FOREIGN_HUB_FOLDER -> startOnForeignFolder(anyOf(TopologyBuilder.HUBS), foreignData);
                case WRONG_CERTIFICATE -> renewWithAnotherSitesCertificates();
                case BACKUP_COPIED_OVER_HUB -> copyBackupOver(anyOf(TopologyBuilder.HUBS));
            }
            cure.apply();
            cluster.awaitHealthy();
        }
    }

    /** Kills a node of the second site, or cuts the link of a site. */
    private Cure harm() throws Exception {
        if (random.nextBoolean()) {
            NodeProcess node = cluster.node("s1-" + random.nextInt(1, 4));
            node.kill();
            return node::start;
        }
        String site = anyOf(SITES);
        cluster.link(site).begin(Fault.Kind.CUT, 0);
        return () -> cluster.link(site).end(Fault.Kind.CUT);
    }

    /** The node runs on that folder, or on a mix of it and its own, until it stops or has served for a while. */
    private void startOnForeignFolder(String name, Path foreignData) throws Exception {
        NodeProcess node = cluster.node(name);
        node.kill();
        Path kept = Files.move(node.data(), folder.resolve("kept"));
        if (random.nextInt(3) == 0) {
            copy(kept, node.data());
        }
        copy(foreignData.resolve(name), node.data());
        node.start();
        NodeHttpClient api = cluster.clients().node(name);
        Wait.until(
                name + " to serve or stop",
                PATIENCE,
                () -> node.crash().isPresent() || api.role().isPresent());
        if (node.crash().isPresent()) {
            assertThat(node.crash().orElseThrow()).startsWith("exit code " + CommandFailure.MISCONFIGURED + ";");
        } else {
            acceptedFolders.add(name);
            Thread.sleep(5_000);
        }
        node.kill();
        Folders.delete(node.data());
        Files.move(kept, node.data());
        node.start();
    }

    /** The leader's link drops while it has the wrong file, so that it must show a certificate. */
    private void renewWithAnotherSitesCertificates() throws Exception {
        int site = random.nextInt(SITES.size());
        var secrets = new SecretsFolder(cluster.clients().topology().secrets());
        Path file = secrets.credential(cluster.leaderOf(SITES.get(site)));
        String right = Files.readString(file);
        SecretsFolder.write(
                file, Files.readString(secrets.credential(SITES.get(1 - site) + "-" + random.nextInt(1, 4))));
        cluster.link(SITES.get(site)).begin(Fault.Kind.RESET, 0);
        cluster.link(SITES.get(site)).end(Fault.Kind.RESET);
        Thread.sleep(random.nextInt(3_000, 9_000));
        SecretsFolder.write(file, right);
    }

    /** The restart in between turns the store's log into a table that the backup does not know. */
    private void copyBackupOver(String name) throws Exception {
        NodeProcess hub = cluster.node(name);
        hub.pause();
        copy(hub.data(), folder.resolve("backup"));
        hub.resume();
        Thread.sleep(random.nextInt(1_000, 3_000));
        hub.kill();
        hub.start();
        cluster.awaitHealthy();
        Thread.sleep(random.nextInt(1_000, 3_000));
        hub.kill();
        copy(folder.resolve("backup"), hub.data());
        hub.start();
    }

    /** It has the same sites and nodes. Its first site saves some records, and is then written off. */
    private static Path runAnotherCluster(Path folder) throws Exception {
        try (Cluster other = Cluster.start(blueprint(), folder)) {
            long now = System.currentTimeMillis();
            try (SiteLoadGenerator load =
                    TRAFFIC.load(other.clients(), "s0", folder).start(now, now + 1_000)) {
                load.join();
            }
            NodeHttpClient hub = other.clients().hubs().getFirst();
            NodeHttpClient.Reply reply = hub.send(hub.request("/v1/sites/s0/write-off")
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"from\":" + System.currentTimeMillis() + "}")));
            assertThat(reply.isOk()).as(reply.toString()).isTrue();
            return other.data();
        }
    }

    /** Both sites are in one region, so that a hub cannot tell them apart by that. */
    static TopologyBuilder blueprint() {
        TopologyBuilder blueprint = TopologyBuilder.local(0);
        SITES.forEach(site -> blueprint.addSite(new SiteLocation(site, "europe")));
        return blueprint;
    }

    private String anyOf(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }

    /** Like {@code cp -r from/. to}. */
    static void copy(Path from, Path to) throws IOException {
        for (Path file : Folders.find(from, "")) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target, REPLACE_EXISTING);
        }
    }
}
