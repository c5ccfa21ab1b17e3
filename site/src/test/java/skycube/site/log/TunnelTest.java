package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.Tunnel;

@Timeout(60)
class TunnelTest {
    private final BlockingQueue<Tunnel> served = new LinkedBlockingQueue<>();
    private LogPort server;
    private PeerDialer dialer;

    @BeforeEach
    void connect(@TempDir Path folder) throws Exception {
        TestKeys keys = TestKeys.load(TestKeys.make(folder.resolve("keys.p12")));
        var tls = new NodeTls(keys.keys(), keys.trust());
        server = new LogPort(tls, "far");
        server.offer(ConnectionPurpose.TUNNEL, Tunnel.service(served::add));
        dialer = new PeerDialer(tls, "far", "127.0.0.1", server.open("127.0.0.1", 0));
    }

    @AfterEach
    void disconnect() throws IOException {
        server.close();
    }

    @Test
    void aWriterAtEitherEndWaitsForItsReaderAndLosesNothing() throws Exception {
        Tunnel near = Tunnel.open(dialer);
        Tunnel far = served.take();

        assertCarriesWithBackPressure(near, far);
        assertCarriesWithBackPressure(far, near);
    }

    @Test
    void theOpenerHearsWhyTheOtherEndClosed() throws Exception {
        Tunnel near = Tunnel.open(dialer);
        served.take().close("the hub refused");

        assertThatThrownBy(() -> near.input().read())
                .isInstanceOf(IOException.class)
                .hasMessageContaining("the hub refused");
    }

    @Test
    void aNodeServesABoundedNumberAndTakesMoreOnceOneIsClosed() throws Exception {
        var open = new ArrayList<Tunnel>();
        var oneHasEnded = new CountDownLatch(1);
        while (open.size() < Tunnel.MAX_SERVED) {
            open.add(Tunnel.open(dialer));
            served.take().whenEnded(oneHasEnded::countDown);
        }
        assertThatThrownBy(() -> Tunnel.open(dialer).input().read()).hasMessageContaining("already serves");

        open.getFirst().close();
        oneHasEnded.await();
        Tunnel.open(dialer).output().write(7);
        assertThat(served.take().input().read()).isEqualTo(7);
    }

    private static void assertCarriesWithBackPressure(Tunnel from, Tunnel to) throws Exception {
        byte[] bytes = new byte[16 << 20];
        new SplittableRandom(1).nextBytes(bytes);
        var writing = new FutureTask<>(() -> {
            from.output().write(bytes);
            return true;
        });
        Thread.startVirtualThread(writing);

        assertThatThrownBy(() -> writing.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(to.input().readNBytes(bytes.length)).isEqualTo(bytes);
        assertThat(writing.get()).isTrue();
    }
}
