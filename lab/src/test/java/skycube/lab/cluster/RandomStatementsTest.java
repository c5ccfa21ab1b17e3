package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.security.SecretsFolder;
import skycube.app.security.TokenFile;
import skycube.app.security.TokenGrant;
import skycube.app.security.Tokens;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.Ports;
import skycube.testing.UsesProcesses;

/**
 * A customer sends {@link RandomStatements} by every way in, to real nodes with the least heap that the manual allows. The properties
 * {@code statements.seed} and {@code statements.count} make a longer search of it.
 */
@Timeout(value = 60, unit = TimeUnit.MINUTES)
@UsesProcesses
class RandomStatementsTest {
    private static final long SEED = Long.getLong("statements.seed", 1);
    private static final int COUNT = Integer.getInteger("statements.count", 12);
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** It is in the operator's record, lookup and statements, and in none of the customer's. */
    private static final String SECRET = "rival.example";

    private static final String OF_THE_OPERATOR = "SELECT domain FROM plans WHERE domain = '" + SECRET + "'";

    private final String customer = Tokens.generate();
    private final int port = Ports.take();

    @Test
    void noStatementStopsANodeOrShowsWhatIsAnothers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        ((ObjectNode) blueprint.root().at("/hubs/0")).put("postgres", "127.0.0.1:" + port);
        var random = new RandomStatements(SEED);
        var statements = new ArrayList<>(random.callsOfTableFunctions());
        Stream.generate(random::next).limit(COUNT).forEach(statements::add);
        try (Cluster cluster = Cluster.start(
                        blueprint,
                        folder,
                        NodeLaunchSettings.ofThisBuild().frugal().withHeaps(384, 512));
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            NodeHttpClient hub = cluster.clients().node("east");
            NodeHttpClient site = cluster.clients().nodesOf("s0").getFirst();
            setUp(cluster, hub, site);
            assertDepthAloneDecides(hub);
            assertDepthAloneDecides(site);
            String since = "epoch_ms(" + (System.currentTimeMillis() - 600_000) + ")";
            for (String drawn : statements) {
                String sql = drawn.replace(RandomStatements.SINCE, since);
                List<Callable<String>> ways = List.of(
                        () -> byHttp(hub, customer, "/v1/sql", sql),
                        () -> byHttp(hub, customer, "/v1/explain", sql),
                        () -> byHttp(site, customer, "/v1/sql", sql),
                        () -> byPostgres(customer, sql));
                String named = "statement %d of seed %d, with logs in %s: %.600s"
                        .formatted(statements.indexOf(drawn), SEED, folder, sql);
                List<Future<String>> replies = threads.invokeAll(ways);
                assertThat(cluster.crashes()).as("%s", named).isEmpty();
                for (Future<String> reply : replies) {
                    assertThat(reply.get())
                            .as("%s", named)
                            .doesNotContain(SECRET)
                            .doesNotContainPattern("^(500|XX000|08...|none) ");
                }
            }
            assertThat(byHttp(hub, hub.token(), "/v1/sql", OF_THE_OPERATOR))
                    .startsWith("200")
                    .contains(SECRET);
            assertThat(byPostgres(hub.token(), "SELECT relname FROM pg_class")).contains("plans");
        }
    }

    /** The limit on a statement's depth must come before the end of the node's stack. */
    private void assertDepthAloneDecides(NodeHttpClient node) throws InterruptedException {
        IntFunction<String> nested = depth -> "SELECT " + "upper(".repeat(depth) + "'a'" + ")".repeat(depth) + " AS a";
        assertThat(byHttp(node, customer, "/v1/sql", nested.apply(290))).startsWith("200");
        assertThat(byHttp(node, customer, "/v1/sql", nested.apply(490)))
                .startsWith("400")
                .contains("too large or too deep");
    }

    /** Leaves the secret in the records, and in a child of each kind. */
    private void setUp(Cluster cluster, NodeHttpClient hub, NodeHttpClient site) throws Exception {
        var grant = new TokenGrant(
                "shop", TokenGrant.Role.READ, Optional.of("domain = 'shop.example'"), List.of(), List.of());
        SecretsFolder.write(
                Tokens.fileOf(new SecretsFolder(cluster.clients().topology().secrets()), "shop"),
                new TokenFile(customer, grant).text());
        NodeHttpClient producer = cluster.clients().ingestAt("s0").getFirst();
        for (String domain : List.of("shop.example", SECRET)) {
            String line = "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n"
                    .formatted(System.currentTimeMillis(), domain);
            Wait.until(
                    "the receipt",
                    PATIENCE,
                    () -> producer.send(producer.request("/v1/records")
                                    .header("Content-Type", "application/x-ndjson")
                                    .POST(BodyPublishers.ofString(line)))
                            .isOk());
        }
        Wait.until(
                "the lookup",
                PATIENCE,
                () -> hub.send(hub.request("/v1/lookups/plans")
                                .header("Content-Type", "text/csv")
                                .PUT(BodyPublishers.ofString("domain\n" + SECRET + "\n")))
                        .isOk());
        for (NodeHttpClient node : List.of(hub, site)) {
            Wait.until(
                    "the lookup's rows",
                    PATIENCE,
                    () -> byHttp(node, hub.token(), "/v1/sql", OF_THE_OPERATOR).startsWith("200"));
            Wait.until(
                    "the token",
                    PATIENCE,
                    () -> byHttp(node, customer, "/v1/sql", "SELECT 1").startsWith("200"));
        }
        assertThat(byPostgres(hub.token(), "SELECT '" + SECRET + "', current_user"))
                .startsWith("00000");
    }

    /** The status and the body. */
    private static String byHttp(NodeHttpClient node, String token, String path, String sql)
            throws InterruptedException {
        var client = new NodeHttpClient(node.name(), node.address(), token, node.transport());
        try {
            String body = NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql));
            NodeHttpClient.Reply reply =
                    client.send(client.request(path).timeout(PATIENCE).POST(BodyPublishers.ofString(body)));
            return reply.status() + " " + reply.body();
        } catch (IOException e) {
            return "none " + e;
        }
    }

    /** The SQLSTATE, and the values or the message. */
    private String byPostgres(String token, String sql) {
        String url = "jdbc:postgresql://127.0.0.1:" + port + "/any?socketTimeout=" + PATIENCE.toSeconds();
        try (var connection = DriverManager.getConnection(url, "any", token);
                var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            var values = new StringBuilder("00000");
            for (ResultSet rows = statement.executeQuery(sql); rows.next(); ) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.append(' ').append(rows.getString(column));
                }
            }
            return values.toString();
        } catch (SQLException e) {
            return e.getSQLState() + " " + e.getMessage();
        }
    }
}
