package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import skycube.duckdb.DuckDbPool;
import skycube.outer.tree.DuckDbSyntaxService;

class LargeStatementsTest {
    private static final long PATIENCE_MILLIS = 600_000;
    private static final String LARGE = "SELECT 1 IN (1" + ",1".repeat(5_000) + ")";

    @Test
    void largeStatementsTakeTurnsAndSmallOnesNeedNone() throws InterruptedException {
        try (var pool = new DuckDbPool(DuckDbPool.Limits.of(2), 1)) {
            var isAbandoned = new AtomicBoolean();
            try (var first = pool.open(PATIENCE_MILLIS, () -> false);
                    var second = pool.open(PATIENCE_MILLIS, isAbandoned::get)) {
                var tree = new DuckDbSyntaxService(first).parse(LARGE);
                var other = new DuckDbSyntaxService(second);
                assertThat(other.print(other.parse("SELECT 1"))).isEqualTo("SELECT 1");

                isAbandoned.set(true); // That ends the wait.
                assertThatThrownBy(() -> other.counted(tree)).hasMessageContaining("no room for another statement");
            }
            try (var next = pool.open(PATIENCE_MILLIS, () -> false)) {
                assertThat(new DuckDbSyntaxService(next).parse(LARGE).at("/select_list/0/children"))
                        .hasSize(5_002);
            }
        }
    }
}
