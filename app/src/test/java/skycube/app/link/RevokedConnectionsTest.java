package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.http.Routes;
import skycube.app.security.CertificateChanges;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.RpcClient;
import skycube.site.log.port.RpcServer;

@Timeout(60)
class RevokedConnectionsTest {
    private SmallCluster cluster;
    private CertificateChanges changes;

    @BeforeEach
    void provision(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, true);
        changes = new CertificateChanges(cluster.topology(), cluster.file());
    }

    @Test
    void aHubEndsTheLinkOfARevokedNodeAndKeepsTheOthers() throws Exception {
        NodeSetup east = cluster.open("east");
        try (var hub = new Peer(east);
                var revoked = new Peer(cluster.open("fra-1"));
                var other = new Peer(cluster.open("gru-1"))) {
            revoked.dial("east", new byte[1]);
            var lasting = other.dial("east", new byte[1]);
            hub.heard.take();
            hub.heard.take();

            revokeWithoutHandingOut("fra-1");
            east.credentials().refresh();

            assertThat(revoked.heard.take().message()).isNull();
            assertThat(hub.heard.take().message()).isNull();
            revoked.dial("east", new byte[1]);
            assertThat(revoked.heard.take().message()).isNull();
            other.send(lasting, new byte[] {7});
            assertThat(hub.heard.take().message()).containsExactly(7);
        }
    }

    @Test
    void atTheLogPortOnlyCallsFromBeforeTheRenewalEndWithTheRevokedCertificate() throws Exception {
        NodeSetup caller = cluster.open("fra-1");
        NodeSetup server = cluster.open("fra-2");
        BlockingQueue<CompletableFuture<byte[]>> replies = new LinkedBlockingQueue<>();
        try (var port = new LogPort(tlsOf(server), "fra-2");
                var channel =
                        new RpcClient(new PeerDialer(tlsOf(caller), "fra-2", "127.0.0.1", port.open("127.0.0.1", 0)))) {
            port.offer(ConnectionPurpose.CALLS, new RpcServer((_, _) -> {
                var reply = new CompletableFuture<byte[]>();
                replies.add(reply);
                return reply;
            }));
            var earlier = channel.call(0, new byte[0]);
            replies.take();

            changes.revoke("fra-1");
            caller.credentials().refresh();
            var later = channel.call(0, new byte[0]);
            var laterReply = replies.take();
            server.credentials().refresh();

            assertThatThrownBy(earlier::get).hasCauseInstanceOf(IOException.class);
            laterReply.complete(new byte[] {7});
            assertThat(later.get()).containsExactly(7);
        }
    }

    @Test
    void anHttpsClientLeavesARevokedServerAlthoughItsConnectionIsBusy() throws Exception {
        try (var _ = cluster.open("fra-1").serve(new Routes().health(() -> "leader"))) {
            Web client = Web.of(cluster, "fra-1");
            assertThat(client.get("/health").statusCode()).isEqualTo(200);

            revokeWithoutHandingOut("fra-1");
            while (catchThrowable(() -> client.get("/health")) == null) {
                Thread.sleep(50);
            }

            assertThatThrownBy(() -> client.get("/health")).hasMessageContaining("of fra-1 is revoked");
        }
    }

    /** A running node keeps its certificate while its file is missing. */
    private void revokeWithoutHandingOut(String node) throws IOException {
        changes.revoke(node);
        Files.delete(cluster.secrets().credential(node));
        Files.delete(cluster.secrets().httpsCredential(node));
    }

    private static NodeTls tlsOf(NodeSetup node) {
        return new NodeTls(node.logTls().keys(), node.logTls().trust());
    }
}
