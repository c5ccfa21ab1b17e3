package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.Wait;
import skycube.lab.cluster.NodeProcess;
import skycube.testing.UsesProcesses;

@Timeout(400)
@UsesProcesses(nodes = 8)
class ConsoleRestartTest {
    @Test
    void overHttpsItSaysThatItsHubHangsAndGoesOnByItselfAfterTheRestart(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (var stage = new Stage(folder, true);
                Browser browser = stage.console(Stage.QUERY)) {
            NodeProcess hub = stage.cluster.node("east");
            browser.await("#rows td", "plain.example");
            assertThat(browser.driver().getCurrentUrl()).startsWith("https:");

            hub.pause();
            long missed = Wait.next(Stage.WINDOW_MILLIS);
            browser.await("#trouble", "What is shown is stale: the hub does not answer");
            hub.kill();
            browser.await("#state", "stale");
            hub.start();

            browser.await("#window-" + missed + ".final", "plain.example");
            browser.await("#trouble[hidden]", "");
            assertThat(browser.texts("#state").getFirst()).doesNotContain("stale");
            assertThat(browser.complaints()).isEmpty();
        }
    }
}
