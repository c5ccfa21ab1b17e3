package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.cube.aggregate.EncodedTotals;

/** The loading of what one outbox lacks. */
interface OutboxLoad {
    /** What the outbox is to {@linkplain WindowOutbox#adopt adopt}. */
    CompletableFuture<WindowOutbox> result();

    /** Call it again and again while a report waits for the load. If that takes long, it gives bounds on what the load will bring. */
    Optional<List<EncodedTotals.Bounds>> pollBounds(Now now);

    void cancel();

    /** Whether it keeps all groups, however many there are. */
    boolean isWhole();

    /** Call it once the load is done. */
    boolean wasLarge();
}
