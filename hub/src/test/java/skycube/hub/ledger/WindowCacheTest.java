package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.Report;

final class WindowCacheTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(), List.of(Fold.COUNT), 0);
    private static final Span WINDOW = new Span(0, 300_000);

    private final WindowStore store =
            new WindowStore(new MemoryStore(), WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));

    @Test
    void whenMemoryIsShortAnOpenWindowStaysBetweenItsReports() {
        WindowId open = report(1, Report.Status.OPEN);
        WindowId sealed = report(2, 1);

        tidyAt(20_000);
        assertThat(store.synced().isInMemory(open)).isTrue();
        assertThat(store.synced().isInMemory(sealed)).isFalse();

        tidyAt(60_000);
        assertThat(store.synced().isInMemory(open))
                .as("once its sites have fallen silent")
                .isFalse();
    }

    private void tidyAt(long millis) {
        store.tidy(_ -> true, _ -> List.of(), (_, _) -> false, 0, new Now(millis, 0));
    }

    private WindowId report(long view, long sealedAt) {
        var status = new Report.Status(WINDOW, true, sealedAt, 0, null, List.of());
        var frame = new Frame(List.of(new Report(view, SHAPE, 1, List.of(), false, List.of(), List.of(status))));
        var progress = new FrameMessage.Progress(1, 0, 0, 0, 0, 0);
        store.commit(
                List.of(new WindowStore.Arrival(
                        "fra", new FrameChainId(1, 0), view, progress, Optional.empty(), _ -> 0, frame)),
                _ -> 1);
        return new WindowId(view, WINDOW);
    }
}
