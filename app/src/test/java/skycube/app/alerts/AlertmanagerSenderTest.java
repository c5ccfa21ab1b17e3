package skycube.app.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.SystemClock;
import skycube.app.http.Json;
import skycube.app.topology.AlertmanagerUrl;
import skycube.hub.alerts.Alert;
import skycube.hub.alerts.AlertOutbox;

@Timeout(60)
class AlertmanagerSenderTest {
    /** The server begins a reply and never ends it. */
    private static final int HANGS = 0;

    private final AlertOutbox outbox = new AlertOutbox(1, SystemClock.now());
    private final Queue<Integer> replies = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<String> requests = new LinkedBlockingQueue<>();
    private HttpServer server;
    private AlertmanagerSender sender;
    private Thread thread;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::reply);
        server.start();
        var url = AlertmanagerUrl.parse(
                "http://pager:p%40ss@127.0.0.1:" + server.getAddress().getPort() + "/team/");
        sender = new AlertmanagerSender(outbox, 0, url, URI.create("https://east.example:7000"), 3_000);
        thread = Thread.startVirtualThread(sender);
    }

    @AfterEach
    void stop() {
        thread.interrupt();
        server.stop(0);
    }

    @Test
    void anAlertIsSentAgainAfterAReplyThatHangsAndAfterAnError() throws InterruptedException {
        replies.addAll(List.of(HANGS, 503));

        fire("first");

        String expected = "/team/api/v2/alerts Basic cGFnZXI6cEBzcw== [first]";
        assertThat(List.of(requests.take(), requests.take(), requests.take())).containsOnly(expected);
        assertThat(sender.status().failures()).isGreaterThanOrEqualTo(2);
        assertThat(sender.status().url()).doesNotContain("pager");
    }

    @Test
    void anAlertThatIsRefusedHoldsUpNoOther() throws InterruptedException {
        replies.add(400);
        fire("refused");
        requests.take();

        fire("second");

        assertThat(requests.take()).endsWith("[second]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "alertmanager:9093",
                "ftp://u:secret@a",
                "http://",
                "http://u:secret@a:99999",
                "http://a/#/alerts",
                "http://u:secret@a b"
            })
    void aUrlThatIsNoBaseUrlIsRefusedWithoutShowingItsPassword(String text) {
        assertThatThrownBy(() -> AlertmanagerUrl.parse(text))
                .hasMessageContaining("base URL")
                .hasMessageNotContaining("secret");
    }

    private void fire(String name) {
        var alert = new Alert(
                new TreeMap<>(Map.of("alertname", name)), Alert.State.FIRING, new TreeMap<>(), 0, 0, Set.of());
        outbox.setFiring(name, List.of(alert), SystemClock.now());
    }

    private void reply(HttpExchange exchange) throws IOException {
        Integer status = replies.poll();
        requests.add("%s %s %s"
                .formatted(
                        exchange.getRequestURI(),
                        exchange.getRequestHeaders().getFirst("Authorization"),
                        Json.MAPPER.readTree(exchange.getRequestBody()).findValuesAsText("alertname")));
        if (status != null && status == HANGS) {
            exchange.sendResponseHeaders(200, 100);
        } else {
            exchange.sendResponseHeaders(status == null ? 200 : status, -1);
            exchange.close();
        }
    }
}
