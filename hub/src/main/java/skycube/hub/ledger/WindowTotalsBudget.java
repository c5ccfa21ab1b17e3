package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import skycube.hub.model.HeapShare;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;

/**
 * Decides which windows are <em>full</em>. Sites keep the small groups of a full window out of their frames, so
 * those come only in tails. A window stays full until it is discarded.
 *
 * <p>There are two limits. That on groups sees a flood coming, from what the sites withhold. That on bytes holds for
 * whatever the first misses: many windows of middling size, long keys, a small disk.
 */
final class WindowTotalsBudget {
    /** A window counts as large from this fraction of a limit on. */
    private static final int LARGE_DIVISOR = 16;
    /** A window that no site is pressed on is no flood's, and is full only when all windows hold this many times as much. */
    private static final long CALM_FACTOR = 4;
    /** All windows may double at once, and the tables that they leave behind stay on the disk for a while. */
    private static final int DISK_DIVISOR = 4;
    /** Withholding from a smaller window would save nothing worth having. */
    private static final long SMALL_BYTES = 1 << 18;

    private final HubCapacity capacity;
    private final Store store;
    private final WindowCache windowCache;
    private final Set<WindowId> full = new TreeSet<>();

    WindowTotalsBudget(HubCapacity capacity, Store store, WindowCache windowCache) {
        this.capacity = capacity;
        this.store = store;
        this.windowCache = windowCache;
    }

    Set<WindowId> full() {
        return Collections.unmodifiableSet(full);
    }

    void markFull(WindowId id) {
        full.add(id);
    }

    void onDiscarded(WindowId id) {
        full.remove(id);
    }

    /** Whether withholding from it would save anything. Limiting weighs all windows, so a middling one waits until it has grown again. */
    boolean isWorthLimiting(WindowTotals windowTotals) {
        return !full.contains(windowTotals.id())
                && (hasManyGroups(windowTotals)
                        || (windowTotals.memoryBytes() > SMALL_BYTES && windowTotals.hasGrownSinceLastAsked()));
    }

    /**
     * @param grown only those that are {@linkplain #isWorthLimiting worth limiting}. One that the heap had no room to keep is full.
     * @param copies how many copies of a window's totals the answers that rest on it hold
     */
    void onGrown(List<WindowId> grown, ToIntFunction<WindowId> copies) {
        var suspects = new ArrayList<WindowTotals>();
        grown.forEach(id -> windowCache.ifInMemory(id).ifPresentOrElse(suspects::add, () -> full.add(id)));
        if (!suspects.isEmpty()) {
            List<WindowTotals> all = windowCache.inMemory();
            limitGroups(suspects, all, copies);
            limitBytes(suspects, all);
        }
    }

    /**
     * A large window may have the room that the other large windows, and the copies of them all, have left. What one has
     * taken beyond all the room is not charged to the others, or it would fill every window until its tails have come.
     */
    private void limitGroups(List<WindowTotals> suspects, List<WindowTotals> all, ToIntFunction<WindowId> copies) {
        long limit = capacity.keysPerWindow();
        long held = all.stream()
                .filter(this::hasManyGroups)
                .mapToLong(windowTotals ->
                        Math.min(windowTotals.keys().size(), limit) * copies.applyAsInt(windowTotals.id()))
                .sum();
        for (WindowTotals windowTotals : suspects) {
            long shared = windowTotals.isPressed() ? limit : CALM_FACTOR * limit;
            long room = Math.min(
                    limit, shared - Math.max(0, held - windowTotals.keys().size()));
            if (hasManyGroups(windowTotals) && windowTotals.outgrows(room)) {
                full.add(windowTotals.id());
            }
        }
    }

    /**
     * Once the windows that are open or large take too much together, those above an equal share are full. The others
     * have stopped growing, and leave memory when it is short.
     */
    private void limitBytes(List<WindowTotals> suspects, List<WindowTotals> all) {
        long limit = Math.min(HeapShare.WINDOW_TOTALS.of(capacity.heapBytes()), store.freeBytes() / DISK_DIVISOR);
        Predicate<WindowTotals> counts =
                windowTotals -> windowTotals.isOpen() || windowTotals.memoryBytes() > limit / LARGE_DIVISOR;
        LongSummaryStatistics held =
                all.stream().filter(counts).mapToLong(WindowTotals::memoryBytes).summaryStatistics();
        if (held.getSum() > limit) {
            suspects.stream()
                    .filter(counts)
                    .filter(windowTotals -> windowTotals.memoryBytes() > limit / held.getCount())
                    .forEach(windowTotals -> full.add(windowTotals.id()));
        }
    }

    private boolean hasManyGroups(WindowTotals windowTotals) {
        return windowTotals.keys().size() > capacity.keysPerWindow() / LARGE_DIVISOR;
    }
}
