package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.SteppedWorkerPool;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.Report;

final class SyncedWindowsTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(), List.of(Fold.COUNT), 0);
    private static final WindowId ID = new WindowId(1, new Span(0, 60_000));
    private static final Store.Put OTHER_CHANGE = new Store.Put(StoreTable.CLUSTER_TIME.prefix(), new byte[] {7});

    private final MemoryStore disk = new MemoryStore();
    private final WindowStore store = start();

    @Test
    void whatASnapshotShowsOutlastsAPowerCutAlthoughNobodyAskedForASync() {
        var _ = applySealOf("fra");

        assertThat(store.synced().snapshotOf(ID).sealedSites()).isOne();

        disk.losePower();
        assertThat(start().synced().snapshotOf(ID).sealedSites()).isOne();
        assertThat(disk.get(OTHER_CHANGE.key())).containsExactly(7);
    }

    @Test
    void aCommitThatNobodyHasSeenIsLostWholeInAPowerCut() {
        var _ = applySealOf("fra");

        disk.losePower();

        assertThat(start().synced().snapshotOf(ID).hasTotals()).isFalse();
        assertThat(disk.get(OTHER_CHANGE.key())).isNull();
    }

    @Test
    void anotherThreadMaySyncACommit() {
        Commit commit = applySealOf("fra");

        List<WindowStore.News> news = CompletableFuture.supplyAsync(commit::sync, Thread::startVirtualThread)
                .join();

        assertThat(news).singleElement().extracting(WindowStore.News::named).isEqualTo(Set.of(ID.window()));
        disk.losePower();
        assertThat(start().synced().snapshotOf(ID).sealedSites()).isOne();
    }

    @Test
    void workAheadOfTheSyncSeesTheTotalsWithoutWaitingForTheDisk() {
        var _ = applySealOf("fra");

        assertThat(store.synced().aheadOfSync().snapshotOf(ID).sealedSites()).isOne();
        assertThat(disk.get(OTHER_CHANGE.key())).isNull();
    }

    @Test
    void aLaterWriteOfTheHubDoesNotOvertakeACommitThatIsLeftToTheBackground() {
        var background = new SteppedWorkerPool();
        var _ = applySealOf("fra").syncInBackground(background.workerPool());

        store.synced().behindCommits(disk).write(List.of(new Store.Put(OTHER_CHANGE.key(), new byte[] {8})));
        background.finish();

        assertThat(disk.get(OTHER_CHANGE.key())).containsExactly(8);
    }

    @Test
    void aSyncThatFailsInTheBackgroundFailsWhoeverAwaitsIt() {
        disk.failNextSync();
        var _ = applySealOf("fra").syncInBackground(WorkerPool.NONE);

        assertThatThrownBy(store.synced()::awaitSync).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(store.synced().behindCommits(disk)::sync).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void afterAFailedSyncNothingCanBeReadEvenIfTheNextWouldSucceed() {
        Commit commit = applySealOf("fra");
        disk.failNextSync();

        assertThatThrownBy(commit::sync).isInstanceOf(UncheckedIOException.class);

        assertThatThrownBy(() -> store.synced().snapshotOf(ID)).hasMessageContaining("not on the disk");
    }

    @Test
    void aSnapshotCopiesNothingAndSoRefusesToBeReadAfterTheNextChange() {
        var _ = applySealOf("fra");
        WindowSnapshot before = store.synced().snapshotOf(ID);
        assertThat(before.keys()).isSameAs(store.synced().snapshotOf(ID).keys());

        var _ = applySealOf("gru");

        assertThatThrownBy(before::sealedSites).hasMessageContaining("have changed");
        assertThat(store.synced().snapshotOf(ID).sealedSites()).isEqualTo(2);
    }

    private WindowStore start() {
        return new WindowStore(disk, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));
    }

    private Commit applySealOf(String site) {
        var status = new Report.Status(ID.window(), true, 1, 0, null, List.of());
        var frame = new Frame(List.of(new Report(ID.view(), SHAPE, 1, List.of(), false, List.of(), List.of(status))));
        var progress = new FrameMessage.Progress(1, 0, ID.window().end(), 0, 0, 0);
        var arrival =
                new WindowStore.Arrival(site, new FrameChainId(1, 0), 0, progress, Optional.empty(), _ -> 0, frame);
        return store.apply(List.of(arrival), List.of(OTHER_CHANGE), _ -> 1);
    }
}
