package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.site.log.TestKeys;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.RpcClient;
import skycube.site.log.port.RpcServer;
import skycube.testing.Slow;

/** A node ends the connections to its log port whenever it adopts a checkpoint, while its peers go on dialling. */
class LogPortShutdownTest {
    @TempDir
    Path folder;

    /** The moment cannot be chosen, so it is tried often. */
    @Test
    @Slow
    void thePortClosesThoughHandshakesAreJustEnding() throws Exception {
        TestKeys keys = TestKeys.load(TestKeys.make(folder.resolve("keys.p12")));
        var tls = new NodeTls(keys.keys(), keys.trust());
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            var port = new LogPort(tls, "node");
            port.offer(ConnectionPurpose.CALLS, new RpcServer((_, _) -> new CompletableFuture<>()));
            var dialer = new PeerDialer(tls, "node", "127.0.0.1", port.open("127.0.0.1", 0));
            List<CompletableFuture<byte[]>> calls = Stream.generate(() -> new RpcClient(dialer).call(0, new byte[0]))
                    .limit(4)
                    .toList();
            LockSupport.parkNanos(random.nextInt(1 << random.nextInt(19, 24)));
            try (port) {
                if (round % 2 == 0) {
                    port.close();
                } else {
                    port.withdraw(ConnectionPurpose.CALLS);
                }

                assertThat(calls)
                        .allSatisfy(call -> assertThatThrownBy(() -> call.get(60, TimeUnit.SECONDS))
                                .hasCauseInstanceOf(IOException.class));
            }
        }
    }
}
