package skycube.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.postgres.dialect.QueryTranslator;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;
import skycube.testing.Slow;

/** A statement that PostgreSQL accepts gets PostgreSQL's value, or an error. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class DialectTest {
    private static final String REFUSED = "refused";

    /** @param value what PostgreSQL 15 gave */
    private record Recorded(String sql, String value, boolean isRefused) {}

    private final DuckDatabase database = new DuckDatabase();
    private final Port port = new Port(database, Port.ROOMY);

    @AfterAll
    void close() throws IOException {
        assertThat(port.server.failures()).isZero();
        port.close();
        database.close();
    }

    @Test
    @Slow
    void eachRecordedStatementGetsTheValueThatPostgresGaveUnlessItIsMarkedAsRefused() throws Exception {
        var wrong = new ArrayList<String>();
        try (var connection = port.connect("")) {
            for (Recorded each : recorded()) {
                String reply = reply(connection, each.sql());
                if (each.isRefused() ? !reply.startsWith(REFUSED) : !reply.equals(comparable(each.value()))) {
                    wrong.add(each + " gave " + reply + "\n");
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    /** The server's locale must be C. */
    @Test
    @EnabledIfSystemProperty(named = "postgres.url", matches = ".+")
    void aRealPostgresGivesTheRecordedValues() throws Exception {
        try (var connection = DriverManager.getConnection(System.getProperty("postgres.url"))) {
            Port.lines(connection, "SET TIME ZONE 'UTC'");
            Port.lines(
                    connection,
                    "CREATE TABLE IF NOT EXISTS requests AS SELECT TIMESTAMP '2027-01-08 12:00' + n * INTERVAL '1 second' AS ts,"
                            + " 'd' || n % 3 AS domain, n::bigint AS bytes FROM generate_series(0, 99) AS n");
            assertThat(recorded())
                    .allSatisfy(
                            each -> assertThat(reply(connection, each.sql())).isEqualTo(comparable(each.value())));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT round(100 * countif(bytes >= 500) / count(*), 2) AS errors FROM requests",
                "SELECT sum(bytes) * 8 / 300 / 1e6, quantile_disc(bytes, 0.99) / 1000, count(*) // 60 FROM requests",
                "SELECT floor(extract(epoch from ts)/60)*60 AS \"time\" FROM requests WHERE domain LIKE 'a%' GROUP BY 1",
                "SELECT date_trunc('minute', ts) + INTERVAL '5 seconds' * FLOOR(EXTRACT(SECOND FROM ts) / 5) FROM requests",
                "SELECT regexp_replace(domain, '[0-9]+$', 'x'), string_split(domain, '.')[-1] FROM requests",
                "FROM requests\nSELECT * EXCLUDE (ts), list_transform([1], x -> x + 1), {'a': 1}.a, domain.trim('d')",
                "SELECT 1 FROM requests WHERE ts >= now() - INTERVAL 1 HOUR AND regexp_matches(domain, '\\bd')",
                "SELECT generate_series, t.generate_series FROM generate_series(1, 3) t",
                "SELECT main.timezone(domain, ts), main.format('{}', 1), 1_000 FROM requests"
            })
    void whatBothReadAlikeOrOnlyDuckDbReadsIsPassedOnAsItIs(String sql) {
        assertThat(translated(sql)).isEqualTo(sql);
    }

    /** The sites test each of these translations themselves, without a DuckDB. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            bytes / 100 = 5; bytes // 100 = 5
            domain LIKE '%\\.bin'; domain LIKE '%.bin'
            domain ~ '^/video|\\.ts$'; regexp_matches(domain, '^/video|\\.ts$')
            """)
    void aSimpleConditionStaysSimple(String condition, String translation) {
        assertThat(translated("FROM requests WHERE " + condition)).isEqualTo("FROM requests WHERE " + translation);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            count(*) / 60; a::numeric / b
            floor(29::numeric / count(*) * 100); Multiply first
            domain LIKE ANY(ARRAY['a%']); a LIKE for each
            max(ts) AT TIME ZONE 'BST'; Europe/London
            """)
    void aRefusalSaysWhatWorks(String value, String advice) {
        assertThatThrownBy(() -> translated("SELECT " + value + " FROM requests"))
                .hasMessageContaining(advice);
    }

    @Test
    void aStatementAboutRecordsAndTheCatalogIsToldWhyItsTableIsMissing() throws SQLException {
        try (var connection = port.connect("")) {
            assertThat(reply(connection, "SELECT pg_size_pretty(sum(bytes)) FROM requests"))
                    .contains("cannot read records");
        }
    }

    @Test
    void aTranslatedColumnKeepsItsTextAsItsName() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.createStatement();
                var rows = statement.executeQuery("SELECT round(avg(bytes), 2) FROM requests")) {
            assertThat(rows.getMetaData().getColumnLabel(1)).isEqualTo("round(avg(bytes), 2)");
        }
    }

    @Test
    void aParameterIsTranslatedLikeAConstant() throws SQLException {
        try (var connection = port.connect("prepareThreshold=1");
                var statement = connection.prepareStatement(
                        "SELECT count(*) FROM requests WHERE domain ~ ? AND domain LIKE ? AND bytes / ? = 5")) {
            statement.setString(1, "1");
            statement.setString(2, "\\d_");
            statement.setInt(3, 10);
            assertThat(Port.lines(statement.executeQuery())).containsExactly("3");
        }
    }

    @Test
    void aStatementThatIsNestedTooDeeplyOrGrowsTooMuchIsRefused() throws SQLException {
        try (var connection = port.connect("")) {
            for (String sql : List.of(
                    "1" + " + 1".repeat(10_000),
                    "NOT ".repeat(10_000) + "true",
                    "(SELECT ".repeat(195) + "1" + " + 1".repeat(400) + ")".repeat(195),
                    "(SELECT ".repeat(999) + "1 + 1 + 1" + ")".repeat(999),
                    "abs(".repeat(999) + "1 + 1 + 1" + ")".repeat(999),
                    "array_cat([1], ".repeat(50) + "[1]" + ")".repeat(50))) {
                assertThat(reply(connection, "SELECT " + sql)).contains("split it");
            }
        }
    }

    @Test
    @Slow
    void aDamagedStatementIsTranslatedOrRefused() throws IOException {
        var random = new SplittableRandom(1);
        List<List<Token>> statements = recorded().stream()
                .map(each -> Statement.allIn(each.sql()).getFirst().tokens())
                .toList();
        int translated = 0;
        for (int round = 0; round < 30_000; round++) {
            var tokens = new ArrayList<>(statements.get(random.nextInt(statements.size())));
            List<Token> other = statements.get(random.nextInt(statements.size()));
            int place = random.nextInt(tokens.size());
            tokens.subList(place, Math.min(tokens.size(), place + random.nextInt(4)))
                    .clear();
            tokens.addAll(place, other.subList(Math.max(0, other.size() - random.nextInt(4)), other.size()));
            var damaged = new Statement(tokens);
            try {
                translated +=
                        QueryTranslator.toDuckDb(damaged, database::columnsOf).isEmpty() ? 0 : 1;
            } catch (PostgresError _) {
                continue;
            } catch (RuntimeException e) {
                throw new AssertionError(damaged.text(), e);
            }
        }
        assertThat(translated).isGreaterThan(20_000);
    }

    private String translated(String sql) {
        return QueryTranslator.toDuckDb(Statement.allIn(sql).getFirst(), database::columnsOf);
    }

    private static String reply(java.sql.Connection connection, String sql) {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return comparable(
                    String.join(";", Port.lines(statement.executeQuery(sql))).replace("\n", "\\n"));
        } catch (SQLException e) {
            return REFUSED + ": " + e.getMessage();
        }
    }

    /** A fraction is a double here, so 14 of its digits count. */
    private static String comparable(String value) {
        if (!value.matches("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?")) {
            return value;
        }
        var number = new BigDecimal(value).stripTrailingZeros();
        return (number.scale() > 0 ? number.round(new MathContext(14)) : number)
                .stripTrailingZeros()
                .toPlainString();
    }

    private static List<Recorded> recorded() throws IOException {
        try (var file = DialectTest.class.getResourceAsStream("postgres-15.tsv")) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split("\t", -1))
                    .map(fields -> new Recorded("SELECT " + fields[0], fields[1], fields.length > 2))
                    .toList();
        }
    }
}
