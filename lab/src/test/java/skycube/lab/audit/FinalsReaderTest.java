package skycube.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;

class FinalsReaderTest {
    @Test
    @Timeout(50) // One read alone would wait for a minute.
    void theWaitForFinalsEndsAndNamesEveryWindowWhenAHubNeverReplies() throws Exception {
        try (var silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
            var hub = new NodeHttpClient("east", URI.create("http://127.0.0.1:" + silent.getLocalPort()), "token");
            var query = new RegisteredQuery("all", "SELECT count(*) AS n FROM requests", 5_000, 5_000, 0);

            List<String> failures = new FinalsReader(List.of(hub), Duration.ZERO, new Findings())
                    .await(List.of(query), new Span(0, 200 * 5_000), Duration.ofMillis(200));

            assertThat(failures).hasSize(200).allMatch(failure -> failure.contains("at east"));
        }
    }
}
