package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.site.log.TestKeys;

/** A node closes its log port whenever it adopts a checkpoint, while its peers go on dialling. */
class LogPortShutdownTest {
    @TempDir
    Path folder;

    /** The moment cannot be chosen, so it is tried often. */
    @Test
    void thePortClosesThoughHandshakesAreJustEnding() throws Exception {
        TestKeys keys = TestKeys.load(TestKeys.make(folder.resolve("keys.p12")));
        var tls = new NodeTls(keys.keys(), keys.trust());
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            Server port = tls.server(
                            "127.0.0.1",
                            0,
                            ServerServiceDefinition.builder("none").build())
                    .start();
            List<ManagedChannel> peers = Stream.generate(() -> tls.channel("127.0.0.1", port.getPort()))
                    .limit(4)
                    .toList();
            try {
                peers.forEach(peer -> peer.getState(true));
                LockSupport.parkNanos(random.nextInt(1 << random.nextInt(19, 24)));

                assertThat(port.shutdownNow().awaitTermination(60, TimeUnit.SECONDS))
                        .isTrue();
            } finally {
                peers.forEach(ManagedChannel::shutdownNow);
            }
        }
    }
}
