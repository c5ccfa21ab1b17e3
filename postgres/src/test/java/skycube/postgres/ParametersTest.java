package skycube.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.postgres.Port.lines;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.postgres.dialect.QueryTranslator;
import skycube.testing.KnownBug;

/** A parameter means what it means to PostgreSQL. The records' bytes are 0 to 99, and come to 4,950. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class ParametersTest {
    /** The driver then sends each text with no type, as node-postgres sends everything. */
    private static final String UNTYPED = "stringtype=unspecified";

    private static final Timestamp NOON = Timestamp.valueOf("2027-01-08 12:00:00");

    private final DuckDatabase database = new DuckDatabase();
    private final Port port = new Port(database, Port.ROOMY);

    @AfterAll
    void close() throws IOException {
        assertThat(port.server.failures()).isZero();
        port.close();
        database.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            sum(bytes) * ? FROM requests; 0.5; 2475
            count(*) * ? FROM requests; 2; 200
            count(*) FROM requests WHERE (ts, bytes) > (?, ?); 2027-01-08T12:00:07 6; 93
            count(*) FROM requests WHERE ROW(ts, bytes, 1) <= ROW(?, ?, ?); 2027-01-08T12:00:07 7 0; 7
            count(*) FROM requests WHERE (ts, bytes) IN ((?, ?), (?, ?)); 2027-01-08T12:00:07 7 2027-01-08T12:00:08 8.4; 1
            count(*) FROM requests WHERE NOT (ts, bytes) NOT IN ((?, ?)); 2027-01-08T12:00:07 07; 1
            (1, NULL) <> (?, ?), (1, NULL) = (?, ?), (1, 2) IN (SELECT ?::int, 2), greatest(1, 2) IN (?, ?); 2 2 1 2 1 2 3; t|null|t|t
            abs(?), abs(?), sign(?), round(?), floor(?), sqrt(?); -2 -0.5 -3 4 5 9; 2|0.5|-1|4|5|3
            coalesce(?, 0.0)::numeric * 1e4, CAST(abs(? - 1) AS decimal) * 1e4; 0.0002 0.9375; 2|625
            (count(*) / 1600.0)::"numeric", (count(*) * ?)::float + 0.5 FROM requests; 1000001; 0.0625|100000100.5
            round(1.005::numeric, 2), '0.0002'::numeric * 3 = 0.0006, (2 * ?)::numeric(4, 1) AS numeric, 1 AS float; 0.26; 1.01|t|0.5|1
            CAST(sum(bytes) * 0.0002 AS numeric) * ?, CAST(count(*) - 0.5 AS decimal) FROM requests; 2; 1.98|99.5
            round((count(*) * 0.01005)::numeric, 2), (count(*) + ?)::numeric::int, CAST(CAST(count(*) + 0.5 AS numeric) AS int) FROM requests; 0.5; 1.01|101|101
            floor((count(*) - 99.71)::numeric * ?), round(sum(bytes)::numeric * (sum(bytes) * 10)::numeric) FROM requests; 100; 29|245025000
            floor(avg(bytes * 0 + 5000001)::numeric) - ?, round(CAST(max(33395.005e0) AS numeric), 2), floor(TRY_CAST(lower('x') AS numeric)) FROM requests; 5000000; 1|33395.01|null
            floor((29.0 * ? / count(*))::numeric), ceil((7.0 * 100 / count(*))::numeric) FROM requests; 100; 29|7
            sum(bytes) * (?) FROM requests; 1e-4; 0.495
            sum(bytes) * ?::numeric, sum(bytes) * CAST(? AS float) FROM requests; 0.0002 1001.25; 0.99|4956187.5
            sum(bytes) > ?, coalesce(nullif(sum(bytes), 4950), ?) FROM requests; 4949.6 0.5; t|0.5
            count(*) FROM requests WHERE bytes = ?; 7.4; 0
            ?::varchar(3), ?::char(3), ?::char; abcdef abcdef abcdef; abc|abc|a
            ?::"numeric" * 1e4, ?::pg_catalog.numeric * 1e4; 0.0002 0.0004; 2|4
            ?::text::numeric * 1e4, CAST((?::float8) AS numeric) * 1e4; 0.0002 0.0004; 2|4
            CASE WHEN ?::text = 'all' THEN 0 ELSE ?::text::int END; all all; 0
            DISTINCT (?)::numeric > 0, NOT (?)::numeric = 0; 0.0002 0.0002; t|t
            lag(sum(bytes), 1, ?) OVER (), lead(max(domain), 1, ?) OVER () FROM requests; 0.5 0.50; 0.5|0.50
            ?::real, ?::real::text, coalesce(NULL, ?::real, 1) * 123456789; 0.1 0.1 0.5; 0.1|0.1|61728394.5
            percentile_disc(?) WITHIN GROUP (ORDER BY bytes) FROM requests; 1; 99
            count(*) FROM requests WHERE bytes < ?::numeric * 1024 * 1024 * 1024; 3; 100
            count(*) FROM requests WHERE bytes * 10 > ?::numeric * 1000.0; 0.3333333333333333; 66
            sum(bytes) * (?)::numeric FROM requests; 0.0002; 0.99
            ?::numeric[] = [0.0001], len(?::text[]); {0.0002} {}; f|0
            '1.50' = ?, ?; 1.5 0.50; f|0.50
            quantile_disc(bytes, ?), '1.50' = ?, '2.5' LIKE ? FROM requests; 0.5 1.5 2.5; 49|f|t
            count(*) FROM requests WHERE bytes = ANY(?::numeric[]); {7.0004,8}; 1
            count(*) FROM requests WHERE bytes = ANY(?); {7.4,8}; 1
            count(*) FROM requests WHERE ts = ANY(?::timestamp with time zone[]); {2027-01-08T21:00:00+09:00}; 1
            NULL::INT <> ALL(?), NULL::INT = ANY(?); {} {}; t|f
            """)
    void aValueWithoutATypeIsNeverRoundedAndKeepsItsCast(String sql, String values, String row) throws SQLException {
        try (var connection = port.connect(UNTYPED);
                var statement = connection.prepareStatement("SELECT " + sql)) {
            assertThat(run(statement, (Object[]) values.split(" "))).containsExactly(row);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sum(bytes) * 0.0002::pg_catalog.numeric; 0.99
            sum(bytes) * CAST(0.0002 AS pg_catalog.numeric); 0.99
            (count(*) / 1e6)::pg_catalog.numeric > 0; t
            (count(*) / 3.0)::pg_catalog.numeric(9, 1), CAST(count(*) AS pg_catalog.text) || 'x'; 33.3|100x
            (count(*) / 40.0)::pg_catalog.numeric::pg_catalog.int4; 3
            """)
    void aCastMayNameTheCatalogBeforeItsType(String values, String row) throws SQLException {
        try (var connection = port.connect(UNTYPED);
                var statement = connection.prepareStatement("SELECT " + values + " FROM requests")) {
            assertThat(run(statement)).containsExactly(row);
        }
    }

    @Test
    void aLongListOfRowsOfPlainTextsIsNotSpelledOut() {
        String sql = "FROM requests WHERE (domain, status) IN (" + "('a.com', 200), ".repeat(300) + "('b.com', 404))";

        assertThat(QueryTranslator.toDuckDb(
                        skycube.postgres.text.Statement.allIn(sql).getFirst(), database::columnsOf))
                .isEqualTo(sql);
    }

    @Test
    void aNumberThatASimpleQueryCastsKeepsItsParentheses() throws SQLException {
        try (var connection = port.connect("preferQueryMode=simple");
                var statement = connection.prepareStatement("VALUES ('1.5'::float8), ('2.5'::float8)")) {
            assertThat(run(statement)).containsExactly("1.5", "2.5");
        }
    }

    @Test
    void aCastOnWhatTheDriverWritesIntoASimpleQueryKeepsItsMeaning() throws SQLException {
        try (var connection = port.connect("preferQueryMode=simple");
                var statement = connection.prepareStatement(
                        "SELECT 10000 * CAST(? AS decimal), 10000 * (?)::numeric, (?::int[])[1], 7 = ANY(?::int[]), 10000 * ?::numeric")) {
            var sevens = connection.createArrayOf("int", new Object[] {7});
            assertThat(run(statement, 0.0002, new BigDecimal("0.0003"), sevens, sevens, "0.0004"))
                    .containsExactly("2|3|7|t|4");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "preferQueryMode=simple"})
    void aDateWithTheDriversOffsetIsReadAsTheTypeBesideIt(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement(
                        "SELECT TIMESTAMP '2027-01-08' = ?, TIMESTAMPTZ '2027-01-07 15:00:00Z' = ?, '2027-01-08 +09' = ?")) {
            for (int place = 1; place <= 3; place++) {
                statement.setDate(
                        place, new Date(DuckDatabase.NOON), Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")));
            }
            assertThat(run(statement)).containsExactly("t|t|t");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {UNTYPED, "preferQueryMode=simple"})
    void aZoneThatDuckDbReadsOtherwiseIsRefused(String options) throws SQLException {
        try (var connection = port.connect(options);
                var named = connection.prepareStatement("SELECT hour(to_timestamp(0) AT TIME ZONE ?)");
                var cast = connection.prepareStatement("SELECT hour(?::timestamptz)");
                var compared = connection.prepareStatement("SELECT to_timestamp(0) < ?")) {
            assertThat(run(named, "Asia/Tokyo")).containsExactly("9");
            assertThat(run(cast, "2027-07-01 12:00:00 +03")).containsExactly("9");
            for (String zone : List.of("BST", "UTC+3")) {
                assertThatThrownBy(() -> run(named, zone)).hasMessageContaining("several meanings");
                for (var statement : List.of(cast, compared)) {
                    assertThatThrownBy(() -> run(statement, "2027-07-01 12:00:00 " + zone))
                            .hasMessageContaining("several meanings");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {UNTYPED, "preferQueryMode=simple"})
    void nothingIsGreaterThanAllOfAnArrayThatIsNull(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement("SELECT count(*) FROM requests WHERE bytes > ALL(?)")) {
            statement.setString(1, null);
            assertThat(run(statement)).containsExactly("0");
        }
    }

    @Test
    void aFractionIsNoInteger() throws SQLException {
        try (var connection = port.connect(UNTYPED);
                var statement = connection.prepareStatement("SELECT ?::int")) {
            assertThatThrownBy(() -> run(statement, "0.5"))
                    .hasMessageContaining("invalid input syntax for type integer");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "prepareThreshold=-1"})
    void aStatementThatIsDescribedWorksAsItDidBefore(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement(
                        "SELECT date_trunc(?, ts), count(*) FROM requests WHERE ts >= ? AND ts::date = ?::date GROUP BY 1 ORDER BY 1")) {
            for (int run = 0; run < 7; run++) {
                assertThat(run(statement, "minute", NOON, "2027-01-08"))
                        .containsExactly("2027-01-08 12:00:00|60", "2027-01-08 12:01:00|40");
            }
        }
    }

    @Test
    void aParameterThatIsSelectedKeepsItsTypeAtTheFifthRun() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.prepareStatement("SELECT ? AS since")) {
            for (int run = 0; run < 7; run++) {
                assertThat(run(statement, NOON)).singleElement().asString().startsWith("2027-01-08 12:00:00");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "prepareThreshold=-1", "preferQueryMode=simple"})
    void aNumericMayBeAFractionInOneRunAndLargeInTheNext(String options) throws SQLException {
        try (var connection = port.connect(options);
                var statement = connection.prepareStatement("SELECT sum(bytes) * ? FROM requests")) {
            for (int run = 0; run < 4; run++) {
                assertThat(run(statement, new BigDecimal("0.0002"))).containsExactly("0.99");
                assertThat(run(statement, new BigDecimal("1000000000000001"))).containsExactly("4950000000000004950");
            }
        }
    }

    @Test
    void aColumnNeverChangesItsTypeBehindTheDriversBack() throws SQLException {
        try (var connection = port.connect("prepareThreshold=1");
                var statement = connection.prepareStatement("SELECT date_part(?, ts) FROM requests LIMIT 1")) {
            assertThat(run(statement, "hour")).containsExactly("12");
            assertThat(run(statement, "epoch")).containsExactly("" + DuckDatabase.NOON / 1_000);
        }
    }

    @Test
    void aTextMayBeNullInTheRunThatIsDescribed() throws SQLException {
        try (var connection = port.connect("prepareThreshold=1");
                var statement = connection.prepareStatement("SELECT ?")) {
            statement.setString(1, null);
            assertThat(run(statement)).containsExactly("null");
            assertThat(run(statement, "text")).containsExactly("text");
        }
    }

    private static List<String> run(PreparedStatement statement, Object... values) throws SQLException {
        for (int place = 0; place < values.length; place++) {
            statement.setObject(place + 1, values[place]);
        }
        return lines(statement.executeQuery());
    }

    @Test
    void aPreparedStatementWhoseColumnsChangePlacesIsPreparedAgain() throws SQLException {
        try (var connection = port.connect("prepareThreshold=1");
                var statement = connection.prepareStatement("SELECT *, ? + 1 FROM plans")) {
            for (int run = 0; run < 6; run++) {
                database.columnsOfPlans = run < 3 ? List.of("quota", "price") : List.of("price", "quota");
                statement.setInt(1, run);

                assertThat(Port.lines(statement.executeQuery(), "quota", "price"))
                        .containsExactly("500|12");
            }
        }
    }

    @Test
    void aSmallParameterIsComputedOnAsAnInteger() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.prepareStatement(
                        "SELECT sum(CASE WHEN bytes < 2 THEN ? ELSE 0 END * 1000) FROM requests")) {
            statement.setShort(1, (short) 40);

            assertThat(Port.lines(statement.executeQuery())).containsExactly("80000");
        }
    }

    @Test
    @KnownBug(value = "a quotient by seconds counts as inexact", failsWith = "off by one")
    void aCountPerSecondCanBeRoundedDown() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.prepareStatement(
                        "SELECT floor(count(*) / extract(epoch from interval '5 seconds')) FROM requests")) {
            assertThatCode(() -> assertThat(run(statement)).containsExactly("20"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @KnownBug("an element of a list of percentiles is rounded as a numeric")
    void aHalfInAListOfPercentilesRoundsToEven() throws SQLException {
        try (var connection = port.connect("");
                var statement = connection.prepareStatement(
                        "SELECT round((percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY y))[1]) FROM (VALUES (2),(3)) v(y)")) {
            assertThat(run(statement)).containsExactly("2");
        }
    }
}
