package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.Report;

class FrameApplyCostLimitTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);

    private final MemoryStore store = new MemoryStore();
    private final WindowStore windowStore = new WindowStore(store, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));

    @Test
    void aSoundSitesLongNamesInManyWindowsAreTaken() {
        check(new FrameApplyCostLimit(512 << 20, windowStore), longNames(32, 360));
    }

    @Test
    void namesThatAreCopiedMoreThanTheHeapIsLargeAreRefused() {
        assertThatThrownBy(() -> check(new FrameApplyCostLimit(512 << 20, windowStore), longNames(100, 600)))
                .isInstanceOf(CorruptException.class);
    }

    @Test
    void aFrameThatCouldFillTheDiskIsRefusedHoweverLargeTheHeapIs() {
        var limit = new FrameApplyCostLimit(8L << 30, windowStore);
        check(limit, longNames(100, 600));

        store.setFreeBytes(1 << 30);

        assertThatThrownBy(() -> check(limit, longNames(100, 600))).isInstanceOf(CorruptException.class);
    }

    @Test
    void aSmallDiskTakesNoFrameThatCouldFillIt() {
        var limit = new FrameApplyCostLimit(8L << 30, windowStore);

        store.setFreeBytes(1 << 30);
        assertThatThrownBy(() -> check(limit, longNames(60, 250))).isInstanceOf(CorruptException.class);
        store.setFreeBytes(100 << 20);
        assertThatThrownBy(() -> check(limit, longNames(60, 50))).isInstanceOf(CorruptException.class);
    }

    @Test
    void aNearlyFullDiskStillTakesFewNamesInManyWindows() {
        store.setFreeBytes(1 << 20);

        check(new FrameApplyCostLimit(512 << 20, windowStore), longNames(0, 20_000));
        check(new FrameApplyCostLimit(512 << 20, windowStore), longNames(2, 60));
    }

    @Test
    void emptyReportsOfFarMoreViewsThanACatalogHasAreRefused() {
        var frame = new Frame(IntStream.range(0, 100_000)
                .mapToObj(view -> new Report(view, SHAPE, 0, List.of(), false, List.of(), List.of()))
                .toList());

        assertThatThrownBy(() -> check(new FrameApplyCostLimit(512 << 20, windowStore), frame))
                .isInstanceOf(CorruptException.class);
    }

    private static Frame longNames(int names, int windows) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        IntStream.range(0, names).forEach(n -> totals.groups().row(new GroupKeyBuilder().text(n + "x".repeat(16_000))));
        var block = new Report.Block(
                IntStream.range(0, windows)
                        .mapToObj(n -> new Span(5_000L * n, 5_000L * (n + 1)))
                        .toList(),
                totals);
        return new Frame(List.of(new Report(1, SHAPE, 0, List.of(), false, List.of(block), List.of())));
    }

    private static void check(FrameApplyCostLimit limit, Frame frame) {
        limit.check("thief", frame.reports(), FrameApplyCostLimit.Size.of(frame));
    }
}
