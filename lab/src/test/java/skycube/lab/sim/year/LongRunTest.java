package skycube.lab.sim.year;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.lab.sim.world.TestHooks;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.testing.Slow;

/** A month lasts two days here, and the retention is shorter to match. */
@Execution(CONCURRENT)
class LongRunTest {
    private static final long HOUR = RetentionHorizon.HOUR_MILLIS;

    private final List<String> report = new ArrayList<>();

    @TempDir
    private Path folder;

    /** It deletes enough queries to reach the catalog's bound on tombstones in the first third. */
    @Test
    @Slow
    void nothingKeepsGrowingAndTheOldestHourIsRight() throws IOException {
        List<String> failures = LongRun.run(schedule(12, 32), folder, TestHooks.UNTOUCHED, report::add);

        assertThat(failures).as(String.join("\n", report)).isEmpty();
        assertThat(report).contains("the oldest hour, 23 days old, is right at both sites and both hubs");
    }

    @Test
    @Slow
    void aHubThatNeverDeletesItsFinalsIsFound() throws IOException {
        var seams = new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return new HubDependencies(
                        parts.layout(),
                        parts.name(),
                        new KeepingFinals(parts.store()),
                        parts.signer(),
                        parts.dialer(),
                        parts.codec(),
                        parts.workers(),
                        parts.random(),
                        parts.memoryBytes(),
                        parts.capacity(),
                        parts.finalsMillis());
            }
        };

        assertThat(LongRun.run(schedule(3, 0), folder, seams, report::add))
                .anyMatch(failure -> failure.startsWith("finals' keys keeps growing"));
    }

    /** A sound site has no file open when it is measured, so only a leak shows that this gauge counts anything. */
    @Test
    @Slow
    void aFileThatIsLeftOpenEachMonthIsFound() throws IOException {
        var leaked = new ArrayList<FileChannel>();
        try {
            List<String> failures =
                    LongRun.run(schedule(3, 0), folder, TestHooks.UNTOUCHED, _ -> leaked.add(openFile()));

            assertThat(failures).contains("open files, all sites keeps growing: [0, 1, 2]");
        } finally {
            for (FileChannel file : leaked) {
                file.close();
            }
        }
    }

    private FileChannel openFile() {
        try {
            return FileChannel.open(Files.createTempFile(folder, "leaked", null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static LongRunSettings schedule(int months, int queriesPerRound) {
        var retention = new Retention(12 * HOUR, 24 * HOUR, 400 * 24 * HOUR);
        return new LongRunSettings(
                8 * months, 8, Duration.ofHours(6), 8, queriesPerRound, retention, Duration.ofDays(2));
    }

    private record KeepingFinals(Store store) implements Store {
        @Override
        public byte[] get(byte[] key) {
            return store.get(key);
        }

        @Override
        public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
            store.scan(prefix, visitor);
        }

        @Override
        public void write(List<Change> changes) {
            store.write(changes.stream()
                    .filter(change -> !(change instanceof Delete(byte[] prefix) && prefix[0] == 'f'))
                    .toList());
        }

        @Override
        public void sync() {
            store.sync();
        }
    }
}
