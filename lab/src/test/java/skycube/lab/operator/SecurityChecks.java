package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import skycube.app.security.Authority;
import skycube.app.security.Credential;
import skycube.app.security.Identity;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;
import skycube.app.topology.Address;

/** What only real nodes can show. The link port and the tokens have tests of their own in module app. */
abstract class SecurityChecks {
    private static final Identity PEER = new Identity(Identity.Role.SITE, "s0", "s0-2");
    private static final Duration A_DAY = Duration.ofDays(1);

    private final Stage stage = OperatorTest.stage();

    @Test
    void aLogPortTakesTheNodesOfItsOwnSiteAndNobodyElse() throws Exception {
        SecretsFolder secrets = stage.secrets();
        var authority = new Authority(Credential.read(secrets.authorityKey()));
        Instant now = Instant.now();

        assertThat(logPortTakes(showing(authority.issue(PEER, now, A_DAY)))).isTrue();

        assertThat(logPortTakes(Tls.forClients(secrets.authorityCertificate())))
                .as("none")
                .isFalse();
        assertThat(logPortTakes(showing(
                        Authority.create(secrets.cluster().orElseThrow(), now).issue(PEER, now, A_DAY))))
                .as("foreign")
                .isFalse();
        assertThat(logPortTakes(showing(authority.issue(PEER, now.minus(A_DAY.multipliedBy(2)), A_DAY))))
                .as("expired")
                .isFalse();
        assertThat(logPortTakes(showing(Credential.read(secrets.credential("s1-1")))))
                .as("another site")
                .isFalse();
        assertThat(logPortTakes(showing(Credential.read(secrets.credential("east")))))
                .as("a hub")
                .isFalse();
    }

    @Test
    void noLogHoldsASecret() throws IOException {
        try (Stream<Path> logs = Files.list(stage.folder.resolve("logs"))) {
            for (Path log : logs.toList()) {
                assertThat(Files.readString(log))
                        .doesNotContain(
                                "PRIVATE KEY",
                                stage.hub("east").token(),
                                SecretsFolder.read(stage.secrets().ingestToken()));
            }
        }
    }

    /** A server that takes a client replies to its first message, even to one that names no node. */
    private boolean logPortTakes(SSLContext client) throws IOException {
        Address log =
                stage.cluster.clients().topology().site("s0").nodes().getFirst().log();
        byte[] emptyMessage = new byte[9];
        try (var socket = (SSLSocket) client.getSocketFactory().createSocket(log.host(), log.port())) {
            var parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"skycube-log/1"});
            socket.setSSLParameters(parameters);
            try {
                socket.getOutputStream().write(emptyMessage);
                return socket.getInputStream().read() >= 0;
            } catch (IOException _) {
                return false;
            }
        }
    }

    private SSLContext showing(Credential credential) throws IOException {
        Path file = Files.createTempFile(stage.folder, "shown", ".pem");
        SecretsFolder.write(file, credential.pem());
        return new Tls(stage.secrets(), file, _ -> true).context();
    }
}
