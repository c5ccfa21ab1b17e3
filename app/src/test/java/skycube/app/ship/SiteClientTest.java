package skycube.app.ship;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SiteClientTest {
    @Test
    void aBatchThatNeedsLongerThanTheUsualTimeoutGetsThroughInTheEnd() throws Exception {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                Thread.sleep(300);
                exchange.sendResponseHeaders(200, -1);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
        try (var http = HttpClient.newHttpClient()) {
            var url = new URI(
                    "http",
                    null,
                    server.getAddress().getHostString(),
                    server.getAddress().getPort(),
                    "/",
                    null,
                    null);
            var client = new SiteClient(http, url, "token", Duration.ofMillis(100));
            var batch = ShipperCheckpoint.ofOneBatch("ship-1", 1, "fra", new byte[200_000]);

            int status = 0;
            for (int attempts = 0; attempts < 12 && status == 0; attempts++) {
                status = client.post(batch).status();
            }

            assertThat(status).isEqualTo(200);
        } finally {
            server.stop(0);
        }
    }
}
