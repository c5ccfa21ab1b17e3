package skycube.lab.samples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;

/** Some sites, two hubs and a shipper of some release, in the folder that a sample is packed from or unpacked into. */
final class SampleCluster implements AutoCloseable {
    static final Path SAMPLES = Path.of("src/test/samples").toAbsolutePath();
    static final Duration PATIENCE = Duration.ofMinutes(5);
    static final String MANIFEST = "manifest.json";
    static final String SHIPPED_LOG = "shipped.log";

    /** In a sample with three sites, this one is drained in the end, and the next is switched off. */
    static final String DRAINED_SITE = "s1";

    static final String ABSENT_SITE = "s2";

    /**
     * @param stoppedAt the wall time at which the nodes were killed
     * @param absence it is null in a sample with one site
     */
    record Manifest(
            String cluster,
            long stoppedAt,
            List<Exchange.Recorded> exchanges,
            @Nullable Absence absence) {}

    /** What the windows that wait for the absent site are meanwhile, and what their finals must be once it is back. */
    record Absence(List<Exchange.Recorded> meanwhile, List<Exchange.Recorded> finals) {}

    final Cluster cluster;
    private final Path folder;
    private final NodeLaunchSettings launcher;
    private final TopologyBuilder blueprint;
    private final long shiftSeconds;
    private String customerToken = "";

    /** @param wallMillis the clocks of all its processes go on from that time */
    SampleCluster(Path folder, NodeLaunchSettings build, int sites, long wallMillis)
            throws IOException, InterruptedException {
        this.folder = folder;
        blueprint = TopologyBuilder.local(sites);
        Path faketime = faketime();
        shiftSeconds = Math.ceilDiv(wallMillis - System.currentTimeMillis(), 1_000);
        Stream<String> shifted = Stream.of(
                "env",
                "LD_PRELOAD=" + faketime,
                "FAKETIME=%+d".formatted(shiftSeconds),
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1");
        launcher = new NodeLaunchSettings(
                Stream.concat(shifted, build.command().stream()).toList(), "", "");
        setRetention("24h");
        cluster = new Cluster(
                folder.resolve(Cluster.TOPOLOGY), launcher.frugal(), folder.resolve("data"), folder.resolve("logs"));
    }

    private static synchronized Path faketime() throws IOException, InterruptedException {
        String root = run(Path.of(".."), "bin/debian-packages", "libfaketime")
                .lines()
                .toList()
                .getLast();
        try (Stream<Path> files = Files.walk(Path.of(root))) {
            return files.filter(file -> file.endsWith("libfaketimeMT.so.1"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** What its processes take for the wall time. */
    long now() {
        return System.currentTimeMillis() + 1_000 * shiftSeconds;
    }

    void addCustomer() throws IOException, InterruptedException {
        customerToken = skycube(
                        "token", "add", "customer", "--where=domain = 'd1.example'", "--topology", Cluster.TOPOLOGY)
                .lines()
                .filter(line -> !line.contains(" "))
                .findFirst()
                .orElseThrow();
    }

    String customerToken() {
        return customerToken;
    }

    void setRetention(String ofRecords) throws IOException {
        blueprint.root().putObject("retention").put("records", ofRecords);
        new YAMLMapper().writeValue(folder.resolve(Cluster.TOPOLOGY).toFile(), blueprint.root());
    }

    /** Starts the nodes that are not running. */
    void start() throws IOException, InterruptedException {
        start(cluster.clients().siteNames());
    }

    /** The same for the hubs and those sites. It does not wait for a site that may be drained, and so never healthy. */
    void start(List<String> sites) throws IOException, InterruptedException {
        cluster.startLinksAndHubsOn(_ -> true, _ -> new Link(20, Duration.ofMillis(10)));
        var awaited = new ArrayList<>(cluster.clients().hubs());
        for (String site : sites) {
            for (NodeHttpClient node : cluster.clients().nodesOf(site)) {
                cluster.node(node.name()).start();
            }
            awaited.addAll(
                    site.equals(DRAINED_SITE) ? List.of() : cluster.clients().nodesOf(site));
        }
        for (NodeHttpClient node : awaited) {
            Wait.until(
                    node + " to be healthy",
                    PATIENCE,
                    () -> !cluster.crashes().isEmpty() || node.role().isPresent());
        }
        assertThat(cluster.crashes()).isEmpty();
    }

    void ship() throws IOException, InterruptedException {
        skycube(
                "ship",
                SHIPPED_LOG,
                "--once",
                "--state=data/shipper",
                "--token-file=secrets/ingest.token",
                "--to=" + cluster.clients().node("s0-1").address());
    }

    String skycube(String... arguments) throws IOException, InterruptedException {
        return run(
                folder,
                Stream.concat(launcher.command().stream(), Stream.of(arguments)).toArray(String[]::new));
    }

    /** Returns what the command has printed. */
    static String run(Path folder, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}
