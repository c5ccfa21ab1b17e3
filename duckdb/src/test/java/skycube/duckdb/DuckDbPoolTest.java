package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static skycube.duckdb.DuckDbException.Kind.INVALID;
import static skycube.duckdb.DuckDbException.Kind.TOO_LARGE;
import static skycube.duckdb.DuckDbException.Kind.TOO_SLOW;
import static skycube.duckdb.DuckDbException.Kind.UNAVAILABLE;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuckDbPoolTest {
    private static final String ENDLESS = "SELECT sum(hash(range)) FROM range(1000000000000)";
    private static final long LONG_ENOUGH = 120_000;
    private static final DuckDbPool POOL = new DuckDbPool(new DuckDbPool.Limits(2, 64 << 20, 1 << 20));

    @AfterAll
    static void close() {
        POOL.close();
    }

    @Test
    void valuesOfEveryTypeCrossBothWays() throws Exception {
        List<String> types = List.of("VARCHAR", "INTEGER", "HUGEINT", "DOUBLE", "BOOLEAN", "TIMESTAMP", "DATE");
        List<Object> values =
                List.of("a\0é😀'", 7L, BigInteger.TWO.pow(100), 0.1, true, 1_799_000_041_123L, 86_400_000L);
        List<List<Object>> rows = List.of(values, Arrays.asList(new Object[types.size()]));
        List<TypedColumn> columns =
                types.stream().map(type -> new TypedColumn("\"" + type, type)).toList();
        try (var session = open()) {
            session.load(new Table("answers", "a b", columns, rows));

            assertThat(session.query("FROM answers.\"a b\"")).isEqualTo(rows);
            assertThat(session.describe("FROM answers.\"a b\"")).isEqualTo(columns);
            assertThat(session.query("SELECT [{a: 1.5, t: DATE '1970-01-02'}], 1 / 0, 'inf'::DOUBLE")
                            .getFirst())
                    .containsExactly(new JsonValue("[{\"a\":1.5,\"t\":86400000}]"), null, null);
        }
        assertThat(failure("FROM answers.\"a b\"")).hasMessageContaining("does not exist");
    }

    @Test
    void aRowKeepsAllItsMembers() throws Exception {
        try (var session = open()) {
            assertThat(session.query("SELECT ('a', 1, NULL), [(1, {b: (2, [3])})]")
                            .getFirst())
                    .containsExactly(new JsonValue("[\"a\",1,null]"), new JsonValue("[[1,{\"b\":[2,[3]]}]]"));
        }
    }

    @Test
    void aTimeThatIsNotFiniteIsNull() throws Exception {
        try (var session = open()) {
            assertThat(session.query(
                            "SELECT unnest(['infinity', '-infinity']) AS t, t::TIMESTAMP, t::TIMESTAMPTZ, t::DATE"))
                    .allSatisfy(row -> assertThat(row.subList(1, 4)).containsOnlyNulls());
        }
    }

    @Test
    void aResultOfManyBlocksHasEachRowInItsPlace() throws Exception {
        try (var session = open()) {
            ResultTable result = session.query("SELECT range, repeat('x', range % 50) FROM range(15000)");

            assertThat(result)
                    .isEqualTo(LongStream.range(0, 15_000)
                            .mapToObj(n -> List.of(n, "x".repeat((int) n % 50)))
                            .toList());
            assertThat(catchThrowableOfType(
                                    DuckDbException.class, () -> session.query("SELECT repeat('x', 2000)", 1_000))
                            .kind())
                    .isEqualTo(TOO_LARGE);
        }
    }

    @Test
    void aTableWithAVersionIsSentOnce() throws Exception {
        List<TypedColumn> columns = List.of(new TypedColumn("n", "BIGINT"));
        for (long n : List.of(1L, 2L)) {
            try (var session = open()) {
                session.load(new Table("", "kept", columns, List.of(List.of(n)), Optional.of("first")));
                assertThat(session.query("FROM kept")).containsExactly(List.of(1L));
            }
        }
    }

    @Test
    void anErrorHasItsPlaceAndLeavesTheSessionUsable() throws Exception {
        try (var session = open()) {
            var error = catchThrowableOfType(DuckDbException.class, () -> session.describe("SELECT 'é', nope"));

            assertThat(error.kind()).isEqualTo(INVALID);
            assertThat(error.position()).hasValue(13);
            assertThat(session.query("SELECT 1")).containsExactly(List.of(1L));
        }
    }

    @Test
    void anErrorAfterTheFirstRowsIsNoShortResult() throws Exception {
        assertThat(failure("SELECT if(range < 400000, NULL, error('late')) FROM range(500000)"))
                .hasMessageContaining("late");
    }

    @Test
    void noFileIsReadOrWrittenAndNoSettingChanged(@TempDir Path folder) throws Exception {
        Path secret = Files.writeString(folder.resolve("secret.csv"), "a\n1\n");
        for (String sql : List.of(
                "FROM read_csv('" + secret + "')",
                "FROM '" + secret + "'",
                "FROM glob('" + folder + "/*')",
                "COPY (SELECT 1) TO '" + folder.resolve("out.csv") + "'",
                "SET enable_external_access = true")) {
            assertThat(failure(sql).kind()).as(sql).isEqualTo(INVALID);
        }
        assertThat(folder.resolve("out.csv")).doesNotExist();
    }

    @Test
    void theKernelLetsAChildOpenNoFileOrSocket() throws Exception {
        open().close();

        assertThat(ProcessHandle.current().children().filter(ProcessHandle::isAlive))
                .anySatisfy(child -> assertThat(Files.readString(Path.of("/proc/" + child.pid() + "/limits")))
                        .containsPattern("Max open files +0 +0 ")
                        .containsPattern("Max data size +\\d+ "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT length(repeat('x', 2000000000))",
                "SELECT count(DISTINCT range) FROM range(1000000000)",
                "FROM range(1000000)"
            })
    void greedIsStoppedAndCostsNoOtherSession(String sql) throws Exception {
        try (var bystander = open()) {
            assertThat(failure(sql).kind()).isEqualTo(TOO_LARGE);
            assertThat(bystander.query("SELECT 1")).containsExactly(List.of(1L));
        }
    }

    /** Each statement fits into a new child. What the first two leave mapped would not let the third fit. */
    @Test
    void theMemoryOfEarlierSessionsDoesNotCountAgainstTheNext() throws Exception {
        try (var pool = new DuckDbPool(DuckDbPool.Limits.of(1))) {
            for (String sql : List.of(
                    "SELECT count(DISTINCT range) FROM range(6000000)",
                    "SELECT length(repeat('x', 200000000))",
                    "SELECT length(repeat('x', 300000000))")) {
                try (var session = pool.open(LONG_ENOUGH, () -> false)) {
                    assertThat(session.query(sql)).as(sql).hasSize(1);
                }
            }
        }
    }

    @Test
    void aSessionIsKilledWhenItsTimeIsUpOrNobodyWaits() throws Exception {
        try (var session = POOL.open(300, () -> false)) {
            assertThat(catchThrowableOfType(DuckDbException.class, () -> session.query(ENDLESS))
                            .kind())
                    .isEqualTo(TOO_SLOW);
        }
        var isAbandoned = new AtomicBoolean();
        try (var session = POOL.open(Long.MAX_VALUE, isAbandoned::get)) {
            isAbandoned.set(true);
            assertThat(catchThrowableOfType(DuckDbException.class, () -> session.query(ENDLESS))
                            .kind())
                    .isEqualTo(TOO_SLOW);
        }
    }

    @Test
    void aPoolWhoseChildrenAreAllBusySaysSo() throws Exception {
        try (var _ = open();
                var _ = open()) {
            assertThat(catchThrowableOfType(DuckDbException.class, () -> POOL.open(1, () -> false))
                            .kind())
                    .isEqualTo(UNAVAILABLE);
        }
    }

    @Test
    void oneOwnerLeavesAChildForTheNext() throws Exception {
        DuckDbSessions greedy = POOL.shareOf("shop");
        for (int round = 0; round < 2; round++) {
            try (var _ = greedy.open(LONG_ENOUGH, () -> false)) {
                assertThat(catchThrowableOfType(DuckDbException.class, () -> greedy.open(1, () -> false)))
                        .hasMessageContaining("share");
                POOL.shareOf("operator").open(LONG_ENOUGH, () -> false).close();
            }
        }
    }

    /** Only the child that was sent a table's version first knows the table, so that tells the children apart. */
    @Test
    void anOwnerWhoUsesChildrenUpLeavesTheOthersTheirRunningChild() throws Exception {
        List<TypedColumn> columns = List.of(new TypedColumn("n", "BIGINT"));
        try (var pool = new DuckDbPool(new DuckDbPool.Limits(2, 64 << 20, 1 << 20))) {
            for (long n : List.of(1L, 2L)) {
                var isAbandoned = new AtomicBoolean();
                try (var greedy = pool.shareOf("shop").open(LONG_ENOUGH, isAbandoned::get)) {
                    try (var other = pool.shareOf("operator").open(LONG_ENOUGH, () -> false)) {
                        other.load(new Table("", "kept", columns, List.of(List.of(n)), Optional.of("first")));
                        assertThat(other.query("FROM kept")).containsExactly(List.of(1L));
                    }
                    isAbandoned.set(true);
                    assertThat(catchThrowableOfType(DuckDbException.class, () -> greedy.query(ENDLESS))
                                    .kind())
                            .isEqualTo(TOO_SLOW);
                }
            }
        }
    }

    @Test
    void aBusyChildEndsWithItsParent() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process parent = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), BusyParent.class.getName())
                .start();
        assertThat(parent.inputReader().readLine()).isEqualTo("busy");
        long child = parent.children().findFirst().orElseThrow().pid();

        parent.destroyForcibly().waitFor();

        for (int tries = 0; isRunning(child) && tries < 600; tries++) {
            TimeUnit.MILLISECONDS.sleep(100);
        }
        assertThat(isRunning(child)).isFalse();
    }

    static final class BusyParent {
        public static void main(String[] arguments) throws InterruptedException {
            var session = open();
            Thread.ofPlatform().start(() -> session.query(ENDLESS));
            Thread.sleep(300);
            System.out.println("busy");
        }
    }

    /** An orphan can stay a zombie where no init process reaps it. */
    private static boolean isRunning(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().command())
                .isPresent();
    }

    private static DuckDbSession open() throws InterruptedException {
        return POOL.open(LONG_ENOUGH, () -> false);
    }

    private static DuckDbException failure(String sql) throws InterruptedException {
        try (var session = open()) {
            return catchThrowableOfType(DuckDbException.class, () -> session.query(sql));
        }
    }
}
