package skycube.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.postgres.Port.lines;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL's own JDBC driver gets from the port. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class DriverTest {
    private static final String BINARY = "prepareThreshold=-1";
    private static final String SIMPLE = "preferQueryMode=simple";

    private final DuckDatabase database = new DuckDatabase();
    private final Port port = new Port(database, Port.ROOMY);

    @AfterAll
    void close() throws IOException {
        assertThat(port.server.failures()).isZero();
        port.close();
        database.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", BINARY, SIMPLE})
    void everyTypeArrivesAsItsValue(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement("""
                        SELECT true, -7, 9007199254740993, -(2 ** 64)::HUGEINT * 10000, 0::HUGEINT, 1e-7, 0.25, 'é;''$1',
                          DATE '1999-12-31', TIMESTAMP '2027-01-08 12:00:00.120', TIMESTAMPTZ '2027-01-08 13:00:00+01', [1, NULL], NULL::INTEGER""");
                var row = statement.executeQuery()) {
            row.next();
            assertThat(List.of(
                            row.getObject(1), row.getObject(2), row.getObject(3), row.getObject(4), row.getObject(5)))
                    .containsExactly(
                            true, -7, 9007199254740993L, new BigDecimal("-184467440737095516160000"), BigDecimal.ZERO);
            assertThat(List.of(row.getObject(6), row.getObject(7), row.getObject(8), row.getString(12)))
                    .containsExactly(1e-7, 0.25, "é;'$1", "[1,null]");
            assertThat(row.getObject(9, LocalDate.class)).isEqualTo("1999-12-31");
            assertThat(row.getObject(10, LocalDateTime.class)).isEqualTo("2027-01-08T12:00:00.120");
            assertThat(row.getObject(11, OffsetDateTime.class)).isEqualTo("2027-01-08T12:00:00Z");
            assertThat(row.getObject(13)).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", BINARY})
    void parametersStayValuesHoweverOftenTheStatementIsRun(String options) throws SQLException {
        String odd = "d1' OR 1 = 1 -- \\' $2 /*";
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement(
                        "SELECT bytes -? AS n, ? AS t, ?::TEXT FROM public.requests WHERE domain IN (?, ?) AND ts >= ? AND ? AND bytes > ? ORDER BY ts LIMIT ?")) {
            for (int run = 0; run < 8; run++) {
                List<Object> values = List.of(
                        -run,
                        odd,
                        new BigDecimal("-12345.678"),
                        odd,
                        "d2",
                        Timestamp.valueOf("2027-01-08 12:00:10"),
                        true,
                        0.5,
                        2L);
                for (int place = 0; place < values.size(); place++) {
                    statement.setObject(place + 1, values.get(place));
                }
                assertThat(lines(statement.executeQuery()))
                        .containsExactly(
                                (11 + run) + "|" + odd + "|-12345.678", (14 + run) + "|" + odd + "|-12345.678");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", BINARY})
    void anArrayIsAListOfValues(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement(
                        "SELECT bytes, ? = ANY(?) FROM requests WHERE bytes = ANY(?::bigint[]) AND domain <> ALL(?) AND NOT bytes = ANY(?)")) {
            String odd = " {a,\\\"b'} ";
            statement.setString(1, odd);
            statement.setArray(2, connection.createArrayOf("text", new String[] {"NULL", odd}));
            statement.setArray(3, connection.createArrayOf("int8", new Long[] {3L, 4L, null, 5L}));
            statement.setArray(4, connection.createArrayOf("text", new String[] {"d1"}));
            statement.setArray(5, connection.createArrayOf("int4", new Integer[0]));

            assertThat(lines(statement.executeQuery()))
                    .map(line -> line.substring(0, 3))
                    .containsExactly("3|t", "5|t");
        }
    }

    @Test
    void aCursorGivesEachRowOnceAndALocalSettingEndsWithItsTransaction() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(7);
            lines(connection, "SET LOCAL skycube.partial = on");

            assertThat(lines(statement.executeQuery("SELECT bytes FROM requests")))
                    .hasSize(100)
                    .doesNotHaveDuplicates();
            assertThat(lines(connection, "SHOW skycube.partial")).containsExactly("on");
            connection.commit();
            assertThat(lines(connection, "SHOW skycube.partial")).containsExactly("off");
        }
    }

    @Test
    void aToleranceLetsAnAnswerThroughWithANoticeAndABadOneChangesNothing() throws SQLException {
        database.shortfall = Optional.of("syd is missing");
        try (var connection = port.connect("options=-c%20skycube.tolerate_missing=0.05");
                var statement = connection.createStatement()) {
            assertRefused("55000", "SET skycube.tolerate_missing", () -> lines(connection, "SELECT 1"));
            statement.execute("SET skycube.tolerate_missing = 0.2");
            for (String bad : List.of("1", "1.0", "-0.1", "'5%'", "'NaN'", "2e-0", "''", "on")) {
                assertRefused("22023", "below 1", () -> lines(connection, "SET skycube.tolerate_missing = " + bad));
            }

            assertThat(lines(statement.executeQuery("SELECT 1"))).containsExactly("1");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("syd is missing");
            statement.execute("RESET skycube.tolerate_missing");
            assertThat(lines(connection, "SHOW skycube.tolerate_missing")).containsExactly("0.05");
        } finally {
            database.shortfall = Optional.empty();
        }
    }

    @Test
    void anAnswerThatLacksSomethingIsAnErrorUntilTheSessionAsksForIt() throws SQLException {
        database.shortfall = Optional.of("syd is missing");
        try (var strict = port.connect("");
                var lenient = port.connect("");
                var fromLogin = port.connect("options=-c%20skycube.partial=on");
                var statement = lenient.createStatement()) {
            statement.execute("SET skycube.partial TO 'on'; SET skycube.timeout = '2min'");

            assertThat(lines(statement.executeQuery("SELECT count(*) FROM requests")))
                    .containsExactly("100");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("syd is missing");
            assertThat(database.timeoutMillis).isEqualTo(120_000);
            assertThat(lines(fromLogin, "SELECT 1")).containsExactly("1");
            assertRefused("55000", "syd is missing", () -> lines(strict, "SELECT 1"));
            statement.execute("DISCARD ALL");
            assertRefused("55000", "SET skycube.partial = on", () -> lines(lenient, "SELECT 1"));
        } finally {
            database.shortfall = Optional.empty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", SIMPLE})
    void aRefusalLeavesTheSessionUsable(String options) throws SQLException {
        try (var connection = port.connect(options)) {
            assertRefused("25006", "only reads", () -> lines(connection, "/* why */ DELETE FROM requests"));
            assertRefused("42000", "nowhere", () -> lines(connection, "SELECT nowhere"));
            assertRefused("22023", "UTC", () -> lines(connection, "SET TIME ZONE 'Europe/Berlin'"));
            assertRefused("22023", "on or off", () -> lines(connection, "SET skycube.partial = perhaps"));
            assertRefused("42704", "no setting", () -> lines(connection, "SET memory_limit = '1TB'"));
            assertRefused(
                    "42000",
                    "disabled",
                    () -> lines(connection, "SELECT * FROM pg_catalog.pg_namespace, read_text('pom.xml')"));
            assertRefused(
                    "42000", "", () -> lines(connection, "WITH x AS (FROM pg_class) INSERT INTO _tables FROM _tables"));
            assertRefused(
                    "42000", "disabled", () -> lines(connection, "FROM pg_namespace, enable_logging('QueryLog')"));
            assertRefused("42000", "does not exist", () -> lines(connection, "FROM pg_namespace, duckdb_logs"));

            assertThat(connection.isValid(10)).isTrue();
            assertThat(lines(
                            connection,
                            "SELECT to_timestamp('2027-01-08 12:00:01.000000', 'YYYY-MM-DD HH24:MI:SS.US')"))
                    .containsExactly("2027-01-08 12:00:01");
        }
    }

    @Test
    void aStatementIsCancelledByItsClientOrByItsTimeout() throws Exception {
        try (var connection = port.connect("");
                var statement = connection.createStatement()) {
            var refused = CompletableFuture.runAsync(
                    () -> assertRefused("57014", "cancelled", () -> statement.execute("SELECT 'hang'")));
            database.hanging.await();
            statement.cancel();
            refused.get();

            assertThat(lines(connection, "SELECT 1")).containsExactly("1");
            statement.execute("SET statement_timeout = 100");
            assertRefused("57014", "statement_timeout", () -> statement.execute("SELECT 'hang'"));
        }
    }

    @Test
    void onlyATokenGetsInAndOnlyWhileItHolds() throws SQLException {
        assertRefused("28P01", "token", () -> port.connect("guess", ""));
        port.tokens.add("brief");
        try (var connection = port.connect("brief", "")) {
            assertThat(lines(connection, "SELECT 1")).containsExactly("1");
            port.tokens.remove("brief");
            assertThatThrownBy(() -> lines(connection, "SELECT 1")).hasMessageContaining("revoked");
            assertThat(connection.isValid(10)).isFalse();
        }
    }

    @Test
    void theDriverFindsTheTablesAndTheirColumns() throws SQLException {
        try (var connection = port.connect("")) {
            var about = connection.getMetaData();

            assertThat(lines(about.getCatalogs())).containsExactly("skycube");
            assertThat(lines(about.getSchemas(), "TABLE_SCHEM")).containsExactly("answers", "pg_catalog", "public");
            assertThat(lines(
                            about.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}),
                            "TABLE_SCHEM",
                            "TABLE_NAME"))
                    .containsExactly("answers|by-site", "public|requests");
            assertThat(lines(about.getColumns(null, "public", "requests", "%"), "COLUMN_NAME", "TYPE_NAME"))
                    .containsExactly("ts|timestamp", "domain|text", "bytes|int8");
            assertThat(lines(about.getPrimaryKeys(null, "public", "requests"))).isEmpty();
            assertThat(lines(about.getImportedKeys(null, "public", "requests"))).isEmpty();
            assertThat(lines(about.getIndexInfo(null, "public", "requests", false, true)))
                    .isEmpty();
            assertThat(connection.getSchema()).isEqualTo("public");
            assertThat(connection.getTransactionIsolation()).isEqualTo(java.sql.Connection.TRANSACTION_READ_COMMITTED);
            assertThat(lines(connection.createStatement().executeQuery("SELECT pg_catalog.version()"), "version"))
                    .containsExactly("PostgreSQL 15.0 (Skycube)");
        }
    }

    /** These have the constructs that Grafana's data source uses, in fewer words. */
    @Test
    void aQueryEditorFindsTheTablesOnTheSearchPath() throws SQLException {
        String path = "string_to_array(current_setting('search_path'), ',')";
        String isOnPath =
                "quote_ident(table_schema) IN (SELECT trim(s[i]) FROM generate_series(array_lower(%s, 1), array_upper(%1$s, 1)) AS i, %1$s s)"
                        .formatted(path);
        try (var connection = port.connect(SIMPLE)) {
            assertThat(lines(connection, "-- ping")).isEmpty();
            assertThat(lines(connection, "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
                    .isEmpty();
            assertThat(lines(connection, "SELECT current_setting('server_version_num')::int >= 150000"))
                    .containsExactly("t");
            assertThat(lines(
                            connection,
                            "SELECT quote_ident(table_name), " + isOnPath
                                    + " FROM information_schema.tables ORDER BY 2"))
                    .containsExactly("\"by-site\"|f", "requests|t");
            assertThat(lines(connection, """
                            SELECT quote_ident(column_name), data_type FROM information_schema.columns
                            WHERE array_length(parse_ident('answers."by-site"'), 1) = 2
                              AND quote_ident(table_name) = (parse_ident('answers."by-site"'))[2]""")).containsExactly("final|boolean", "n|numeric");
        }
    }

    private static void assertRefused(String state, String words, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }

    @Test
    void aPoolCanResetItsSessionAndADriverCanLookForAType() throws SQLException {
        try (var connection = port.connect("")) {
            assertThat(lines(connection, "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"))
                    .hasSize(1);
            assertThat(
                            lines(
                                    connection,
                                    "SELECT to_regtype('hstore') IS NULL, typname FROM pg_type WHERE oid = to_regtype('bigint')"))
                    .containsExactly("t|int8");
        }
    }
}
