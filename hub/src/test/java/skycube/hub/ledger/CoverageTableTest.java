package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.MemoryStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.Report;
import skycube.wire.StatelessValueCodec;

final class CoverageTableTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(), List.of(Fold.COUNT), 0);
    private static final WindowSeries SERIES = new WindowSeries(10_000, 10_000, 0);
    private static final FrameChainId CHAIN = new FrameChainId(1, 0);
    private static final int VIEWS = 1_000;

    private final MemoryStore disk = new MemoryStore();

    @Test
    void viewsThatAreOutOfStepKeepTheirOwnPositionsThroughARestart() {
        WindowStore store = open();
        commit(store, "fra", 5, _ -> true);
        commit(store, "gru", 6, view -> view % 2 == 0);
        commit(store, "fra", 9, view -> view % 3 == 0);

        for (WindowStore one : List.of(store, open())) {
            for (int view = 0; view < VIEWS; view++) {
                assertThat(through(one, "fra", view)).isEqualTo(view % 3 == 0 ? 9 : 5);
                assertThat(through(one, "gru", view)).isEqualTo(view % 2 == 0 ? 6 : -1);
            }
        }
        assertThat(disk.size()).as("entries on disk").isLessThan(20);
    }

    @Test
    void aViewThatTakesAnotherOnesPlaceDoesNotGetItsCoverage() {
        WindowStore store = open();
        commit(store, "fra", 5, view -> view < 300);
        store.dropCoverageMarks("fra");
        store.tidy(_ -> true, _ -> List.of(SERIES), (_, _) -> false, 0, new Now(0, 0));
        commit(store, "gru", 6, view -> view >= 600);

        WindowStore reopened = open();
        for (int view = 0; view < VIEWS; view++) {
            assertThat(through(reopened, "fra", view)).isEqualTo(-1);
            assertThat(through(reopened, "gru", view)).isEqualTo(view >= 600 ? 6 : -1);
        }
    }

    @Test
    void theEntriesOfAnEarlierReleaseAreTakenOverOnce() {
        ByteWriter marks = CHAIN.write(new ByteWriter().varint(1));
        StatelessValueCodec.write(SERIES, marks);
        StatelessValueCodec.write(SERIES, marks);
        byte[] key = new ByteWriter().oneByte('m').fixed(7).text("fra").toArray();
        disk.write(List.of(new Store.Put(key, marks.varint(42).toArray())));

        assertThat(through(open(), "fra", 7)).isEqualTo(42);
        assertThat(through(open(), "fra", 7)).isEqualTo(42);
        commit(open(), "fra", 50, view -> view == 7);
        assertThat(through(open(), "fra", 7)).isEqualTo(50);
    }

    private WindowStore open() {
        return new WindowStore(disk, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));
    }

    private static long through(WindowStore store, String site, long view) {
        return store.synced()
                .snapshotOf(new WindowId(view, SERIES.window(0)))
                .contribution(new SiteLocation(site, "r"))
                .map(SiteContribution::through)
                .orElse(-1L);
    }

    private static void commit(WindowStore store, String site, long position, IntPredicate views) {
        List<Report> reports = IntStream.range(0, VIEWS)
                .filter(views)
                .mapToObj(view -> new Report(view, SHAPE, position, List.of(SERIES), false, List.of(), List.of()))
                .toList();
        var progress = new FrameMessage.Progress(position, 0, 0, 0, 0, 0);
        store.commit(
                List.of(new WindowStore.Arrival(
                        site, CHAIN, position, progress, Optional.empty(), _ -> 0, new Frame(reports))),
                _ -> 1);
    }
}
