package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.cube.Span;
import skycube.lab.audit.Audit;
import skycube.lab.audit.Findings;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.testing.UsesProcesses;
import skycube.wire.FormatVersions;

/** Follows docs/upgrades.md under load, from the real build of the last release. */
@UsesProcesses(nodes = 11)
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class RollingUpgradeTest {
    private static final long FOREVER = Long.MAX_VALUE / 2;
    private static final int WINDOW_SECONDS = 5;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final TrafficOptions TRAFFIC = TrafficOptions.of(300, 100, 2);

    /**
     * Each step restarts at most one node of a site. After the first three, each hub has a whole site of the other release,
     * and a third site has nodes of both.
     */
    private static final List<List<String>> FIRST_STEPS =
            List.of(List.of("east", "s1-1", "s2-1"), List.of("s1-2"), List.of("s1-3"));

    private static final List<List<String>> LAST_STEPS =
            List.of(List.of("west", "s0-1", "s2-2"), List.of("s0-2", "s2-3"), List.of("s0-3"));

    private enum Release {
        LAST,
        THIS
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final List<RegisteredQuery> queries = new ArrayList<>();
    private Cluster cluster;

    @Test
    void everyReceiptCountsOnceThroughAnUpgradeARollbackAndAConfirmedUpgrade() throws Exception {
        try (Cluster started = Cluster.start(TopologyBuilder.local(3), folder, launcherOfEitherRelease())) {
            cluster = started;
            register(QueryMixGenerator.HEADLINE.stream());
            long startMillis = Wait.next(1_000);
            long endMillis;
            try (SiteLoadGenerator first = load("s0", startMillis);
                    SiteLoadGenerator second = load("s1", startMillis);
                    SiteLoadGenerator third = load("s2", startMillis)) {
                restartAllAs(Release.THIS, "upgrading");
                restartAllAs(Release.LAST, "rolling-back");
                restartAllAs(Release.THIS, "upgrading-again");
                confirm();
                addQueriesAndAwaitFinals("confirmed");
                endMillis = Wait.next(1_000L * WINDOW_SECONDS);
                for (SiteLoadGenerator load : List.of(first, second, third)) {
                    load.endAt(endMillis);
                }
                for (SiteLoadGenerator load : List.of(first, second, third)) {
                    load.join();
                }
            }
            var findings = new Findings();
            var span = new Span(Span.sliceOf(startMillis), endMillis);
            new Audit(cluster.clients(), queries, span, PATIENCE, folder, findings).whole(folder);

            assertThat(findings.examples()).isEmpty();
            assertThat(findings.counted("receipts checked")).isPositive();
            assertThat(cluster.crashes()).isEmpty();
            assertLastReleaseRefusesFolderOf("west");
            assertLastReleaseRefusesFolderOf("s0-1");
        }
    }

    private void restartAllAs(Release release, String occasion) throws Exception {
        restartAs(release, FIRST_STEPS);
        addQueriesAndAwaitFinals(occasion);
        assertThat(askToConfirm().status()).as("confirming a mixed fleet").isEqualTo(409);
        restartAs(release, LAST_STEPS);
    }

    private void restartAs(Release release, List<List<String>> steps) throws Exception {
        for (List<String> step : steps) {
            for (String node : step) {
                restartAs(release, node);
            }
            cluster.awaitHealthy();
        }
    }

    private void restartAs(Release release, String node) throws IOException {
        cluster.node(node).stop();
        Files.writeString(folder.resolve(node + ".release"), release.name());
        cluster.node(node).start();
    }

    /** A fault between the releases could heal once all nodes are alike, so the finals must come while they differ. */
    private void addQueriesAndAwaitFinals(String occasion) throws Exception {
        register(TopologyBuilder.HUBS.stream()
                .map(hub -> new Query(
                        occasion + "-at-" + hub,
                        "SELECT site, status, count(*) AS n FROM requests WHERE domain <> '%s.%s' GROUP BY site, status"
                                .formatted(occasion, hub),
                        0)));
        long start = Wait.next(1_000L * WINDOW_SECONDS);
        for (NodeHttpClient hub : cluster.clients().hubs()) {
            for (RegisteredQuery query : queries) {
                Wait.until(
                        "%s to have a final of %s while %s".formatted(hub, query.name(), occasion),
                        PATIENCE,
                        () -> hub.get(query.path(start, 0)).body().path("final").asBoolean());
            }
        }
    }

    private void register(Stream<Query> more) throws Exception {
        queries.addAll(RegisteredQuery.register(
                cluster.clients().hubs(),
                more.map(query -> query.withWindow(WINDOW_SECONDS, WINDOW_SECONDS))
                        .toList()));
    }

    private void confirm() throws Exception {
        Wait.until("the release to be confirmed", PATIENCE, () -> askToConfirm().isOk());
        assertThat(askToConfirm().body().path("format").asInt()).isEqualTo(FormatVersions.FOLDER.newest());
    }

    private NodeHttpClient.Reply askToConfirm() throws IOException, InterruptedException {
        NodeHttpClient hub = cluster.clients().node("east");
        return hub.send(hub.request("/v1/confirm-release").POST(BodyPublishers.noBody()));
    }

    private void assertLastReleaseRefusesFolderOf(String name) throws Exception {
        restartAs(Release.LAST, name);
        NodeProcess node = cluster.node(name);
        Wait.until(name + " to stop", PATIENCE, () -> node.crash().isPresent());
        assertThat(node.crash().orElseThrow())
                .startsWith("exit code " + CommandFailure.MISCONFIGURED + ";")
                .contains("a newer version of Skycube");
    }

    private SiteLoadGenerator load(String site, long startMillis) throws IOException {
        return TRAFFIC.load(cluster.clients(), site, folder).start(startMillis, FOREVER);
    }

    /** A node runs the release that the file {@code NODE.release} names, and the last one if there is no such file. */
    private NodeLaunchSettings launcherOfEitherRelease() throws IOException, InterruptedException {
        Process build = new ProcessBuilder("../bin/last-release")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String lastRelease = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
        assertThat(build.waitFor()).as("the exit code of bin/last-release").isZero();
        assumeFalse(lastRelease.isEmpty(), "this checkout lacks the history that has the last release");

        List<String> thisBuild = NodeLaunchSettings.ofThisBuild().command();
        String script = """
                node=${%d}
                if grep -qs THIS "%s/$node.release"; then exec "$@"; fi
                shift %d
                exec "%s/bin/skycube" "$@"
                """.formatted(thisBuild.size() + 5, folder, thisBuild.size(), lastRelease);
        return new NodeLaunchSettings(
                        Stream.concat(Stream.of("sh", "-c", script, "sh"), thisBuild.stream())
                                .toList(),
                        "",
                        "")
                .frugal();
    }
}
