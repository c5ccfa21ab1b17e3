package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.SmallCluster;
import skycube.app.SystemClock;
import skycube.app.security.Tls;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.testing.Slow;
import skycube.wire.Connection;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.MessageCodec;
import skycube.wire.SessionMessage;

@Timeout(60)
class LinkLoopTest {
    private static final byte[] HELLO = {1, 2, 3};

    private SmallCluster cluster;
    private Peer hub;
    private Peer site;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, false);
        hub = new Peer(cluster.open("east"));
        site = new Peer(cluster.open("fra-2"));
    }

    @AfterEach
    void stop() throws IOException {
        hub.close();
        site.close();
    }

    @Test
    void messagesOfEverySizeArriveWholeAndInOrderBothWays() throws Exception {
        var random = new SplittableRandom(1);
        byte[][] messages = IntStream.of(
                        0, 1, 127, 128, 16_383, 16_384, 16_385, 3_000_000, TlsConnection.MAX_MESSAGE_BYTES, 5)
                .mapToObj(byte[]::new)
                .peek(random::nextBytes)
                .toArray(byte[][]::new);

        Connection dialed = site.dial("east", messages);

        for (byte[] message : messages) {
            Peer.Heard heard = hub.heard.take();
            assertThat(heard.connection().peer()).isEqualTo("fra");
            hub.send(heard.connection(), heard.message());
            assertThat(Arrays.mismatch(site.heard.take().message(), message)).isEqualTo(-1);
        }
        assertThat(dialed.heardAt()).isBetween(0L, SystemClock.elapsed());
    }

    @Test
    void aPulseCanLeaveWhileATurnIsUnderWayButNeverAsALinksFirst() throws Exception {
        site.dial("east", HELLO);
        var accepted = (TlsConnection) hub.heard.take().connection();
        accepted.pulseIf(_ -> true);
        hub.send(accepted, HELLO);
        assertThat(site.heard.take().message()).isEqualTo(HELLO);

        var turnBegins = new CompletableFuture<Boolean>();
        var turnEnds = new CompletableFuture<Boolean>();
        var _ = hub.loop.submit(_ -> turnBegins.complete(true) && turnEnds.join());
        turnBegins.join();
        accepted.pulseIf(_ -> true);
        assertThat(MessageCodec.decode(site.heard.take().message())).isEqualTo(new SessionMessage.Pulse());
        turnEnds.complete(true);
    }

    @Test
    void aFrameGetsItsReceiptWhileATurnIsUnderWay() throws Exception {
        Connection dialed = site.dial("east", HELLO);
        Connection accepted = hub.heard.take().connection();
        accepted.sendReceipts();
        hub.send(accepted, HELLO);
        assertThat(site.heard.take().message()).isEqualTo(HELLO);
        var turnBegins = new CompletableFuture<Boolean>();
        var turnEnds = new CompletableFuture<Boolean>();
        var _ = hub.loop.submit(_ -> turnBegins.complete(true) && turnEnds.join());
        turnBegins.join();

        var progress = new FrameMessage.Progress(0, 0, 0, 0, 0, 0);
        site.send(
                dialed,
                HELLO,
                MessageCodec.encode(new FrameMessage.EncodedFrame(
                        new FrameChainId(1, 0),
                        1,
                        FrameMessage.Role.LEAD,
                        progress,
                        Optional.empty(),
                        new byte[10_000])));

        var receipt =
                (SessionMessage.Arrived) MessageCodec.decode(site.heard.take().message());
        turnEnds.complete(true);
        assertThat(receipt.count()).isEqualTo(1);
        assertThat(receipt.waits()).hasSize(1);
    }

    @Test
    void allThatOneTurnSendsIsOneWrite() throws Exception {
        site.dial("east", HELLO, HELLO, HELLO);
        for (int i = 0; i < 3; i++) {
            hub.heard.take();
        }
        while (site.loop.counters().writes.sum() == 0) {
            Thread.sleep(1);
        }

        assertThat(site.loop.counters().bytesSent.sum()).isEqualTo(3 * (1 + HELLO.length));
    }

    @Test
    void onlyTheOtherEndHearsOfAClose() throws Exception {
        Connection dialed = site.dial("east", HELLO);
        Connection accepted = hub.heard.take().connection();

        site.onLoop(dialed::close);

        assertThat(hub.heard.take()).isEqualTo(new Peer.Heard(accepted, null));
        site.onLoop(() -> {});
        assertThat(site.heard).isEmpty();
    }

    @Test
    void aHubThatIsDownShowsAsAClose() throws Exception {
        Connection dialed = site.dial("west", HELLO);

        assertThat(site.heard.take()).isEqualTo(new Peer.Heard(dialed, null));
        assertThat(dialed.heardAt()).isEqualTo(Now.LONG_AGO);
    }

    @Test
    @Slow
    void aSilentAddressHarmsNoOtherLinkAndTimesOut() throws Exception {
        try (var _ =
                new ServerSocket(cluster.topology().hub("west").link().port(), 1, InetAddress.getLoopbackAddress())) {
            Connection stuck = site.dial("west", HELLO);
            site.dial("east", HELLO);

            assertThat(hub.heard.take().message()).isEqualTo(HELLO);
            assertThat(site.heard.take()).isEqualTo(new Peer.Heard(stuck, null));
        }
    }

    @Test
    void aPeerThatStopsReadingNeverBlocksTheLoopAndIsDroppedInTheEnd() throws Exception {
        try (SSLSocket deaf = connectByHand()) {
            deaf.getOutputStream().write(new byte[] {1, 42});
            Connection accepted = hub.heard.take().connection();

            while (hub.heard.isEmpty()) {
                hub.send(accepted, new byte[4 << 20]);
            }

            assertThat(hub.heard.take()).isEqualTo(new Peer.Heard(accepted, null));
        }
    }

    @Test
    void aMessageOverTheLimitEndsItsConnectionAlone() throws Exception {
        try (SSLSocket greedy = connectByHand()) {
            greedy.getOutputStream()
                    .write(new ByteWriter()
                            .bytes(HELLO)
                            .varint(TlsConnection.MAX_MESSAGE_BYTES + 1)
                            .toArray());

            assertThat(hub.heard.take().message()).isEqualTo(HELLO);
            assertThat(hub.heard.take().message()).isNull();
        }
        site.dial("east", HELLO);
        assertThat(hub.heard.take().message()).isEqualTo(HELLO);
    }

    @Test
    void sendingAMessageOverTheLimitEndsItsConnectionAlone() throws Exception {
        Connection dialed = site.dial("east");
        site.loop.submit(_ -> {
            dialed.send(new byte[TlsConnection.MAX_MESSAGE_BYTES + 1]);
            return true;
        });

        assertThat(site.heard.take()).isEqualTo(new Peer.Heard(dialed, null));
        site.dial("east", HELLO);
        assertThat(hub.heard.take().message()).isEqualTo(HELLO);
    }

    @Test
    void aFailureOnAMessageEndsItsConnectionAlone() throws Exception {
        Connection dialed = site.dial("east", Peer.FATAL, HELLO);

        assertThat(site.heard.take()).isEqualTo(new Peer.Heard(dialed, null));
        assertThat(hub.failure).isNotDone();
        assertThat(hub.heard.take().message()).isNull();
        site.dial("east", HELLO);
        assertThat(hub.heard.take().message()).isEqualTo(HELLO);
    }

    @Test
    void theBytesOfAnUnfinishedMessageCountAsHearing() throws Exception {
        try (SSLSocket slow = connectByHand()) {
            slow.getOutputStream().write(new byte[] {1, 42});
            Connection accepted = hub.heard.take().connection();

            sendUntilHeard(slow, accepted, new byte[] {100, 42});

            assertThat(hub.heard).isEmpty();
        }
    }

    @Test
    void aMessageThatWaitsForTheLoopKeepsItsTimeOfArrivalWhileLaterBytesAreHeard() throws Exception {
        try (SSLSocket sender = connectByHand()) {
            sender.getOutputStream().write(new byte[] {1, 42});
            Connection accepted = hub.heard.take().connection();
            var isBusy = new CompletableFuture<Boolean>();
            var turnEnds = new CompletableFuture<Boolean>();
            var _ = hub.loop.submit(_ -> isBusy.complete(true) && turnEnds.join());
            isBusy.join();

            sendUntilHeard(sender, accepted, new byte[] {0});
            sendUntilHeard(sender, accepted, new byte[] {100});
            turnEnds.complete(true);
            hub.heard.take();

            assertThat(hub.loop.submit(_ -> accepted.messageArrival().latest()).get())
                    .isLessThan(accepted.heardAt());
        }
    }

    @Test
    void anIdleLoopStillPollsAndAnExceptionEndsIt() throws Exception {
        while (hub.polls.get() < 3) {
            Thread.sleep(10);
        }
        var broken = new IllegalStateException("an invariant");

        hub.loop.submit(_ -> {
            throw broken;
        });

        assertThat(hub.failure.get()).isSameAs(broken);
    }

    @Test
    void aPeerWithManyCostlyMessagesDoesNotKeepAnothersWaiting() throws Exception {
        var handled = new AtomicInteger();
        var handledBeforeOther = new CompletableFuture<Integer>();
        hub.onLoop(() -> {
            for (int i = 0; i < 300; i++) {
                hub.loop.post("fra", (_, _) -> {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
                    handled.incrementAndGet();
                });
            }
            hub.loop.post("gru", (_, _) -> handledBeforeOther.complete(handled.get()));
        });

        assertThat(handledBeforeOther.get()).isLessThan(10);
    }

    private static void sendUntilHeard(SSLSocket sender, Connection receiver, byte[] bytes) throws Exception {
        long before = receiver.heardAt();
        Thread.sleep(5);
        sender.getOutputStream().write(bytes);
        while (receiver.heardAt() == before) {
            Thread.sleep(1);
        }
    }

    private SSLSocket connectByHand() throws IOException {
        var tls = new Tls(cluster.secrets(), cluster.secrets().credential("gru-1"), _ -> true);
        return Handshake.perform(
                tls.context(),
                new Socket("127.0.0.1", cluster.topology().hub("east").link().port()),
                true);
    }
}
