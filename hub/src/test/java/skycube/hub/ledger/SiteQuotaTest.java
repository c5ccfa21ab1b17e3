package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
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

/** One site sends without end, whatever it is told. */
@Timeout(120)
class SiteQuotaTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 1);
    private static final Now START = new Now(0, 0);
    private static final HubCapacity CAPACITY = new HubCapacity(6_000_000, 0, 16 << 20);

    private final MemoryStore store = new MemoryStore();
    private final WindowStore windowStore = new WindowStore(store, WorkerPool.NONE, CAPACITY, START);
    private long frames;

    @Test
    void endlessNamesAreChargedToTheSiteThatSendsThemAndNotToOthersInThatWindow() {
        commit("honest", names(0, 1));
        assertThat(windowStore.excessOf("honest")).isEmpty();
        store.setFreeBytes(1 << 20);
        sendUntilRefused(round -> names(round, 500));
        commit("honest", names(-1, 1));

        assertThat(windowStore.excessOf("honest")).isEmpty();
        store.setFreeBytes(1 << 30);
        assertThat(windowStore.excessOf("thief")).isEmpty();
    }

    @Test
    void aSiteIsRefusedWhileASmallDiskStillHasRoomToMergeItsTotals() {
        long room = 200 << 20;
        store.setFreeBytes(room);
        for (int round = 1; windowStore.excessOf("thief").isEmpty(); round++) {
            commit("thief", names(round, 500));
            room -= 500 * 16_000;
            store.setFreeBytes(room);
        }

        assertThat(room).isGreaterThan(70 << 20);
    }

    @Test
    void namesThatCompressWellDoNotGetASiteRefusedWhileTheDiskStaysEmpty() {
        store.setFreeBytes(10 << 20);
        IntStream.range(0, 12).forEach(round -> commit("honest", names(round, 500)));

        assertThat(windowStore.excessOf("honest")).isEmpty();
    }

    @Test
    void endlessWindowsLeaveTheHeapAndAreForgottenWhenALossIsAccepted() {
        sendUntilRefused(round -> report(
                0,
                List.of(),
                List.of(),
                IntStream.range(0, 5_000)
                        .mapToObj(n -> status(5_000 * round + n, List.of()))
                        .toList()));

        assertThat(windowsInMemory(windowStore)).isLessThan(20_000);
        assertThat(windowsInMemory(new WindowStore(store, WorkerPool.NONE, CAPACITY, START)))
                .isLessThan(20_000);

        windowStore.dropSite("thief");
        assertThat(windowStore.excessOf("thief")).isEmpty();
    }

    @Test
    void aCrowdOfWindowsThatNobodyNeedsIsDiscardedOverSeveralTurns() {
        List<Report.Status> statuses =
                IntStream.range(0, 30_000).mapToObj(n -> status(n, List.of())).toList();
        commit("thief", report(0, List.of(), List.of(), statuses));
        Runnable tidy = () -> windowStore.tidy(_ -> false, _ -> List.of(), (_, _) -> false, 0, new Now(60_000, 0));

        tidy.run();
        assertThat(store.size()).isGreaterThan(10_000);
        tidy.run();
        assertThat(store.size()).isLessThan(10);
    }

    @Test
    void endlessViewsAreCharged() {
        List<WindowSeries> series = IntStream.range(0, 60)
                .mapToObj(n -> WindowSeries.once(window(n)))
                .toList();
        sendUntilRefused(round -> report(round, series, List.of(), List.of()));
    }

    @Test
    void endlessSplitsAreCharged() {
        var group = new GroupKey(new byte[10_000]);
        sendUntilRefused(round -> report(
                0,
                List.of(),
                List.of(),
                List.of(status(
                        0, List.of(new RangeSplit(new DistributionValueRange(0, group, round, round), List.of()))))));
    }

    private void sendUntilRefused(IntFunction<Report> reportOfRound) {
        for (int round = 1; windowStore.excessOf("thief").isEmpty(); round++) {
            assertThat(round).isLessThan(2_000);
            commit("thief", reportOfRound.apply(round));
        }
    }

    private static long windowsInMemory(WindowStore windowStore) {
        return IntStream.range(0, 100_000)
                .filter(n -> windowStore.synced().isInMemory(new WindowId(0, window(n))))
                .count();
    }

    private static Report names(int round, int count) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        for (int name = 0; name < count; name++) {
            totals.groups()
                    .merge(
                            totals.groups().row(new GroupKeyBuilder().text(round + "/" + name + "x".repeat(16_000))),
                            0,
                            1);
        }
        return report(
                0, List.of(), List.of(new Report.Block(List.of(window(0)), totals)), List.of(status(0, List.of())));
    }

    private static Report.Status status(int window, List<RangeSplit> splits) {
        return new Report.Status(window(window), true, Report.Status.OPEN, 0, null, splits);
    }

    private static Span window(int number) {
        return new Span(5_000L * number, 5_000L * (number + 1));
    }

    private static Report report(
            long view, List<WindowSeries> series, List<Report.Block> blocks, List<Report.Status> statuses) {
        return new Report(view, SHAPE, 1, series, false, blocks, statuses);
    }

    private void commit(String site, Report report) {
        var progress = new FrameMessage.Progress(1, 0, 0, 0, 0, 0);
        windowStore.commit(
                List.of(new WindowStore.Arrival(
                        site,
                        new FrameChainId(1, 0),
                        frames++,
                        progress,
                        Optional.empty(),
                        _ -> 0,
                        new Frame(List.of(report)))),
                _ -> 1);
    }
}
