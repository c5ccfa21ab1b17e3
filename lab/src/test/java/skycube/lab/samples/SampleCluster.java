package skycube.lab.samples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;

/** One site, two hubs and a shipper of some release, in the folder that a sample is packed from or unpacked into. */
final class SampleCluster implements AutoCloseable {
    static final Path SAMPLES = Path.of("src/test/samples").toAbsolutePath();
    static final Duration PATIENCE = Duration.ofMinutes(5);
    static final String MANIFEST = "manifest.json";
    static final String SHIPPED_LOG = "shipped.log";

    /** @param stoppedAt the wall time at which the nodes were killed */
    record Manifest(String cluster, long stoppedAt, List<Exchange.Recorded> exchanges) {}

    final Cluster cluster;
    private final Path folder;
    private final NodeLaunchSettings launcher;
    private final TopologyBuilder blueprint = TopologyBuilder.local(1);

    SampleCluster(Path folder, NodeLaunchSettings launcher) throws IOException {
        this.folder = folder;
        this.launcher = launcher;
        setRetention("24h");
        cluster = new Cluster(
                folder.resolve(Cluster.TOPOLOGY), launcher.frugal(), folder.resolve("data"), folder.resolve("logs"));
    }

    void setRetention(String ofRecords) throws IOException {
        blueprint.root().putObject("retention").put("records", ofRecords);
        new YAMLMapper().writeValue(folder.resolve(Cluster.TOPOLOGY).toFile(), blueprint.root());
    }

    /** Starts the nodes that are not running. */
    void start() throws IOException, InterruptedException {
        cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(10)));
        cluster.awaitHealthy();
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

    void skycube(String... arguments) throws IOException, InterruptedException {
        run(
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
