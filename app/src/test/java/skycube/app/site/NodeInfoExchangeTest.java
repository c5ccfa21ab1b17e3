package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeInfoExchange;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.wire.SessionMessage.Nodes;

@Timeout(60)
class NodeInfoExchangeTest {
    @Test
    void aLeaderKnowsWhatItsFollowersRunAndWhichOfThemIsSilent(@TempDir Path folder) throws Exception {
        var cluster = SmallCluster.in(folder, true);
        NodeSetup leader = cluster.open("fra-1");
        NodeSetup follower = cluster.open("fra-2");
        try (var leadersPort = new LogPort(tlsOf(leader), "fra-1");
                var followersPort = new LogPort(tlsOf(follower), "fra-2")) {
            int port = followersPort.open("127.0.0.1", 0);
            var _ = new NodeInfoExchange(followersPort, List.of(), follower::info);
            var exchange = new NodeInfoExchange(
                    leadersPort,
                    List.of(
                            new PeerDialer(tlsOf(leader), "fra-2", "127.0.0.1", port),
                            new PeerDialer(tlsOf(leader), "fra-3", "127.0.0.1", port)),
                    leader::info);

            while (exchange.known().silent().contains("fra-2")) {
                Thread.sleep(100);
                exchange.refresh(true);
            }

            assertThat(exchange.known())
                    .isEqualTo(new Nodes(List.of(leader.info(), follower.info()), List.of("fra-3")));
        }
    }

    private static NodeTls tlsOf(NodeSetup node) {
        return new NodeTls(node.logTls().keys(), node.logTls().trust());
    }
}
