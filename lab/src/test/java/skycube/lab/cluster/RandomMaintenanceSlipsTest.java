package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.cluster.RandomSlipsTest.copy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.app.CommandFailure;
import skycube.app.security.SecretsFolder;
import skycube.cube.Span;
import skycube.lab.audit.Audit;
import skycube.lab.audit.Findings;
import skycube.lab.client.Clients;
import skycube.lab.client.Fault;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.load.ReceiptFile;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.traffic.Query;
import skycube.testing.UsesProcesses;

/**
 * An operator slips while renewing a certificate, restoring a hub, editing the schema and starting a new cluster. Unlike in
 * {@link RandomSlipsTest}, each slip comes with the fault that makes it harmful. A seed draws the order, the nodes and the
 * times. For a longer search, set {@code -Dskycube.faults.seeds}.
 */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
@UsesProcesses
class RandomMaintenanceSlipsTest {
    private static final long FOREVER = Long.MAX_VALUE / 2;
    private static final int SLIDE_SECONDS = 5;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<String> SITES = List.of("s0", "s1");
    private static final String SQL = "SELECT site, count(*) AS n, sum(bytes) AS total FROM requests GROUP BY site";
    private static final String LEVEL = "section";
    private static final String RENAMED_LEVEL = "directory";
    private static final String SCHEMA = """
            {"measures": ["bytes", "latency_us"], "dimensions": [
              {"name": "domain"}, {"name": "path", "levels": [{"name": "%s", "before_second": "/"}]},
              {"name": "status", "type": "integer"}]}""";

    private enum Slip {
        WRONG_CERTIFICATE,
        BACKUP_COPIED_OVER_HUB,
        LEVEL_RENAMED
    }

    private interface Work {
        void run() throws Exception;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final TopologyBuilder blueprint = RandomSlipsTest.blueprint();
    /** By site, how many of its next records are to have a long path that no other has. */
    private final Map<String, AtomicInteger> longPaths = Map.of("s0", new AtomicInteger(), "s1", new AtomicInteger());

    private SplittableRandom random;
    private Cluster cluster;

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("skycube.lab.cluster.RandomSlipsTest#seeds")
    void eachSlipIsRefusedOrHarmless(long seed) throws Exception {
        random = new SplittableRandom(seed);
        writeTopology(LEVEL);
        try (Cluster started = Cluster.start(blueprint, folder)) {
            cluster = started;
            auditDuring("old", 20, () -> playAllSlips(seed));
            for (String level : List.of(LEVEL, RENAMED_LEVEL)) {
                startNewClusterOnOldHubFolders(seed, level);
                auditDuring("new-" + level, SLIDE_SECONDS, () -> {});
            }
        }
    }

    /** Registers a query, loads both sites during the work, and holds both hubs' finals against the receipts. */
    private void auditDuring(String name, int windowSeconds, Work work) throws Exception {
        Path receipts = Files.createDirectories(folder.resolve("receipts-" + name));
        Clients clients = cluster.clients();
        Query query = new Query(name, SQL, windowSeconds)
                .withWindow(windowSeconds, SLIDE_SECONDS)
                .withRefresh(1);
        List<RegisteredQuery> queries = RegisteredQuery.register(clients.hubs(), List.of(query));
        long startMillis = Wait.next(1_000L * SLIDE_SECONDS);
        long endMillis;
        try (SiteLoadGenerator first = load("s0", receipts).start(startMillis, FOREVER);
                SiteLoadGenerator second = load("s1", receipts).start(startMillis, FOREVER)) {
            // Only windows that lie wholly in the load are audited, and some of those must end during the first slip.
            Wait.until(startMillis + 500L * windowSeconds);
            work.run();
            endMillis = Wait.next(1_000L * SLIDE_SECONDS);
            first.endAt(endMillis);
            second.endAt(endMillis);
            first.join();
            second.join();
        }
        var findings = new Findings();
        new Audit(clients, queries, new Span(startMillis, endMillis), PATIENCE, receipts, findings).whole(receipts);

        assertThat(findings.examples()).as("findings in the %s cluster", name).isEmpty();
        assertThat(findings.counted("receipts checked")).isPositive();
        assertThat(cluster.crashes()).isEmpty();
    }

    private SiteLoadGenerator load(String site, Path receipts) throws IOException {
        SplittableRandom paths = random.split();
        String line = "{\"ts\":%d,\"domain\":\"d\",\"path\":\"/%s\",\"status\":200,\"bytes\":7,\"latency_us\":1}\n";
        SiteLoadGenerator.Lines lines = (count, fromMillis, _) -> IntStream.range(0, count)
                .mapToObj(_ -> new byte[longPaths.get(site).getAndDecrement() > 0 ? 1_000 : 0])
                .peek(paths::nextBytes)
                .map(path -> line.formatted(fromMillis, HexFormat.of().formatHex(path)))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        return new SiteLoadGenerator(
                cluster.clients().ingestAt(site), List.of(lines), 300, receipts.resolve(site + ReceiptFile.SUFFIX));
    }

    private void playAllSlips(long seed) throws Exception {
        var slips = new ArrayList<>(List.of(Slip.values()));
        Collections.shuffle(slips, random);
        for (Slip slip : slips) {
            var sites = new ArrayList<>(SITES);
            Collections.shuffle(sites, random);
            System.out.printf("seed %d: %s at %s%n", seed, slip, sites.getFirst());
            switch (slip) {
                case WRONG_CERTIFICATE -> renewWithCertificateOf(sites.getLast(), sites.getFirst());
                case BACKUP_COPIED_OVER_HUB -> copyBackupOverHub(sites.getFirst(), sites.getLast());
                case LEVEL_RENAMED -> renameLevel(random.nextBoolean() ? SITES : List.of(sites.getFirst()));
            }
            cluster.awaitHealthy();
        }
    }

    /** The hubs refuse a wrong certificate, so the site reports again only if its leader has kept the right one. */
    private void renewWithCertificateOf(String otherSite, String site) throws Exception {
        var secrets = new SecretsFolder(cluster.clients().topology().secrets());
        Path file = secrets.credential(cluster.leaderOf(site));
        String right = Files.readString(file);
        SecretsFolder.write(file, Files.readString(secrets.credential(otherSite + "-" + random.nextInt(1, 4))));
        cluster.link(site).begin(Fault.Kind.RESET, 0);
        Thread.sleep(random.nextInt(1_000, 3_000));
        long before = furthestPositionAtHubs(site);
        Wait.until(
                site + " to report with a wrong file in place", PATIENCE, () -> furthestPositionAtHubs(site) > before);
        SecretsFolder.write(file, right);
    }

    private long furthestPositionAtHubs(String site) throws IOException, InterruptedException {
        long position = 0;
        for (NodeHttpClient hub : cluster.clients().hubs()) {
            for (JsonNode status : hub.read("/v1/status").path("sites")) {
                if (status.path("site").asText().equals(site)) {
                    position = Math.max(position, status.required("position").asLong());
                }
            }
        }
        return position;
    }

    /**
     * The copy leaves a gap in the hub's store. One site completes windows across that gap, which cannot become final until
     * the other site returns. The hub runs meanwhile, since after a restart the site would send its open windows again.
     */
    private void copyBackupOverHub(String cutOffSite, String reportingSite) throws Exception {
        NodeHttpClient api = cluster.clients().hubs().get(random.nextInt(2));
        NodeProcess hub = cluster.node(api.name());
        Path backup = folder.resolve("backup");
        cluster.link(cutOffSite).begin(Fault.Kind.CUT, 0);
        Thread.sleep(random.nextInt(2_000, 4_000));
        hub.pause();
        copy(hub.data(), backup);
        hub.resume();
        fillWriteBuffer(api, reportingSite);
        Thread.sleep(random.nextInt(10_000, 14_000));
        hub.kill();
        copy(backup, hub.data());
        hub.start();
        cluster.awaitHealthy();
        cluster.link(cutOffSite).end(Fault.Kind.CUT);
    }

    /** Long paths in 60 open windows make the hub turn its store's log into a table, which no earlier backup knows. */
    private void fillWriteBuffer(NodeHttpClient hub, String site) throws Exception {
        Path data = cluster.node(hub.name()).data();
        Set<Path> tables = Set.copyOf(Folders.find(data, ".sst"));
        // A query that tests the region is kept window by window, and not as panes that the windows share.
        String sql = "SELECT path, count(*) AS n FROM requests WHERE path <> '/' AND region <> '' GROUP BY path";
        long since = System.currentTimeMillis() - 280_000;
        var query = Map.of("sql", sql, "window", "5m", "slide", "5s", "refresh", "1s", "since", since);
        Wait.until(
                hub + " to take a query",
                PATIENCE,
                () -> hub.put("/v1/queries/paths", query).isOk());
        longPaths.get(site).set(250);
        Wait.until(hub + " to write a table", PATIENCE, () -> {
            // Sites send a query's small groups only while somebody reads it.
            hub.get("/v1/queries/paths/windows/" + Span.sliceOf(since + 280_000) + "?limit=0");
            return !tables.containsAll(Folders.find(data, ".sst"));
        });
        Wait.until(
                hub + " to delete the query",
                PATIENCE,
                () -> Set.of(204, 404)
                        .contains(hub.send(hub.request("/v1/queries/paths").DELETE())
                                .status()));
    }

    /** Those sites restart with the edit, all nodes at once. If that is every site, so do the hubs. */
    private void renameLevel(List<String> sites) throws Exception {
        List<String> members = sites.equals(SITES) ? allMembers() : sites;
        List<NodeProcess> nodes = nodesOf(members);
        nodes.forEach(NodeProcess::kill);
        writeTopology(RENAMED_LEVEL);
        start(nodes);
        for (String member : members) {
            Wait.until(member + " to refuse the renamed level", PATIENCE, () -> hasRefused(member));
        }
        nodes.forEach(NodeProcess::kill);
        writeTopology(LEVEL);
        start(nodes);
    }

    /** A site's last node may run on without a majority, but then it must not serve. */
    private boolean hasRefused(String member) throws IOException, InterruptedException {
        boolean hasExited = false;
        for (NodeProcess node : cluster.nodesOf(member)) {
            hasExited |= hasExitedAsMisconfigured(node);
        }
        for (NodeHttpClient node :
                SITES.contains(member) ? cluster.clients().nodesOf(member) : List.<NodeHttpClient>of()) {
            if (node.role().isPresent()) {
                return false;
            }
        }
        return hasExited;
    }

    /** The secrets are new. The operator forgets the folder of one hub or both, and empties it only if it is refused. */
    private void startNewClusterOnOldHubFolders(long seed, String level) throws Exception {
        List<String> forgotten =
                random.nextBoolean() ? TopologyBuilder.HUBS : List.of(TopologyBuilder.HUBS.get(random.nextInt(2)));
        System.out.printf("seed %d: a new cluster with the level %s on the folders of %s%n", seed, level, forgotten);
        List<NodeProcess> nodes = nodesOf(allMembers());
        nodes.forEach(NodeProcess::kill);
        for (NodeProcess node :
                nodesOf(allMembers().stream().filter(not(forgotten::contains)).toList())) {
            Folders.delete(node.data());
        }
        Folders.delete(cluster.clients().topology().secrets());
        Files.delete(folder.resolve(Cluster.TOPOLOGY + ".cluster-id"));
        writeTopology(level);
        start(nodes);
        for (NodeHttpClient api : cluster.clients().hubs()) {
            NodeProcess hub = cluster.node(api.name());
            Wait.until(
                    api + " to serve or stop",
                    PATIENCE,
                    () -> hub.crash().isPresent() || api.role().isPresent());
            if (hasExitedAsMisconfigured(hub)) {
                hub.kill();
                Folders.delete(hub.data());
                hub.start();
            }
        }
        cluster.awaitHealthy();
    }

    private static boolean hasExitedAsMisconfigured(NodeProcess node) throws IOException {
        return node.crash()
                .filter(crash -> crash.startsWith("exit code " + CommandFailure.MISCONFIGURED + ";"))
                .isPresent();
    }

    private void writeTopology(String level) throws IOException {
        blueprint.root().set("schema", NodeHttpClient.JSON.readTree(SCHEMA.formatted(level)));
        blueprint.write(folder.resolve(Cluster.TOPOLOGY));
    }

    private static List<String> allMembers() {
        return Stream.concat(TopologyBuilder.HUBS.stream(), SITES.stream()).toList();
    }

    private List<NodeProcess> nodesOf(List<String> members) {
        return members.stream()
                .flatMap(member -> cluster.nodesOf(member).stream())
                .toList();
    }

    private static void start(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            node.start();
        }
    }
}
