package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Main;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** What an operator sees after a power cut that has killed one of a site's machines. */
@UsesProcesses
class WaitingSiteTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String[] ADVICE = {
        "waiting to hear from s0-1 (",
        "a disk that was rolled back looks like a current one",
        "To lose nothing, bring back s0-1,",
        "start s0-1 on an empty folder",
        "accept-data-loss",
        "only if a second disk of this site was lost, damaged or rolled back"
    };

    @TempDir
    private Path folder;

    @Test
    void healthAndStatusNameTheNodeTheReasonTheRemediesAndTheirRisk() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder)) {
            cluster.nodesOf("s0").forEach(NodeProcess::kill);
            List<String> survivors = List.of("s0-2", "s0-3");
            for (String node : survivors) {
                // A hint counts only beside this file, so its loss has the effect of a reboot.
                Files.delete(cluster.node(node).data().resolve("log/run"));
                cluster.node(node).start();
            }

            Wait.until("both nodes' advice", PATIENCE, () -> adviceInStatus().size() == 2);
            assertThat(adviceInStatus()).allSatisfy(line -> assertThat(line).contains(ADVICE));
            assertThat(status()).contains("MISSING", "The site s0 is missing", "\n  s0-1 at http");
            for (String node : survivors) {
                NodeHttpClient.Reply health = cluster.clients().node(node).get("/health");
                assertThat(health.status()).isEqualTo(503);
                assertThat(health.body().get("detail").asText()).contains(ADVICE);
            }

            Folders.delete(cluster.node("s0-1").data());
            cluster.node("s0-1").start();
            cluster.awaitHealthy();
            Wait.until("the site's return", PATIENCE, () -> status().matches("(?s).*\ns0 +\\S+ +ok .*"));
            assertThat(status()).doesNotContain("is missing");
        }
    }

    private List<String> adviceInStatus() {
        return status().lines()
                .filter(line -> line.contains("on an empty folder"))
                .toList();
    }

    private String status() {
        var out = new StringWriter();
        String[] arguments = {"status", "--topology=" + folder.resolve(Cluster.TOPOLOGY)};
        Main.commandLine(arguments).setOut(new PrintWriter(out, true)).execute(arguments);
        return out.toString();
    }
}
