package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ChildProcessesTest {
    @Test
    @Timeout(180)
    void aFailedStartIsReportedUntilOneWorksAgain(@TempDir Path folder) throws InterruptedException {
        ChildProcesses.unpackLibrariesUnder(folder.resolve("absent"));
        try (var pool = new DuckDbPool(new DuckDbPool.Limits(1, 64 << 20, 1 << 20))) {
            assertThatThrownBy(() -> pool.open(60_000, () -> false)).hasMessageContaining("did not start");
            assertThat(ChildProcesses.whyNoneStarts().orElseThrow()).contains("cannot start", "absent");
        } finally {
            ChildProcesses.unpackLibrariesUnder(Path.of(System.getProperty("java.io.tmpdir")));
        }
        while (ChildProcesses.whyNoneStarts().isPresent()) {
            Thread.sleep(50);
        }
    }
}
