package skycube.lab.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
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
@UsesProcesses
class StoredSamplesTest {
    private static Path faketime;

    @BeforeAll
    static void unpackFaketime() throws Exception {
        String root = SampleCluster.run(Path.of(".."), "bin/debian-packages", "libfaketime")
                .lines()
                .toList()
                .getLast();
        try (Stream<Path> files = Files.walk(Path.of(root))) {
            faketime = files.filter(file -> file.endsWith("libfaketimeMT.so.1"))
                    .findFirst()
                    .orElseThrow();
        }
    }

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
        try (var sample = new SampleCluster(folder, thisBuildAt(manifest.stoppedAt()))) {
            sample.skycube("init", "--topology", Cluster.TOPOLOGY, "--cluster", manifest.cluster());
            sample.start();
            sample.ship();
            assertSameReplies(sample.cluster, manifest.exchanges().stream());
            for (Path log : FileOperations.list(folder.resolve("logs"))) {
                assertThat(Files.readString(log)).as("%s", log).doesNotContainPattern(" ERROR |(?i:damage|corrupt)");
            }

            // Empty hubs believe the site's catalog only if its entries still have the bytes that were signed.
            for (String hub : TopologyBuilder.HUBS) {
                sample.cluster.node(hub).kill();
                Files.move(sample.cluster.node(hub).data(), folder.resolve(hub));
            }
            sample.start();
            assertSameReplies(
                    sample.cluster,
                    manifest.exchanges().stream()
                            .filter(each -> each.request().path().matches("/v1/queries/\\w+")));
        }
    }

    private static void assertSameReplies(Cluster cluster, Stream<Exchange.Recorded> exchanges) throws Exception {
        for (Exchange.Recorded recorded : exchanges.toList()) {
            assertThat(recorded.request().send(cluster.clients()))
                    .as("%s", recorded.request())
                    .isEqualTo(recorded.reply());
        }
    }

    private static NodeLaunchSettings thisBuildAt(long wallMillis) {
        Stream<String> shifted = Stream.of(
                "env",
                "LD_PRELOAD=" + faketime,
                "FAKETIME=%+d".formatted((wallMillis - System.currentTimeMillis()) / 1_000),
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1");
        return new NodeLaunchSettings(
                Stream.concat(shifted, NodeLaunchSettings.ofThisBuild().command().stream())
                        .toList(),
                "",
                "");
    }
}
