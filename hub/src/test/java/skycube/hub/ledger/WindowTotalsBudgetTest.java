package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.MemoryStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.Report;

/** No window here comes near the limit on groups. */
final class WindowTotalsBudgetTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    private static final long HEAP_BYTES = 32 << 20;
    private static final long FLOODED = 1;
    private static final long CALM = 2;

    private final MemoryStore store = new MemoryStore();
    private final WindowStore windowStore =
            new WindowStore(store, WorkerPool.NONE, new HubCapacity(6_000_000, 0, HEAP_BYTES), new Now(0, 0));

    @Test
    void aWindowThatFitsIsNotFull() {
        report(FLOODED, 1, 10_000, 20);

        assertThat(windowStore.synced().full()).isEmpty();
    }

    @Test
    void overlappingWindowsAreFullOnceTheyTakeTooManyBytesTogetherAndASmallViewIsNot() {
        report(FLOODED, 30, 10_000, 20);
        report(CALM, 1, 4_000, 20);

        assertThat(windowStore.synced().full()).hasSize(30).allMatch(windowId -> windowId.view() == FLOODED);
    }

    @Test
    void fewGroupsWithLongKeysFillAWindow() {
        report(FLOODED, 1, 1_200, 16_000);

        assertThat(windowStore.synced().full()).hasSize(1);
    }

    @Test
    void aWindowIsFullBeforeItsSpillCouldFillTheDisk() {
        store.setFreeBytes(2 << 20);

        report(FLOODED, 1, 10_000, 20);

        assertThat(windowStore.synced().full()).hasSize(1);
    }

    /** The same groups for each of so many open windows. */
    private void report(long view, int windowCount, int groups, int keyBytes) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        for (int group = 0; group < groups; group++) {
            var key = new GroupKeyBuilder().text("%08d".formatted(group) + "x".repeat(keyBytes - 8));
            totals.groups().merge(totals.groups().row(key), 0, 1);
        }
        List<Span> windows = new WindowSeries(300_000, 5_000, 0)
                .begunBy(300_000)
                .limit(windowCount)
                .toList();
        List<Report.Status> statuses = windows.stream()
                .map(window -> new Report.Status(window, true, Report.Status.OPEN, 0, null, List.of()))
                .toList();
        var report = new Report(view, SHAPE, 1, List.of(), false, List.of(new Report.Block(windows, totals)), statuses);
        var progress = new FrameMessage.Progress(1, 0, 0, 0, 0, 0);
        windowStore.commit(
                List.of(new WindowStore.Arrival(
                        "fra",
                        new FrameChainId(1, 0),
                        0,
                        progress,
                        Optional.empty(),
                        _ -> 0,
                        new Frame(List.of(report)))),
                _ -> 1);
    }
}
