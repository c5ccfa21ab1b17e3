package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.security.Authority;
import skycube.app.security.Credential;
import skycube.app.security.Identity;
import skycube.app.security.Provisioning;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;
import skycube.app.topology.Address;
import skycube.app.topology.Topology;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.wire.Connection;
import skycube.wire.Fleet;

@Timeout(60)
class LinkSecurityTest {
    private static final Identity FRA_1 = new Identity(Identity.Role.SITE, "fra", "fra-1");
    private static final Duration A_DAY = Duration.ofDays(1);

    private SmallCluster cluster;
    private Peer hub;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, false);
        hub = new Peer(cluster.open("east"));
    }

    @AfterEach
    void stop() throws IOException {
        hub.close();
    }

    @Test
    void aNodeSpeaksForTheSiteInItsCertificateAndAHubForItself() throws Exception {
        for (var expected :
                Map.of("fra-3", "fra", "gru-1", "gru", "west", "west").entrySet()) {
            try (var peer = new Peer(cluster.open(expected.getKey()))) {
                peer.dial("east", new byte[1]);
                Peer.Heard heard = hub.heard.take();
                assertThat(heard.connection().peer()).isEqualTo(expected.getValue());
                hub.onLoop(heard.connection()::close);
            }
        }
    }

    @Test
    void aClientWithoutACertificateIsRefused() throws Exception {
        var context = SSLContext.getInstance("TLS");
        context.init(
                new KeyManager[0], new TrustManager[] {showing(valid(FRA_1)).trust()}, null);

        assertRefused(context);
    }

    @Test
    void aCertificateFromAnotherAuthorityIsRefused() {
        assertRefused(showing(Authority.create(cluster.id(), Instant.now()).issue(FRA_1, Instant.now(), A_DAY))
                .context());
    }

    @Test
    void anExpiredCertificateIsRefused() {
        assertRefused(showing(cluster.authority().issue(FRA_1, Instant.now().minus(A_DAY.multipliedBy(2)), A_DAY))
                .context());
    }

    @Test
    void aCertificateThatANodeSignedIsRefused() {
        assertRefused(showing(new Authority(valid(FRA_1))
                        .issue(new Identity(Identity.Role.SITE, "gru", "gru-1"), Instant.now(), A_DAY))
                .context());
    }

    @Test
    void namesOutsideTheTopologyAreRefused() {
        assertRefused(
                showing(valid(new Identity(Identity.Role.SITE, "gru", "fra-1"))).context());

        assertRefused(
                showing(valid(new Identity(Identity.Role.SITE, "west", "west"))).context());
        assertRefused(showing(valid(Identity.hub("east"))).context());
        assertRefused(showing(Credential.read(cluster.secrets().httpsCredential("west")))
                .context());
    }

    @Test
    void aRemovedHubIsLetInSoThatItCanBeToldButAnUnknownOneIsNot() throws Exception {
        Fleet present = Fleet.draft(cluster.topology().layout(), 1);
        Fleet earlier = present.withHubs(List.of(new Fleet.Hub("east", 1), new Fleet.Hub("north", 1)));
        var trust = cluster.open("east")
                .linkTls(() -> present.succeeding(earlier, 3))
                .trust();

        trust.checkClientTrusted(
                new X509Certificate[] {valid(Identity.hub("north")).certificate()}, "EC");
        assertThatThrownBy(() -> trust.checkClientTrusted(
                        new X509Certificate[] {valid(Identity.hub("south")).certificate()}, "EC"))
                .isInstanceOf(CertificateException.class);
    }

    @Test
    void aSiteThatNeitherTheFileNorTheFleetListsIsLetInSoThatItCanBeTold() {
        var trust = cluster.open("east")
                .linkTls(() -> Fleet.draft(cluster.topology().layout(), 1))
                .trust();
        var chain = new X509Certificate[] {
            valid(new Identity(Identity.Role.SITE, "syd", "syd-1")).certificate()
        };

        assertThatCode(() -> trust.checkClientTrusted(chain, "EC")).doesNotThrowAnyException();
    }

    @Test
    void plainTextIsRefused() throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(new ByteWriter().bytes(new byte[100]).toArray());
            assertThatThrownBy(() -> socket.getInputStream().readNBytes(1_000)).isInstanceOf(IOException.class);
        }
        assertThat(hub.heard).isEmpty();
    }

    @Test
    void aDialerSendsNothingToTheWrongHub() throws Exception {
        NodeSetup node = cluster.open("fra-1");
        var westAtEast = new Topology.Hub(
                "west",
                new Address("127.0.0.1", 1),
                cluster.topology().hub("east").link(),
                Optional.empty(),
                Map.of());
        Topology real = cluster.topology();
        var misled = new Topology(
                real.secrets(),
                false,
                false,
                real.schema(),
                real.rollUpMarks(),
                real.retention(),
                List.of(westAtEast),
                real.sites(),
                List.of());

        try (var site = new Peer(new NodeSetup(misled, node.identity(), node.credentials(), node.data(), null))) {
            Connection dialed = site.dial("west", new byte[1]);

            assertThat(site.heard.take()).isEqualTo(new Peer.Heard(dialed, null));
            assertThat(hub.heard).isEmpty();
        }
    }

    @Test
    void aRenewedCertificateIsShownWithoutARestart() throws Exception {
        Tls client = showing(valid(FRA_1));
        var before = Handshake.perform(client.context(), connect(), true)
                .getSession()
                .getPeerCertificates()[0];

        Provisioning.fill(cluster.topology(), cluster.id(), A_DAY, true);

        var after = Handshake.perform(client.context(), connect(), true)
                .getSession()
                .getPeerCertificates();
        assertThat(after)
                .containsExactly(Credential.readCertificate(cluster.secrets().credential("east")))
                .doesNotContain(before);
    }

    @Test
    void strangersWhoHoldSocketsOpenDoNotKeepASiteOut() throws Exception {
        var strangers = new ArrayList<Socket>();
        try (var site = new Peer(cluster.open("fra-1"))) {
            for (int i = 0; i < 1_200; i++) {
                strangers.add(connect());
            }
            site.dial("east", new byte[1]);

            assertThat(hub.heard.take().connection().peer()).isEqualTo("fra");
        } finally {
            strangers.forEach(Handshake::drop);
        }
    }

    @Test
    void aNodeThatOpensTooManyLinksLosesItsOldest() throws Exception {
        SSLContext node = new Tls(cluster.secrets(), cluster.secrets().credential("fra-1"), _ -> true).context();
        var links = new ArrayList<SSLSocket>();
        for (int i = 0; i <= NodeLinkLimiter.MAX_LINKS; i++) {
            links.add(Handshake.perform(node, connect(), true));
            links.getLast().getOutputStream().write(new byte[] {1, 42});
            hub.heard.take();
        }

        links.getFirst().setSoTimeout(10_000);
        assertThatThrownBy(() -> links.getFirst().getInputStream().read()).isInstanceOf(SocketException.class);
        links.forEach(Handshake::drop);
    }

    @Test
    void aSitesNodeThatHoldsLargeMessagesUnfinishedLosesLinks() throws Exception {
        SSLContext node = new Tls(cluster.secrets(), cluster.secrets().credential("fra-1"), _ -> true).context();
        byte[] unfinished = new ByteWriter()
                .varint(TlsConnection.MAX_MESSAGE_BYTES)
                .raw(new byte[17 << 20], 0, 17 << 20)
                .toArray();
        var links = new ArrayList<SSLSocket>();
        for (int i = 0; i < 3; i++) {
            links.add(Handshake.perform(node, connect(), true));
            links.getLast().getOutputStream().write(unfinished);
        }
        links.getFirst().setSoTimeout(10_000);

        assertThatThrownBy(() -> links.getFirst().getInputStream().read()).isInstanceOf(SocketException.class);
        links.forEach(Handshake::drop);
    }

    @Test
    void aSitesNodeGetsNewLinksOnlySoFast() {
        var links = new NodeLinkLimiter(FRA_1);

        assertThat(IntStream.range(0, 1_000)
                        .filter(_ -> links.admitsAnother(new Now(0, 0)))
                        .count())
                .isEqualTo(NodeLinkLimiter.MAX_NEW_LINKS_AT_ONCE);
        assertThat(links.admitsAnother(new Now(300, 0))).isTrue();
    }

    private void assertRefused(SSLContext client) {
        assertThatThrownBy(() -> {
                    try (SSLSocket socket = Handshake.perform(client, connect(), true)) {
                        socket.getOutputStream().write(new byte[] {1, 42});
                        if (socket.getInputStream().read() < 0) {
                            throw new EOFException();
                        }
                    }
                })
                .isInstanceOf(IOException.class);
        hub.onLoop(() -> {});
        assertThat(hub.heard).isEmpty();
    }

    private Credential valid(Identity identity) {
        return cluster.authority().issue(identity, Instant.now(), A_DAY);
    }

    private Tls showing(Credential credential) {
        Path file = cluster.folder().resolve("shown.pem");
        SecretsFolder.write(file, credential.pem());
        return new Tls(cluster.secrets(), file, _ -> true);
    }

    private Socket connect() throws IOException {
        return new Socket("127.0.0.1", cluster.topology().hub("east").link().port());
    }
}
