package skycube.lab.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.FileOperations;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.testing.UsesProcesses;

/**
 * Each sample holds the folders that a release's nodes and shipper left behind, and what that release replied from them. This
 * build runs on those folders, with its clocks set back to that moment so that nothing expires.
 */
@Execution(CONCURRENT)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 11)
class StoredSamplesTest {
    static List<Path> samples() throws IOException {
        return FileOperations.list(SampleCluster.SAMPLES);
    }

    @ParameterizedTest
    @MethodSource("samples")
    void whatAReleaseHasStoredOpensWhole(Path archive, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        SampleCluster.run(folder, "tar", "--extract", "--no-same-owner", "--file=" + archive);
        var manifest = NodeHttpClient.JSON.readValue(
                folder.resolve(SampleCluster.MANIFEST).toFile(), SampleCluster.Manifest.class);
        int sites = manifest.absence() == null ? 1 : 3;
        try (var sample = new SampleCluster(folder, NodeLaunchSettings.ofThisBuild(), sites, manifest.stoppedAt())) {
            sample.skycube("init", "--topology", Cluster.TOPOLOGY, "--cluster", manifest.cluster());
            if (manifest.absence() instanceof SampleCluster.Absence absence) {
                sample.addCustomer();
                sample.start(List.of("s0", SampleCluster.DRAINED_SITE));
                assertSameReplies(sample, absence.meanwhile().stream());
            }
            sample.start();
            sample.ship();
            assertSameReplies(sample, manifest.exchanges().stream());
            if (manifest.absence() instanceof SampleCluster.Absence absence) {
                for (Exchange.Recorded window : absence.finals()) {
                    assertThat(window.request().awaitFinal(sample))
                            .as("%s", window.request())
                            .isEqualTo(window.reply());
                }
            }
            for (Path log : FileOperations.list(folder.resolve("logs"))) {
                // A node that starts slowly says what could have kept it waiting, which is no report of damage.
                String said = Files.readString(log).replace("was lost, damaged or rolled back", "");
                assertThat(said).as("%s", log).doesNotContainPattern(" ERROR |(?i:damage|corrupt)");
            }

            // Empty hubs believe the site's catalog only if its entries still have the bytes that were signed.
            for (String hub : TopologyBuilder.HUBS) {
                sample.cluster.node(hub).kill();
                Files.move(sample.cluster.node(hub).data(), folder.resolve(hub));
            }
            sample.start();
            assertSameReplies(
                    sample,
                    manifest.exchanges().stream()
                            .filter(each -> each.request().path().matches("/v1/(queries|boards)/\\w+")));
        }
    }

    private static void assertSameReplies(SampleCluster sample, Stream<Exchange.Recorded> exchanges) throws Exception {
        for (Exchange.Recorded recorded : exchanges.toList()) {
            assertThat(recorded.request().send(sample))
                    .as("%s", recorded.request())
                    .isEqualTo(recorded.reply());
        }
    }
}
