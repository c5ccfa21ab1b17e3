package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.SmallCluster;
import skycube.app.http.Routes;
import skycube.app.security.Tls;
import skycube.testing.Slow;

@Timeout(60)
class HangUpWatchTest {
    @ParameterizedTest(name = "HTTPS: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void longWorkLearnsThatItsClientHasGoneAndNotBefore(boolean isHttps, @TempDir Path folder) throws Exception {
        SmallCluster cluster = SmallCluster.in(folder, isHttps);
        var condition = new CompletableFuture<BooleanSupplier>();
        var ended = new CompletableFuture<Boolean>();
        var routes = new Routes().add("POST", "/wait", Routes.Access.PUBLIC, call -> {
            call.json();
            HangUpWatch.await(0, call::hasHungUp, isAbandoned -> {
                condition.complete(isAbandoned);
                while (!isAbandoned.getAsBoolean()) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
                }
                return ended.complete(true);
            });
        });
        SocketFactory sockets = isHttps
                ? Tls.forClients(cluster.secrets().authorityCertificate()).getSocketFactory()
                : SocketFactory.getDefault();
        try (var _ = cluster.open("east").serve(routes)) {
            try (Socket socket = sockets.createSocket(
                    InetAddress.getLoopbackAddress(),
                    cluster.topology().httpOf("east").port())) {
                socket.getOutputStream()
                        .write("POST /wait HTTP/1.1\r\nHost: hub\r\nContent-Length: 2\r\n\r\n{}".getBytes(UTF_8));
                BooleanSupplier isAbandoned = condition.get();
                Thread.sleep(200);
                assertThat(isAbandoned.getAsBoolean()).isFalse();
            }
            assertThat(ended.get(20, TimeUnit.SECONDS)).isTrue();
        }
    }
}
