package skycube.site.uplink;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.LogThrottle;

/**
 * Bounds the number of one chain's outboxes, by the heap that each takes however few groups it has. {@link OutboxBudget} bounds their groups.
 *
 * <p>A series of windows is followed only if the pool has room for its loads, so after a change of leader the views take turns. When the open
 * windows outgrow the pool, the views with the most stop following some: first the windows whose seal is held, and then the sliding ones. The hubs
 * keep what they have of those windows, and ask for them once they are sealed. The present windows of a series that does not slide always have room.
 */
final class WindowPool {
    private static final Logger LOG = LoggerFactory.getLogger(WindowPool.class);

    /** What an outbox takes with its slides and the few groups that it has sent. */
    static final long OUTBOX_BYTES = 2_000;

    /** What its tables take besides, while it has any. */
    static final long TABLES_BYTES = 2_400;

    /** A load has an outbox of its own, with tables. */
    static final long LOAD_BYTES = OUTBOX_BYTES + TABLES_BYTES;

    /** A count visits every outbox, so with thousands of views it is done less often. */
    private static final long COUNT_MILLIS = 1_000;

    private static final int VIEWS_PER_MILLISECOND = 2;

    /** Long enough for a hub's next ask to arrive. */
    private static final long SEALED_IDLE_MILLIS = 3_000;

    private final long openLimitBytes;
    private final long sealedLimitBytes;
    private final LogThrottle warnings = new LogThrottle();

    /** As of the last count, with the series that have been admitted since. */
    private long openBytes;

    private boolean areSealedTooMany;
    private long countedAt = Now.LONG_AGO;

    /** @param bytes for all outboxes. A quarter is for those of sealed windows */
    WindowPool(long bytes) {
        sealedLimitBytes = bytes / 4;
        openLimitBytes = bytes - sealedLimitBytes;
    }

    /** Takes room for the loads of so many open windows, if there is any. It leaves some free, so that what it admits is not soon given up. */
    boolean admit(long windows) {
        long wanted = openBytes + windows * (OUTBOX_BYTES + LOAD_BYTES);
        boolean fits = wanted <= openLimitBytes / 8 * 7;
        openBytes = fits ? wanted : openBytes;
        return fits;
    }

    /** While the sealed windows are too many, a view loads past ones only once the others have loaded and their seals are reported. */
    boolean mayLoadPastWindows(ViewOutboxes view) {
        return !areSealedTooMany
                || view.all().stream()
                        .noneMatch(
                                outbox -> outbox.isSealed() && (outbox.isChanged() || view.isLoading(outbox.window())));
    }

    /** Counts the outboxes now and then, and gives up those for which there is no room. */
    void poll(Collection<ViewReporter> channels, Now now) {
        if (now.since(countedAt) < Math.max(COUNT_MILLIS, channels.size() / VIEWS_PER_MILLISECOND)) {
            return;
        }
        countedAt = now.elapsed();
        List<WindowAskHandler> views =
                channels.stream().map(ViewReporter::windows).toList();
        openBytes = bytesOf(views, outbox -> !outbox.isSealed());
        if (openBytes > openLimitBytes) {
            if (warnings.admits("open windows", now)) {
                LOG.warn("This node's heap has no room for all open windows. The queries with the most report some"
                        + " only once they are sealed");
            }
            giveUp(views, WindowSeriesTracker::unfollowHeld);
            giveUp(views, WindowSeriesTracker::unfollowSliding);
        }
        areSealedTooMany = bytesOf(views, WindowOutbox::isSealed) > sealedLimitBytes;
        if (areSealedTooMany) {
            views.forEach(view -> view.evictIdle(SEALED_IDLE_MILLIS, 0, now));
        }
    }

    /** Begins with the views that have the most outboxes, and goes a little below the limit. */
    private void giveUp(List<WindowAskHandler> views, Consumer<WindowSeriesTracker> unfollow) {
        Comparator<WindowAskHandler> bySize =
                Comparator.comparingInt(view -> view.outboxes().all().size());
        for (WindowAskHandler view : views.stream().sorted(bySize.reversed()).toList()) {
            if (openBytes <= openLimitBytes / 16 * 15) {
                return;
            }
            openBytes -= bytesOf(List.of(view), outbox -> !outbox.isSealed());
            unfollow.accept(view.follower());
            openBytes += bytesOf(List.of(view), outbox -> !outbox.isSealed());
        }
    }

    private static long bytesOf(List<WindowAskHandler> views, Predicate<WindowOutbox> isCounted) {
        long bytes = 0;
        for (WindowAskHandler view : views) {
            for (WindowOutbox outbox : view.outboxes().all()) {
                if (isCounted.test(outbox)) {
                    bytes += OUTBOX_BYTES
                            + (outbox.withheld().hasTables() ? TABLES_BYTES : 0)
                            + (view.outboxes().isLoading(outbox.window()) ? LOAD_BYTES : 0);
                }
            }
        }
        return bytes;
    }
}
