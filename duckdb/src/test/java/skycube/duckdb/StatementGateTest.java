package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementGateTest {
    private static final DuckDbPool POOL = new DuckDbPool(DuckDbPool.Limits.of(1));
    private static final List<TypedColumn> COLUMNS = List.of(new TypedColumn("word", "VARCHAR"));
    private static final Table KEPT = new Table("", "kept", COLUMNS, List.of(List.of("secret")), Optional.of("only"));

    @AfterAll
    static void close() {
        POOL.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM _staging.t0",
                "FROM memory._staging.t0",
                "FROM duckdb_tables",
                "FROM pg_catalog.pg_settings",
                "FROM query_table('_staging.t0')",
                "FROM (SHOW ALL TABLES)",
                "FROM (SUMMARIZE _staging.t0)",
                "SELECT 1 ORDER BY (FROM _staging.t0)",
                "FROM (WITH duckdb_tables AS (SELECT 1) SELECT 1), duckdb_tables",
                "WITH duckdb_tables AS (FROM duckdb_tables) FROM duckdb_tables",
                "WITH RECURSIVE duckdb_tables AS (SELECT table_name FROM duckdb_tables UNION SELECT '') FROM duckdb_tables",
                "WITH RECURSIVE \"_staging.t0\" AS (FROM _staging.t0 UNION SELECT '') FROM \"_staging.t0\"",
                "SELECT setseed(0.5)",
                "SELECT ('threads').current_setting()",
                "SELECT 1; SELECT 2",
                "CREATE TABLE left_behind AS SELECT 1; SELECT 1"
            })
    void aStatementReachesNothingButItsOwnSessionsTables(String sql) throws Exception {
        try (var earlier = open()) {
            earlier.load(KEPT);
        }
        try (var session = open()) {
            assertThatThrownBy(() -> session.query(sql)).isInstanceOf(DuckDbException.class);
            assertThatThrownBy(() -> session.describe(sql)).isInstanceOf(DuckDbException.class);
            assertThat(session.query("SELECT 1")).containsExactly(List.of(1L));
        }
    }

    @Test
    void aSessionReadsItsOwnTablesByEverySpelling() throws Exception {
        try (var session = open()) {
            session.load(KEPT);

            assertThat(session.query("""
                            WITH RECURSIVE a AS (FROM Main.KEPT), b AS (FROM A UNION SELECT left(word, 1) FROM b)
                            FROM b ORDER BY (SELECT count(*) FROM a), word""")).containsExactly(List.of("s"), List.of("secret"));
        }
    }

    @Test
    void everyTableFunctionThatIsNotListedIsRefusedBeforeItIsBound() throws Exception {
        try (var session = open()) {
            assertThat(functions(session, "function_type LIKE 'table%' AND function_name <> 'duckdb_functions'"))
                    .contains("enable_logging", "query", "arrow_scan")
                    .filteredOn(name -> !StatementGate.TABLE_FUNCTIONS.contains(name))
                    .allSatisfy(name -> assertThatThrownBy(() -> session.query("FROM \"" + name + "\"()"))
                            .hasMessageContaining("could reach files, the network or settings"));
        }
    }

    @Test
    void everyFunctionWithAnEffectAndEveryMacroThatHidesATableIsRefused() throws Exception {
        String hidden = " FROM |(" + String.join("|", StatementGate.FUNCTIONS_OF_THE_PROCESS) + ")\\(";
        try (var session = open()) {
            assertThat(functions(
                            session,
                            "stability = 'VOLATILE' OR function_type = 'macro' AND regexp_matches(macro_definition, '"
                                    + hidden + "')"))
                    .filteredOn(name -> !StatementGate.FUNCTIONS_OF_THE_PROCESS.contains(name))
                    .containsExactlyInAnyOrder("error", "random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");
        }
    }

    @Test
    void aTryThatFailsOnManyRowsHarmsNothingEvenWhileAStatementIsBound() throws Exception {
        String count = "list_count([try(coalesce(if(n % 2 = 0, 'x', '1')::HUGEINT, -1)) FOR n IN range(2048)])";
        try (var session = open()) {
            session.load(KEPT);
            for (int run = 0; run < 5; run++) {
                assertThat(session.describe("FROM range(" + count + ")")).hasSize(1);
                assertThat(session.query("SELECT " + count + ", word FROM kept"))
                        .containsExactly(List.of(1024L, "secret"));
            }
        }
    }

    @Test
    void tryCatchesTheFailureOfAnExpressionThatItHoldsTwice() throws Exception {
        try (var session = open()) {
            assertThat(
                            session.query(
                                    "SELECT coalesce(try(nullif(s::INT, 0))::VARCHAR, 'none') FROM unnest(['7', 'x', '0']) AS t(s)"))
                    .containsExactly(List.of("7"), List.of("none"), List.of("none"));
        }
    }

    @Test
    void tryCatchesTheFailureOfARepeatedExpressionBeforeALongList() throws Exception {
        try (var session = open()) {
            assertThat(
                            session.query(
                                    "SELECT s FROM unnest(['7', 'x', '0']) AS t(s) WHERE try(s::INT IN (7, 9, 11, 20, 31, 45, 52))"))
                    .containsExactly(List.of("7"));
        }
    }

    @Test
    void aGuardedTryKeepsNamesTextsAndThePlacesOfErrors() throws Exception {
        try (var session = open()) {
            assertThat(session.describe("SELECT Try (1)")).containsExactly(new TypedColumn("TRY(1)", "INTEGER"));
            assertThat(session.query("SELECT CASE try(2) WHEN 1 THEN 'one' WHEN 2 THEN 'two' END"))
                    .containsExactly(List.of("two"));
            assertThat(session.query("SELECT /* don't */ try('try(') -- try(")).containsExactly(List.of("try("));
            assertThat(catchThrowableOfType(DuckDbException.class, () -> session.describe("SELECT try(1), nope"))
                            .position())
                    .hasValue(15);
            assertThatThrownBy(() -> session.query("SELECT try/**/(1), $$ try($$"))
                    .hasMessageContaining("plain quotes");
        }
    }

    private static List<String> functions(DuckDbSession session, String condition) {
        return session.query("SELECT DISTINCT function_name FROM duckdb_functions() WHERE " + condition).stream()
                .map(row -> String.valueOf(row.getFirst()))
                .toList();
    }

    private static DuckDbSession open() throws InterruptedException {
        return POOL.open(120_000, () -> false);
    }
}
