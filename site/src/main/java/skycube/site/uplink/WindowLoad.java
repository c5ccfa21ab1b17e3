package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;

/**
 * The loading of one window. The cube's threads fill an outbox of its own, so that a flood costs the uplink's thread nothing.
 * If the window outgrows its room on the way, only bounds on its groups are kept.
 */
final class WindowLoad implements OutboxLoad, Cube.Overflow {
    /** The room of a window that is to be kept whole. */
    static final long ANY_SIZE = Long.MAX_VALUE;

    /** A window of up to this size is always kept whole. */
    private static final long LEAST_ROOM_BYTES = 1 << 18;

    /** Most loads end within this time. After a change of leader, a longer wait could miss the 15 s. */
    private static final long PATIENCE_MILLIS = 1_500;

    /** A window that ended between two chains is loaded only once a hub has asked for it, so it has waited already. */
    private static final long PATIENCE_WHEN_SEALED_MILLIS = 400;

    private final Supplier<WindowOutbox> blank;
    private final long roomBytes;
    private final CompletableFuture<PartialTotals> reading;
    private final CompletableFuture<WindowOutbox> result;

    /** Only the cube touches it until the load is done. */
    private WindowOutbox loaded;

    private volatile @Nullable Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> boundsReader;
    private @Nullable CompletableFuture<List<EncodedTotals.Bounds>> bounds;
    private long patientUntil = Long.MAX_VALUE;

    WindowLoad(
            Supplier<WindowOutbox> blank,
            long roomBytes,
            Function<Cube.Overflow, CompletableFuture<PartialTotals>> loader) {
        this.blank = blank;
        this.roomBytes = roomBytes;
        loaded = blank.get();
        reading = loader.apply(this);
        result = reading.thenApply(rest -> add(rest, true));
    }

    @Override
    public long maxBytes() {
        return Math.max(LEAST_ROOM_BYTES, roomBytes);
    }

    @Override
    public void take(PartialTotals part) {
        add(part, true);
    }

    @Override
    public boolean takeLargeChunk(Supplier<PartialTotals> totals) {
        add(totals.get(), false);
        return true;
    }

    @Override
    public void startOver() {
        loaded = blank.get();
    }

    @Override
    public void onLarge(Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> reader) {
        boundsReader = reader;
    }

    @Override
    public Optional<List<EncodedTotals.Bounds>> pollBounds(Now now) {
        patientUntil = Math.min(patientUntil, now.elapsed() + PATIENCE_MILLIS);
        var reader = boundsReader;
        if (bounds == null && reader != null && now.elapsed() >= patientUntil) {
            bounds = reader.get();
        }
        return Optional.ofNullable(bounds)
                .filter(read -> read.state() == Future.State.SUCCESS)
                .map(CompletableFuture::resultNow);
    }

    /** Says that a hub has asked for the window, which is sealed, and that no answer covers it yet. */
    void hurry(Now now) {
        patientUntil = Math.min(patientUntil, now.elapsed() + PATIENCE_WHEN_SEALED_MILLIS);
    }

    @Override
    public CompletableFuture<WindowOutbox> result() {
        return result;
    }

    @Override
    public void cancel() {
        reading.cancel(false);
    }

    @Override
    public boolean isWhole() {
        return roomBytes == ANY_SIZE;
    }

    /** A failure may have been for lack of room. */
    @Override
    public boolean wasLarge() {
        return result.isCompletedExceptionally()
                || loaded.isSummarized()
                || loaded.memoryBytes() >= WindowLoadAdmission.SMALL_BYTES;
    }

    private WindowOutbox add(PartialTotals part, boolean isOwned) {
        if (loaded.memoryBytes() + part.memoryBytes() > maxBytes()) {
            loaded.summarize();
        }
        loaded.addLoaded(part, isOwned);
        return loaded;
    }
}
