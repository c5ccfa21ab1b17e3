package skycube.site.uplink;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.site.Cube;
import skycube.wire.Report.Withheld;

/** The loading of one window from the cube. If the window outgrows its room on the way, only bounds on its groups are kept. */
final class WindowLoad implements Cube.Overflow {
    /** The room of a window that is to be kept whole. */
    static final long ANY_SIZE = Long.MAX_VALUE;

    /** A window of up to this size is always kept whole. */
    private static final long LEAST_ROOM_BYTES = 1 << 18;

    private final Shape shape;
    private final long roomBytes;
    private final CompletableFuture<Partial> totals;
    /** Only the cube touches it until the load is done. */
    private WithheldSummary dropped;

    WindowLoad(Shape shape, long roomBytes, Function<Cube.Overflow, CompletableFuture<Partial>> loader) {
        this.shape = shape;
        this.roomBytes = roomBytes;
        dropped = new WithheldSummary(shape);
        totals = loader.apply(this);
    }

    @Override
    public long maxBytes() {
        return Math.max(LEAST_ROOM_BYTES, roomBytes);
    }

    @Override
    public void take(Partial part) {
        dropped.add(part.groups());
    }

    @Override
    public void startOver() {
        dropped = new WithheldSummary(shape);
    }

    CompletableFuture<Partial> totals() {
        return totals;
    }

    boolean isWhole() {
        return roomBytes == ANY_SIZE;
    }

    /** Call it once the load is done. A failure may have been for lack of room. */
    boolean wasLarge() {
        return totals.isCompletedExceptionally()
                || dropped.bounds() != null
                || totals.resultNow().memoryBytes() >= LoadAdmission.SMALL_BYTES;
    }

    /** Call it once the load has succeeded. */
    void giveTo(Outbox outbox) {
        if (dropped.bounds() instanceof Withheld bounds) {
            outbox.summarizeWith(bounds);
        }
        outbox.adopt(totals.resultNow());
    }
}
