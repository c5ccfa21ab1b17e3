package skycube.lab.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.testing.UsesProcesses;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 11)
class DemoTest {
    private static final Pattern CONSOLE = Pattern.compile("(http://[^/]+)/#token=(.+)&demo=(.+)");

    @Test
    void theDemoShowsAnswersTakesFaultsFromTheConsoleAndLeavesNoProcessEvenWhenKilled(@TempDir Path folder)
            throws Exception {
        var command = new ArrayList<>(NodeLaunchSettings.ofThisBuild().command());
        command.add("demo");
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("SKYCUBE_JAVA_OPTS", "-Djava.io.tmpdir=" + folder);
        Process demo = builder.start();
        List<ProcessHandle> descendants;
        try {
            BufferedReader screen = demo.inputReader();
            Matcher link = awaitLine(screen, CONSOLE);
            var controls = new NodeHttpClient("controls", URI.create(link.group(3)), link.group(2));
            var stranger = new NodeHttpClient("controls", controls.address(), "a guess");

            assertThat(stranger.put("/demo/sites/gru/cut", Map.of()).status()).isEqualTo(401);
            assertThat(controls.put("/demo/sites/gru/flood", Map.of()).body())
                    .hasToString("{\"fra\":[],\"gru\":[\"flood\"],\"sin\":[]}");
            awaitLine(screen, Pattern.compile("europe +p50 \\d"));
        } finally {
            descendants = demo.descendants().toList();
            demo.destroyForcibly();
        }

        assertThat(descendants).hasSizeGreaterThanOrEqualTo(11);
        // An orphan that has ended stays in the table until it is reaped, but without its command.
        Wait.until(
                "every node to end",
                Duration.ofMinutes(1),
                () -> descendants.stream()
                        .allMatch(process -> process.info().command().isEmpty()));
    }

    private static Matcher awaitLine(BufferedReader screen, Pattern pattern) throws IOException {
        var seen = new StringBuilder();
        for (String line;
                (line = screen.readLine()) != null && seen.length() < 100_000;
                seen.append(line).append('\n')) {
            Matcher matcher = pattern.matcher(line);
            if (matcher.find()) {
                return matcher;
            }
        }
        throw new AssertionError("the demo never showed " + pattern + ":\n" + seen);
    }
}
