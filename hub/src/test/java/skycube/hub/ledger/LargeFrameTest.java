package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.Report;

/** A frame that makes a window store store and load about as much as its whole heap. */
final class LargeFrameTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    private static final int HEAP_BYTES = 64 << 20;
    private static final int LONG_NAMES = 12;
    /** It is so much later than any window that a window store loads none when it starts. */
    private static final Now START = new Now(0, 1_000_000_000);

    private final MemoryStore disk = new MemoryStore();
    private final List<List<Store.Change>> writes = new ArrayList<>();
    private final WindowStore windowStore = windowStoreOn(new Store() {
        @Override
        public byte[] get(byte[] key) {
            return disk.get(key);
        }

        @Override
        public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
            disk.scan(prefix, visitor);
        }

        @Override
        public void write(List<Change> changes) {
            writes.add(List.copyOf(changes));
            disk.write(changes);
        }

        @Override
        public void sync() {}
    });

    @Test
    void namesThatAreCopiedIntoManyWindowsReachTheStoreInSmallWrites() {
        commit(windowStore, 300, names(LONG_NAMES, 16_000), true);

        assertThat(largestWriteBytes()).isLessThan(HEAP_BYTES / 16);
        assertThat(records(windowStoreOn(disk), 300)).containsOnly((long) LONG_NAMES);
    }

    @Test
    void windowsThatOneFrameLoadsFromTheDiskDoNotAllStayInMemory() {
        commit(windowStore, 300, names(LONG_NAMES, 16_000), true);
        WindowStore restarted = windowStoreOn(disk);

        commit(restarted, 300, names(1, 0), false);

        assertThat(heapBytesOfWindows(restarted, 300)).isLessThan(HEAP_BYTES * 6L / 10);
        assertThat(records(restarted, 300)).containsOnly(LONG_NAMES + 1L);
        assertThat(heapBytesOfWindows(restarted, 300))
                .as("nor those that readers load")
                .isLessThan(HEAP_BYTES * 6L / 10);
    }

    @Test
    void oneWindowsManyNamesAndTotalsAreStoredInPiecesAndReadBackWhole() {
        commit(windowStore, 1, names(450_000, 20), true);

        assertThat(largestWriteBytes()).isLessThan(HEAP_BYTES / 16);
        SiteTotals siteTotals =
                windowStoreOn(disk).synced().snapshotOf(windowId(0)).siteTotals("fra");
        assertThat(siteTotals.groups().size()).isEqualTo(450_000);
        assertThat(siteTotals.total(0)).isEqualTo(450_000);
        assertThat(siteTotals.sources()).hasSize(1);
    }

    @Test
    void aCrashAfterAnyWriteLeavesAllOfTheFrameOrNothing() {
        commit(windowStore, 30, names(1, 0), true);
        int before = writes.size();
        commit(windowStore, 30, names(LONG_NAMES, 16_000), false);

        var outcomes = new ArrayList<List<Long>>();
        for (int done = before; done <= writes.size(); done++) {
            var crashed = new MemoryStore();
            writes.subList(0, done).forEach(crashed::write);
            outcomes.add(records(windowStoreOn(crashed), 30).stream().distinct().toList());
            crashed.scan(new byte[] {'x'}, (_, _) -> outcomes.add(List.of()));
        }

        assertThat(outcomes).hasSizeGreaterThan(10).containsOnly(List.of(1L), List.of(LONG_NAMES + 1L));
    }

    private static WindowStore windowStoreOn(Store store) {
        return new WindowStore(store, WorkerPool.NONE, HubCapacity.USUAL.within(HEAP_BYTES), START);
    }

    private long largestWriteBytes() {
        return writes.stream()
                .mapToLong(changes -> changes.stream()
                        .mapToLong(change -> change instanceof Store.Put put ? put.value().length : 0)
                        .sum())
                .max()
                .orElseThrow();
    }

    private static long heapBytesOfWindows(WindowStore windowStore, int windows) {
        return IntStream.range(0, windows)
                .filter(n -> windowStore.synced().isInMemory(windowId(n)))
                .mapToLong(n ->
                        windowStore.synced().snapshotOf(windowId(n)).totals().memoryBytes())
                .sum();
    }

    private static List<Long> records(WindowStore windowStore, int windows) {
        return IntStream.range(0, windows)
                .mapToObj(n -> windowStore
                        .synced()
                        .snapshotOf(windowId(n))
                        .siteTotals("fra")
                        .total(0))
                .toList();
    }

    private static WindowId windowId(int window) {
        return new WindowId(1, new Span(5_000L * window, 5_000L * (window + 1)));
    }

    private static PartialTotals names(int count, int length) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        for (int name = 0; name < count; name++) {
            totals.groups().merge(totals.groups().row(new GroupKeyBuilder().text(name + "x".repeat(length))), 0, 1);
        }
        return totals;
    }

    private static void commit(WindowStore windowStore, int windowCount, PartialTotals totals, boolean isFirst) {
        List<Span> windows = IntStream.range(0, windowCount)
                .mapToObj(n -> windowId(n).window())
                .toList();
        List<Report.Status> statuses = windows.stream()
                .map(window -> new Report.Status(window, isFirst, Report.Status.OPEN, 0, null, List.of()))
                .toList();
        var report = new Report(1, SHAPE, 1, List.of(), false, List.of(new Report.Block(windows, totals)), statuses);
        var progress = new FrameMessage.Progress(1, 0, 0, 0, 0, 0);
        var frame = new Frame(List.of(report));
        windowStore.commit(
                List.of(new WindowStore.Arrival(
                        "fra", new FrameChainId(1, 0), isFirst ? 0 : 1, progress, Optional.empty(), _ -> 0, frame)),
                _ -> 1);
    }
}
