package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.http.Routes;

/** Whoever can reach a node's port needs no token to send these, so they must not fill its log. */
@Timeout(60)
class StrangersRequestsTest {
    static Stream<String> requests() {
        return Stream.of(
                "GET /console/" + "a.".repeat(30_000) + "js HTTP/1.1\r\nHost: hub\r\n\r\n",
                "GET /console/ HTTP/1.1\r\nHost: " + "a".repeat(4_000) + "\r\nHost: b\r\n\r\n");
    }

    @ParameterizedTest(name = "request {index}")
    @MethodSource("requests")
    void aMalformedRequestIsRefusedAndNotLogged(String request, @TempDir Path folder) throws IOException {
        SmallCluster cluster = SmallCluster.in(folder, false);
        var routes = new Routes();
        ConsoleFileHandler.addTo(routes);
        var logged = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        try (var _ = cluster.open("east").serve(routes);
                var socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        cluster.topology().httpOf("east").port())) {
            System.setErr(new PrintStream(logged, true, UTF_8));
            socket.getOutputStream().write(request.getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readNBytes(10), UTF_8))
                    .isEqualTo("HTTP/1.1 4");
        } finally {
            System.setErr(usual);
        }
        assertThat(logged.toString(UTF_8)).doesNotContain("aaaaaaaa", "a.a.a.a.");
    }

    @Test
    void aRequestThatFailsIsLoggedOnceHoweverOftenItComes(@TempDir Path folder) throws IOException {
        SmallCluster cluster = SmallCluster.in(folder, false);
        var routes = new Routes().add("GET", "/bug", Routes.Access.PUBLIC, _ -> {
            throw new IllegalStateException("a bug in a handler");
        });
        var logged = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        try (var _ = cluster.open("east").serve(routes)) {
            System.setErr(new PrintStream(logged, true, UTF_8));
            Web web = Web.of(cluster, "east");
            IntStream.range(0, 5)
                    .forEach(_ -> assertThat(web.get("/bug").statusCode()).isEqualTo(500));
        } finally {
            System.setErr(usual);
        }

        assertThat(logged.toString(UTF_8)).containsOnlyOnce("a bug in a handler");
    }
}
