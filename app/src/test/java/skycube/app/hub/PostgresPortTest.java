package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.SystemClock;
import skycube.app.link.LinkLoop;
import skycube.app.topology.Topology;
import skycube.hub.Hub;
import skycube.testing.Ports;

class PostgresPortTest {
    @Test
    void itTakesOnlyAnOperatorsTokenAndOnlyUnderTheClustersCertificate(@TempDir Path folder) throws Exception {
        SmallCluster cluster = withPostgres(SmallCluster.in(folder, true));
        NodeSetup node = cluster.open("east");
        var diskGuard = new FullDiskGuard(folder, 0, () -> 0);
        var loop = new LinkLoop();
        String verified = "sslmode=verify-full&sslrootcert=" + cluster.secrets().authorityCertificate();
        Path operator = cluster.secrets().operatorToken();
        try (var store = RocksStore.open(new StoreFolder(node.data().path()), diskGuard)) {
            var hubCaller =
                    new HubCaller(loop, new Hub(HubProcess.parts(node, loop, store), SystemClock.now()), diskGuard);
            try (var server = PostgresPort.open(node, OuterSqlComponents.of(hubCaller), node.openAudit())
                            .orElseThrow()
                            .server();
                    var connection = connect(server.port(), verified, operator);
                    var row = connection.createStatement().executeQuery("SHOW skycube.partial")) {
                assertThat(row.next()).isTrue();
                assertThatThrownBy(() -> PostgresPort.open(node, OuterSqlComponents.of(hubCaller), node.openAudit()))
                        .as("a busy port")
                        .isInstanceOfSatisfying(
                                CommandFailure.class,
                                failure -> assertThat(failure.exitCode()).isEqualTo(CommandFailure.UNAVAILABLE));
                assertThatThrownBy(() -> connect(server.port(), "sslmode=disable", operator))
                        .hasMessageContaining("needs TLS");
                assertThatThrownBy(() -> connect(
                                server.port(), verified, cluster.secrets().ingestToken()))
                        .hasMessageContaining("an operator's token");
            }
        }
    }

    private static Connection connect(int port, String options, Path token) throws Exception {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/any?" + options,
                "any",
                Files.readString(token).strip());
    }

    private static SmallCluster withPostgres(SmallCluster cluster) throws Exception {
        String text = Files.readString(cluster.file())
                .replace("name: east,", "name: east, postgres: '127.0.0.1:" + Ports.take() + "',");
        return new SmallCluster(cluster.folder(), Topology.load(Files.writeString(cluster.file(), text)));
    }
}
