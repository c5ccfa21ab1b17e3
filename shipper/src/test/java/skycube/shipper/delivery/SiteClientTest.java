package skycube.shipper.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SiteClientTest {
    private static final Batch BATCH = new Batch("ship-1", 1, "fra", new byte[200_000]);

    private final HttpClient http = HttpClient.newHttpClient();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);

    private volatile boolean isCuttingOff;

    SiteClientTest() throws IOException {}

    @AfterEach
    void stop() {
        server.stop(0);
        http.shutdownNow();
    }

    @Test
    void aBatchThatNeedsLongerThanTheUsualTimeoutGetsThroughInTheEnd() throws Exception {
        SiteClient client = clientOfNodeThatTakes(Duration.ofMillis(300));
        loadHttpClasses();

        int status = 0;
        for (int attempts = 0; attempts < 12 && status == 0; attempts++) {
            status = client.post(BATCH).status();
        }

        assertThat(status).isEqualTo(200);
    }

    @Test
    void aBatchGetsThroughThoughEveryReceiptArrivesWhileOtherNodesAreTried() throws Exception {
        SiteClient client = clientOfNodeThatTakes(Duration.ofMillis(300));
        loadHttpClasses();

        int status = 0;
        for (int attempts = 0; attempts < 12 && status == 0; attempts++) {
            status = client.post(BATCH).status();
            Thread.sleep(status == 0 ? 1_000 : 0);
        }

        assertThat(status).isEqualTo(200);
    }

    @Test
    void aPausedNodeGetsNoMoreThanTheUsualTimeoutHoweverOftenItIsTried() throws InterruptedException {
        SiteClient client = clientOfNodeThatTakes(Duration.ofMinutes(1));

        for (int attempts = 0; attempts < 5; attempts++) {
            assertThat(client.post(BATCH).detail()).endsWith("no reply in 100 ms");
        }
    }

    @Test
    void requestsThatAreSentTogetherDoNotWaitForAPausedNode() throws InterruptedException {
        SiteClient client = clientOfNodeThatTakes(Duration.ofMinutes(2));

        assertThat(client.postTogether(List.of(BATCH, BATCH)))
                .extracting(RetryingSender.Reply::status)
                .containsExactly(0, 0);
    }

    /** A node cuts off a slow body. Copies that went on sharing the way would all be cut off, for ever. */
    @Test
    void afterARequestWasCutOffLateTheNextIsGivenTimeToGoAlone() throws InterruptedException {
        isCuttingOff = true;
        SiteClient client = clientOfNodeThatTakes(Duration.ofSeconds(1));
        while (client.post(BATCH).detail().contains("no reply in")) {
            Thread.sleep(100);
        }

        assertThat(client.post(BATCH).detail()).doesNotEndWith("no reply in 100 ms");
    }

    @Test
    void aRequestThatFailedWhileOtherNodesWereTriedDoesNotUseUpThisNodesTurn() throws InterruptedException {
        isCuttingOff = true;
        SiteClient client = clientOfNodeThatTakes(Duration.ofSeconds(1));
        client.post(BATCH);
        Thread.sleep(2_500);
        isCuttingOff = false;

        assertThat(client.post(BATCH).detail()).doesNotContain("IOException");
    }

    @Test
    void aRequestThatEndedLateEarnsNoLongerWaitOnceAnotherNodeHasTakenTheBatch() throws InterruptedException {
        isCuttingOff = true;
        SiteClient client = clientOfNodeThatTakes(Duration.ofSeconds(1));
        while (client.post(BATCH).detail().contains("no reply in")) {
            Thread.sleep(100);
        }

        client.abandon();

        assertThat(client.post(BATCH).detail()).endsWith("no reply in 100 ms");
    }

    /** A JVM's first request can take longer than all of a test's attempts. */
    private void loadHttpClasses() throws IOException, InterruptedException {
        http.send(
                HttpRequest.newBuilder(url())
                        .POST(BodyPublishers.ofByteArray(BATCH.body()))
                        .build(),
                BodyHandlers.ofString());
    }

    private URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    }

    private SiteClient clientOfNodeThatTakes(Duration delay) {
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                Thread.sleep(delay);
                if (!isCuttingOff) {
                    exchange.sendResponseHeaders(200, -1);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
        return new SiteClient(http, url(), "token", Duration.ofMillis(100));
    }
}
