package skycube.lab.shaper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.lab.client.Tasks;

/** A busy machine only makes a link slower, so these check how fast it must not be. */
@Timeout(60)
class LinkTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final Tasks tasks = new Tasks();
    private final Link link = new Link(8, Duration.ofMillis(100));
    private final ServerSocket echo = new ServerSocket();

    LinkTest() throws IOException {
        echo.bind(ANY_PORT);
        tasks.start(() -> {
            while (true) {
                Socket socket = echo.accept();
                tasks.start(() -> echo(socket));
            }
        });
    }

    @AfterEach
    void close() throws IOException {
        try (echo;
                link;
                tasks) {}
    }

    @Test
    void routesShareOneSqueezedBottleneckAndEveryByteIsCounted() throws Exception {
        link.squeeze(0.1);
        byte[] bytes = new byte[50_000];
        new SplittableRandom(1).nextBytes(bytes);
        long startNanos = System.nanoTime();

        try (Socket one = connect();
                Socket other = connect()) {
            tasks.start(() -> one.getOutputStream().write(bytes));
            tasks.start(() -> other.getOutputStream().write(bytes));
            assertThat(one.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
            assertThat(other.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1_100));
        assertThat(List.of(link.bytesUp(), link.bytesDown())).containsOnly(100_000L);
    }

    @Test
    void aCutIsSilentAndLosesNothingButAResetIsFelt() throws IOException {
        try (Socket socket = connect()) {
            link.cut(true);
            socket.getOutputStream().write(42);
            socket.setSoTimeout(600);
            assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            link.cut(false);
            socket.setSoTimeout(0);
            assertThat(socket.getInputStream().read()).isEqualTo(42);

            link.reset();
            assertThatThrownBy(() -> socket.getInputStream().read()).hasMessageContaining("reset");
        }
    }

    private Socket connect() throws IOException {
        InetSocketAddress address = link.route(ANY_PORT, (InetSocketAddress) echo.getLocalSocketAddress());
        return new Socket(address.getAddress(), address.getPort());
    }

    private static void echo(Socket socket) {
        try (socket) {
            socket.getInputStream().transferTo(socket.getOutputStream());
        } catch (IOException reset) {
            // One test does that on purpose.
        }
    }
}
