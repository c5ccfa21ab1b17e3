package skycube.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MissingSiteProbeTest {
    @Test
    void withoutATopologyItSaysWhereToLookAndNamesOnlyMissingSites() throws IOException {
        assertThat(MissingSiteProbe.describe(status(), Map.of()))
                .contains("The site fra is missing", "/health")
                .doesNotContain("gru", "syd", "lax");
    }

    @Test
    void aNodeThatNeverAnswersIsGivenUp() throws IOException {
        try (var silent = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            var node =
                    new FailoverClient(List.of(URI.create("http://127.0.0.1:" + silent.getLocalPort())), "token", null);

            assertThat(MissingSiteProbe.describe(status(), Map.of("fra", new TreeMap<>(Map.of("fra-1", node)))))
                    .contains("fra-1 did not answer in time");
        }
    }

    private static JsonNode status() throws IOException {
        return new ObjectMapper().readTree("""
                {"sites": [
                  {"site": "fra", "reachable": false, "retired": false, "refused": null},
                  {"site": "gru", "reachable": true, "retired": false, "refused": null},
                  {"site": "syd", "reachable": false, "retired": true, "refused": null},
                  {"site": "lax", "reachable": false, "retired": false, "refused": "its log is another"}]}""");
    }
}
