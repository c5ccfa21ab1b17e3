package skycube.site.uplink;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.site.uplink.WindowAskHandler.Room;

/**
 * Decides which views may load past windows, and makes room for those by dropping the windows that are idle. Views that hold
 * little are never kept waiting by the others.
 *
 * <p>While the disk is short, tables must fit the heap. Large windows that load side by side could all fail, again and again, so
 * the views then take turns.
 */
final class WindowLoadAdmission {
    /** A window or a view that takes less counts as small. */
    static final long SMALL_BYTES = 1 << 20;

    /** Measuring every outbox is most of an idle uplink's work, so it is done only this often, or before a load. */
    private static final long TIDY_MILLIS = 2_000;

    /** The views that hold little are tidied too, but with thousands of them only rarely. */
    private static final long SWEEP_MILLIS_PER_VIEW = 5;

    /** At a chain's start all views are active. To measure thousands in every turn would take as long as to report them. */
    private static final int ACTIVE_VIEWS_PER_MILLISECOND = 20;

    private static final long IDLE_MILLIS = 45_000;
    /** Long enough for the hub's next ask to arrive. */
    private static final long IDLE_WHEN_SHORT_MILLIS = 3_000;
    /** A window that fits the heap is quick to load again, and a hub keeps what it has learned of it. */
    private static final long IDLE_WHEN_DISK_IS_SHORT_MILLIS = 1_500;

    private final OutboxBudget budget;
    private final long sealedLimitBytes;

    private long tidiedAt = Now.LONG_AGO;
    private long sweptAt = Now.LONG_AGO;
    private boolean isShort;
    private boolean isDiskShort;
    /** While the disk is short, the one view that may begin to load a large window now. */
    private @Nullable WindowAskHandler turn;

    /** @param sealedLimitBytes how much all views may hold for sealed windows while the disk has room */
    WindowLoadAdmission(OutboxBudget budget, long sealedLimitBytes) {
        this.budget = budget;
        this.sealedLimitBytes = sealedLimitBytes;
    }

    /** Call it before each round of {@link #roomOf}. */
    void poll(ViewReporterSet channels, Now now) {
        if (now.since(sweptAt)
                >= Math.max(TIDY_MILLIS, SWEEP_MILLIS_PER_VIEW * channels.all().size())) {
            sweptAt = now.elapsed();
            tidy(channels.all(), now);
        } else if (now.since(tidiedAt) >= TIDY_MILLIS
                || (now.since(tidiedAt) >= channels.active().size() / ACTIVE_VIEWS_PER_MILLISECOND
                        && viewsOf(channels.active())
                                .anyMatch(view ->
                                        view.hasWaitingAsks() || view.outboxes().isLoading()))) {
            tidy(channels.mayHoldMuch(), now);
        }
    }

    void tidy(Collection<ViewReporter> channels, Now now) {
        tidiedAt = now.elapsed();
        budget.enforce(channels);
        List<WindowAskHandler> views = viewsOf(channels).toList();
        isDiskShort = budget.isDiskShort();
        isShort = isDiskShort
                ? !budget.hasSpareRoom(channels)
                : views.stream().mapToLong(WindowLoadAdmission::sealedBytes).sum() > sealedLimitBytes;
        forgetIdle(views, now);
        turn = isDiskShort ? nextInTurn(views) : null;
    }

    /** A flood's tails take minutes to send. What is loaded meanwhile goes into the spill, within the {@link OutboxBudget}. */
    Room roomOf(WindowAskHandler view) {
        if (!view.hasWaitingAsks()) {
            return Room.FOR_NONE;
        }
        if (!isDiskShort) {
            return mayHoldAnother(view) ? Room.FOR_ANY : Room.FOR_UNCOVERED;
        }
        if (view == turn
                || (!view.outboxes().hasLargeWindows() && !view.outboxes().isLoading() && mayHoldAnother(view))) {
            return Room.FOR_ANY;
        }
        return Room.FOR_BOUNDS;
    }

    private void forgetIdle(List<WindowAskHandler> views, Now now) {
        // A hub asks for a full window's tail only some time after its seal, so it is kept unless its room is needed.
        boolean needsRoom = isShort && (isDiskShort || views.stream().anyMatch(WindowAskHandler::hasWaitingAsks));
        long idleMillis = isDiskShort ? IDLE_WHEN_DISK_IS_SHORT_MILLIS : IDLE_WHEN_SHORT_MILLIS;
        for (WindowAskHandler view : views) {
            view.forgetIdle(now.elapsed() - IDLE_MILLIS);
            if (needsRoom) {
                view.evictIdle(idleMillis, SMALL_BYTES / 4, now);
            }
        }
    }

    /** Of the views that wait to load a large window, the one that did so longest ago. Null while one is loading. */
    private @Nullable WindowAskHandler nextInTurn(List<WindowAskHandler> views) {
        List<WindowAskHandler> large = views.stream()
                .filter(windows -> windows.outboxes().hasLargeWindows())
                .toList();
        if (large.stream().anyMatch(windows -> windows.outboxes().isLoadingWhole())) {
            return null;
        }
        return large.stream()
                .filter(view -> view.hasWaitingAsks() && !view.outboxes().isLoading() && mayHoldAnother(view))
                .min(Comparator.comparingLong(windows -> windows.outboxes().loadedWholeAt()))
                .orElse(null);
    }

    private boolean mayHoldAnother(WindowAskHandler view) {
        return !isShort || sealedBytes(view) < SMALL_BYTES;
    }

    private static Stream<WindowAskHandler> viewsOf(Collection<ViewReporter> channels) {
        return channels.stream().map(ViewReporter::windows);
    }

    private static long sealedBytes(WindowAskHandler view) {
        long bytes = 0;
        for (WindowOutbox outbox : view.outboxes().all()) {
            bytes += outbox.isSealed() ? outbox.memoryBytes() : 0;
        }
        return bytes;
    }
}
