package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.state.SiteClock;
import skycube.testing.Slow;
import skycube.wire.LogHistory;

@Timeout(120)
class RecoveryMessagesTest {
    private static final Now NOW = new Now(0, 0);

    @ParameterizedTest(name = "its own certificate is refused: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void aNodeThatIsLockedOutByACertificateSuggestsNoLossOfData(boolean isOwnRefused, @TempDir Path folder)
            throws Exception {
        TestKeys present = TestKeys.load(TestKeys.make(folder.resolve("present.p12")));
        TestKeys outdated = TestKeys.load(TestKeys.make(folder.resolve("outdated.p12")));
        var own = isOwnRefused
                ? new NodeTls(outdated.keys(), present.trust())
                : new NodeTls(present.keys(), outdated.trust());
        try (var port = new LogPort(new NodeTls(present.keys(), present.trust()), "far")) {
            var dialer = new PeerDialer(own, "far", "127.0.0.1", port.open("127.0.0.1", 0));
            var peer = new PeerNode(dialer, 0, new PolledTimeouts(), new SiteClock(), () -> NOW);
            var messages = new RecoveryMessages(List.of(peer), folder.resolve(Recovery.OVERRIDE));
            assertThat(messages.adviceOnUnheardPeers())
                    .as("while the peer is silent")
                    .contains(Recovery.OVERRIDE);

            while (!peer.describeTrouble().matches("(?is).*(cert|signature|anchor).*")) {
                peer.poll(
                        NOW,
                        PeerNode.Attention.URGENT,
                        new StatusRequest("near", 0, AppliedLogEnd.NONE),
                        LogHistory.EMPTY);
                Thread.sleep(20);
            }

            assertThat(messages.adviceOnUnheardPeers()).isEmpty();
            peer.close();
        }
    }
}
