package skycube.lab.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.Ports;
import skycube.testing.UsesProcesses;

/**
 * pgJDBC and node-postgres run prepared statements over the same rows at a real PostgreSQL and at a hub's port. Wherever PostgreSQL
 * gives rows, the port must give the same.
 */
@Timeout(value = 20, unit = TimeUnit.MINUTES)
@EnabledIfSystemProperty(
        named = "test.long",
        matches = "true",
        disabledReason = "it takes minutes, and needs Debian's postgresql")
@UsesProcesses
class AgainstPostgresTest {
    private static final Path RESOURCES =
            Path.of("src/test/resources/skycube/lab/cluster").toAbsolutePath();
    private static final String NODE = "node-postgres";
    private static final String ERROR = "ERROR";

    /** pgJDBC names and describes a statement at its fifth run. */
    private static final int RUNS = 8;

    private static final List<String> DOMAINS = List.of("1.5", "1.50", "a'b");
    private static final Map<String, Integer> JDBC_TYPES = Map.of(
            "int",
            Types.INTEGER,
            "long",
            Types.BIGINT,
            "numeric",
            Types.NUMERIC,
            "text",
            Types.VARCHAR,
            "bool",
            Types.BOOLEAN);

    record Value(String type, String text) {}

    record Case(String sql, List<List<Value>> runs) {}

    private String token = "";

    @Test
    void everyDriverGetsWhatPostgresGives(@TempDir Path folder, @TempDir Path serverFolder) throws Exception {
        var npm = new ProcessBuilder(
                "npm", "install", "--silent", "--ignore-scripts", "--prefix", folder.toString(), "pg@8");
        assertThat(npm.start().waitFor()).as("npm's exit code").isZero();
        int port = Ports.take();
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        ((ObjectNode) blueprint.root().at("/hubs/0")).put("postgres", "127.0.0.1:" + port);
        try (var real = new RealPostgres(serverFolder);
                Cluster cluster = Cluster.start(blueprint, folder)) {
            token = cluster.clients().node("east").token();
            long start = Span.sliceOf(System.currentTimeMillis()) + 10_000;
            save(cluster.clients().ingestAt("s0").getFirst(), real.port, start);
            var isSealed = new Case("SELECT now() >= epoch_ms(" + (start + 5_000) + ")", List.of(List.of()));
            Wait.until(
                    "the span to be sealed",
                    Duration.ofMinutes(1),
                    () -> byJdbc(port, "", List.of(isSealed)).contains(List.of("t")));

            List<Case> cases = cases(start);
            var differences = new ArrayList<String>();
            for (String driver : List.of(
                    NODE,
                    "prepareThreshold=5",
                    "prepareThreshold=-1",
                    "binaryTransfer=false",
                    "preferQueryMode=simple")) {
                List<List<String>> truth =
                        driver.equals(NODE) ? byNode(real.port, folder, cases) : byJdbc(real.port, driver, cases);
                List<List<String>> got =
                        driver.equals(NODE) ? byNode(port, folder, cases) : byJdbc(port, driver, cases);
                assertThat(truth)
                        .as(driver)
                        .filteredOn(run -> run.contains(ERROR))
                        .hasSizeLessThan(truth.size() / 10);
                differences(cases, truth, got).forEach(difference -> differences.add(driver + ": " + difference));
            }
            assertThat(differences)
                    .withFailMessage(() -> differences.stream().distinct().collect(joining("\n")))
                    .isEmpty();
        }
    }

    private static List<String> differences(List<Case> cases, List<List<String>> truth, List<List<String>> got) {
        var found = new ArrayList<String>();
        int run = 0;
        for (Case one : cases) {
            for (List<Value> values : one.runs()) {
                List<String> wanted = truth.get(run);
                List<String> given = got.get(run++);
                if (!wanted.contains(ERROR) && !comparable(wanted).equals(comparable(given))) {
                    found.add("%s with %s gave %s for %s"
                            .formatted(
                                    one.sql(), values.stream().map(Value::text).toList(), given, wanted));
                }
            }
        }
        return found;
    }

    /** A whole number must have all its digits. The port shows a fraction as a double. */
    private static List<String> comparable(List<String> values) {
        return values.stream()
                .map(value -> {
                    if (!value.matches("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?") || DOMAINS.contains(value)) {
                        return value;
                    }
                    BigDecimal number = new BigDecimal(value).stripTrailingZeros();
                    return (number.scale() > 0
                                    ? number.round(new MathContext(13)).stripTrailingZeros()
                                    : number)
                            .toPlainString();
                })
                .toList();
    }

    private static List<Case> cases(long start) throws IOException {
        OffsetDateTime first = Instant.ofEpochMilli(start).atOffset(ZoneOffset.UTC);
        return Files.readAllLines(RESOURCES.resolve("parameters.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.replace("RECORDS", "FROM requests WHERE ts >= 'NOON'")
                        .replace("NOON", DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(first))
                        .replace(
                                "TOKYO",
                                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                                        first.withOffsetSameInstant(ZoneOffset.ofHours(9))))
                        .replace("TODAY", first.toLocalDate().toString()))
                .map(line -> List.of(line.split("\\|")))
                .map(parts -> new Case(
                        parts.getFirst(),
                        IntStream.range(0, RUNS)
                                .mapToObj(run -> values(parts.get(1 + run % (parts.size() - 1))))
                                .toList()))
                .toList();
    }

    private static List<Value> values(String run) {
        return Stream.of(run.split(";"))
                .map(value -> (value.strip() + " ").split(" ", 2))
                .map(parts -> new Value(parts[0], parts[1].strip()))
                .toList();
    }

    private List<List<String>> byNode(int port, Path folder, List<Case> cases) throws IOException {
        Path file = Files.write(folder.resolve("cases.json"), NodeHttpClient.JSON.writeValueAsBytes(cases));
        var node = new ProcessBuilder(
                "node", RESOURCES.resolve("node-postgres.cjs").toString(), "" + port, file.toString());
        node.environment()
                .putAll(Map.of(
                        "NODE_PATH", folder.resolve("node_modules").toString(), "PGPASSWORD", token, "TZ", "UTC"));
        return NodeHttpClient.JSON.readValue(
                node.redirectError(ProcessBuilder.Redirect.INHERIT).start().getInputStream(), new TypeReference<>() {});
    }

    private List<List<String>> byJdbc(int port, String options, List<Case> cases) throws IOException {
        var outcomes = new ArrayList<List<String>>();
        for (Case one : cases) {
            try (Connection connection = connect(port, options);
                    PreparedStatement statement = connection.prepareStatement(one.sql())) {
                one.runs().forEach(values -> outcomes.add(outcome(statement, values)));
            } catch (SQLException e) {
                throw new IOException(e);
            }
        }
        return outcomes;
    }

    private static List<String> outcome(PreparedStatement statement, List<Value> values) {
        try {
            for (int place = 0; place < values.size(); place++) {
                if (objectOf(values.get(place), statement.getConnection()) instanceof Object object) {
                    statement.setObject(place + 1, object);
                } else {
                    statement.setNull(
                            place + 1, JDBC_TYPES.getOrDefault(values.get(place).type(), Types.OTHER));
                }
            }
            var texts = new ArrayList<String>();
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    texts.add(String.valueOf(rows.getString(column)));
                }
            }
            return texts;
        } catch (SQLException e) {
            return List.of(ERROR, String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable Object objectOf(Value value, Connection connection) throws SQLException {
        String text = value.text();
        return text.equals("null")
                ? null
                : switch (value.type()) {
                    case "int" -> Integer.valueOf(text);
                    case "long" -> Long.valueOf(text);
                    case "float" -> Float.valueOf(text);
                    case "double" -> Double.valueOf(text);
                    case "numeric" -> new BigDecimal(text);
                    case "bool" -> Boolean.valueOf(text);
                    case "text", "interval" -> text;
                    case "date" -> java.sql.Date.valueOf(text);
                    case "timestamp" -> Timestamp.valueOf(text.replace('T', ' '));
                    case "timestamptz" -> OffsetDateTime.parse(text);
                    default -> arrayOf(value.type().replace("[]", ""), text, connection);
                };
    }

    private static Object arrayOf(String type, String text, Connection connection) throws SQLException {
        var elements = new ArrayList<@Nullable Object>();
        for (String element : text.isEmpty() ? List.<String>of() : List.of(text.split(","))) {
            elements.add(objectOf(new Value(type, element), connection));
        }
        return connection.createArrayOf(
                Map.of("long", "int8", "double", "float8").getOrDefault(type, type), elements.toArray());
    }

    private Connection connect(int port, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?" + options, "any", token);
    }

    /** Gives both 300 records, 10 ms apart. Each 50th fails, and each seventh has no latency. */
    private void save(NodeHttpClient node, int realPort, long start) throws Exception {
        List<String> records = IntStream.range(0, 300)
                .mapToObj(n ->
                        "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"/%d\",\"status\":%d,\"bytes\":%d,\"latency_us\":%s}"
                                .formatted(
                                        start + 10L * n,
                                        DOMAINS.get(n % 3),
                                        n,
                                        n % 50 == 0 ? 500 : 200,
                                        10_007 * n,
                                        n % 7 == 0 ? null : n % 7))
                .toList();
        NodeHttpClient.Reply receipt = node.send(node.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", records) + "\n")));
        assertThat(receipt.body().path("late").asInt(-1)).as("%s", receipt).isZero();
        try (Connection connection = connect(realPort, "");
                var statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE requests AS SELECT TIMESTAMP 'epoch' + ts * INTERVAL '1 ms' AS ts, domain, path, status, bytes, latency_us
                    FROM json_to_recordset($$%s$$) AS r(ts bigint, domain text, path text, status bigint, bytes bigint, latency_us bigint)
                    """.formatted(records));
        }
    }
}
