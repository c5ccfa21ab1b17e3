package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.ViewShape;
import skycube.hub.ledger.ShelvedWindows.ShelfId;
import skycube.hub.ledger.SiteQuota.Usage;
import skycube.hub.model.HeapShare;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.StatelessValueCodec;

/**
 * Holds the windows' totals. All are on disk, and those in use are in memory too. Several threads may find windows, and add those of different views.
 *
 * <p>The windows in memory, the index of all but the {@link ShelvedWindows}, the coverage marks and the frames in hand share half of the heap. So any window may leave memory
 * whenever one is loaded or grows, and one that has changed must not be looked for again until its changes are written.
 */
final class WindowCache {
    private static final StoreTable INDEX = StoreTable.WINDOW_INDEX;
    /** It ends each entry of the index. Totals whose entry lacks it were made before nulls were counted. */
    private static final int INDEX_VERSION = 1;

    private static final long IDLE_MILLIS = 120_000;
    /** When memory is short, a window may be idle only this long. */
    private static final long SEALED_IDLE_MILLIS = 10_000;
    /** The same for an open one, which would only be read straight back for its next report. A hub that is behind gets those rarely. */
    private static final long OPEN_IDLE_MILLIS = 40_000;

    private static final int MOST_DISCARDED_AT_ONCE = 20_000;

    /** Fewer than can be discarded, so that they do not pile up. */
    private static final int MOST_RECALLED_AT_ONCE = 10_000;

    private static final class Slot {
        /** Null while no fact has come. */
        @Nullable
        ViewShape shape;

        volatile @Nullable WindowTotals windowTotals;
        /** What the window's totals took when they last changed. */
        volatile long heapBytes;
        /** Whether totals were thrown away, so that a site without totals may still have records. */
        boolean wasCleared;
        /** Whether a failure threw them away, while answers still rested on them. */
        boolean hasLostTotals;

        /** How many values its {@link WindowTotalsFormat} have, if it is not in memory and that is known; otherwise -1. */
        long storedValues = -1;

        long usedAt;
        final WindowCostAttribution charge = new WindowCostAttribution();

        void leaveMemory(WindowTotals written) {
            storedValues = written.storedValues();
            windowTotals = null;
        }
    }

    /** A slot as it was at one moment, while other threads go on using it. */
    private record Use(Slot slot, WindowTotals windowTotals, long at) {}

    private final Store store;
    private final WorkerPool workerPool;
    private final Map<WindowId, Slot> slots = new ConcurrentHashMap<>();
    /** By view, the numbers that its next window takes. They are kept for as long as a window in memory uses them, and so counts them. */
    private final Map<Long, ViewKeyNumbers> keyNumbers = new ConcurrentHashMap<>();

    private final ShelvedWindows shelved = new ShelvedWindows();
    private final long maxHeapBytes;
    /** The windows are trimmed whenever they have grown by this much, and may always keep as much. */
    private final long stepBytes;

    /** The windows that wait for {@link #addNullCounts}. */
    private final List<WindowId> outdated = new ArrayList<>();

    private StoredCells form = StoredCells.PLAIN;
    private long untrimmedBytes;
    private long reservedBytes;
    private long now;

    /** @param heapBytes the hub's, of which the window cache may take half */
    WindowCache(Store store, WorkerPool workerPool, long heapBytes, Now start) {
        maxHeapBytes = HeapShare.WINDOW_TOTALS.of(heapBytes);
        stepBytes = HeapShare.WINDOW_STEP.of(heapBytes);
        this.store = store;
        this.workerPool = workerPool;
        now = start.elapsed();
        readIndex(INDEX.prefix(), start.wall() - IDLE_MILLIS);
        // Every site will be waiting by the time that these are first needed.
        Map<Long, List<WindowId>> recentByView = slots.keySet().stream()
                .filter(id -> id.window().end() > start.wall() - IDLE_MILLIS)
                .sorted()
                .collect(Collectors.groupingBy(WindowId::view, TreeMap::new, Collectors.toList()));
        var loaded = new AtomicLong();
        workerPool.forEach(
                List.copyOf(recentByView.values()),
                ids -> ids.forEach(id -> {
                    if (loaded.get() < roomBytes() && find(id) instanceof WindowTotals windowTotals) {
                        loaded.addAndGet(windowTotals.heapBytes());
                    }
                }));
    }

    @Nullable
    WindowTotals find(WindowId id) {
        return find(id, () -> {});
    }

    /** @param beforeLoading runs before the window is read from the disk, and sees to it that all its changes are written */
    @Nullable
    WindowTotals find(WindowId id, Runnable beforeLoading) {
        Slot slot = slotOf(id);
        if (slot == null) {
            return null;
        }
        WindowTotals windowTotals;
        synchronized (slot) {
            if (slot.shape == null) {
                return null;
            }
            slot.usedAt = now;
            if (slot.windowTotals instanceof WindowTotals inMemory) {
                return inMemory;
            }
            beforeLoading.run();
            slot.storedValues = -1;
            windowTotals = load(id, slot.shape);
            slot.windowTotals = windowTotals;
            slot.heapBytes = 0;
        }
        if (windowTotals != null) {
            onChanged(windowTotals);
        }
        return windowTotals;
    }

    /** The windows that come into memory from now on store their cells in that form. */
    void setForm(StoredCells next) {
        form = next;
    }

    /** Takes up the windows whose stored entries have that prefix. */
    void readIndex(byte[] prefix) {
        readIndex(prefix, Long.MIN_VALUE);
    }

    /**
     * Takes the parked windows off the heap that have been neither in memory nor used for so long. So go the entries that are left of
     * discarded windows for an absent site. All entries must have been written.
     */
    void shelve(long idleMillis, Predicate<WindowId> isParked, Predicate<String> isAbsent) {
        slots.forEach((id, slot) -> {
            if (slot.wasCleared && slot.shape == null && !slot.hasLostTotals && isAbsent.test(slot.charge.site())) {
                shelved.addCleared(id, slot.charge.site());
                slots.remove(id);
            } else if (slot.windowTotals == null
                    && now - slot.usedAt >= idleMillis
                    && !slot.charge.pinsHeap()
                    && isParked.test(id)) {
                shelved.add(id, slot.charge);
                slots.remove(id);
            }
        });
    }

    /**
     * Takes up some of the shelves that have no needed window left, so that their windows can be discarded.
     *
     * @param neededFrom by view, the start of the oldest window that is not final
     */
    void recallUnneeded(LongUnaryOperator neededFrom, Predicate<String> isAbsent) {
        int before = slots.size();
        for (ShelfId shelf : shelved.unneeded(neededFrom, isAbsent)) {
            if (slots.size() - before < MOST_RECALLED_AT_ONCE) {
                readIndex(shelf.prefix());
                shelved.remove(shelf);
            }
        }
    }

    /** Rewrites the totals of a release without nulls in their views' present shapes. Those that cannot be are lost. */
    void addNullCounts(LongFunction<Optional<ViewShape>> shapeOfView) {
        outdated.stream()
                .filter(id -> slots.get(id) instanceof Slot slot && slot.shape != null && mayNeedNullCounts(slot.shape))
                .forEach(id -> rewrite(id, shapeOfView.apply(id.view()).map(TotalsMapping::inPlace)));
        outdated.clear();
    }

    /** Likewise for one view, whose totals may have other places now. */
    void rearrange(long view, TotalsMapping mapping) {
        outdated.stream().filter(id -> id.view() == view).forEach(id -> rewrite(id, Optional.of(mapping)));
        outdated.removeIf(id -> id.view() == view);
    }

    private void rewrite(WindowId id, Optional<TotalsMapping> mapping) {
        if (find(id) instanceof WindowTotals narrow) {
            var changes = new ArrayList<Store.Change>();
            if (mapping.isPresent() && narrow.rewriteAs(mapping.get(), stepBytes, changes::add)) {
                Slot slot = requireNonNull(slots.get(id));
                slot.shape = mapping.get().shape();
                slot.windowTotals = null;
                changes.add(index(id, slot));
            } else {
                discardAsLost(id, changes::add);
            }
            store.write(changes);
        }
    }

    /** Counts what the window now takes of the heap. */
    void onChanged(WindowTotals windowTotals) {
        if (slots.get(windowTotals.id()) instanceof Slot slot) {
            long growth = windowTotals.heapBytes() - slot.heapBytes;
            slot.heapBytes = windowTotals.heapBytes();
            trimIfDue(growth);
        }
    }

    /** Leaves that much of its share to frames and coverage marks, until the next call. */
    void leaveRoomFor(long bytes) {
        long more = bytes - reservedBytes;
        reservedBytes = bytes;
        trimIfDue(more);
    }

    WindowTotals findOrAdd(WindowId id, ViewShape shape, Consumer<Store.Change> changes) {
        if (find(id) instanceof WindowTotals windowTotals) {
            return windowTotals;
        }
        Slot slot = slots.computeIfAbsent(id, _ -> new Slot());
        slot.shape = shape;
        WindowTotals windowTotals = newTotals(id, shape);
        slot.windowTotals = windowTotals;
        slot.heapBytes = 0;
        slot.usedAt = now;
        changes.accept(index(id, slot));
        return windowTotals;
    }

    /** Changes every window in turn, and leaves in memory only those that were there. */
    void forEach(Consumer<WindowTotals> change) {
        var known = new TreeSet<>(slots.keySet());
        known.forEach(id -> change(id, change));
        for (ShelfId shelf : shelved.all()) {
            var ids = new ArrayList<WindowId>();
            store.scan(shelf.prefix(), (key, _) -> ids.add(WindowId.ofKey(key)));
            ids.stream().filter(id -> !known.contains(id)).forEach(id -> {
                change(id, change);
                slots.remove(id);
            });
        }
    }

    private void change(WindowId id, Consumer<WindowTotals> change) {
        boolean wasInMemory = isInMemory(id);
        if (find(id) instanceof WindowTotals windowTotals) {
            change.accept(windowTotals);
            slots.computeIfPresent(id, (_, slot) -> {
                slot.windowTotals = wasInMemory ? windowTotals : null;
                return slot;
            });
        }
    }

    /** The window must be in this cache. */
    WindowCostAttribution chargeOf(WindowId id) {
        return requireNonNull(slots.get(id)).charge;
    }

    /** Gives all that is charged to the sites, in many parts for each. */
    void forEachCharge(BiConsumer<String, Usage> visitor) {
        slots.values().forEach(slot -> visitor.accept(slot.charge.site(), slot.charge.usage()));
        shelved.forEachCharge(visitor);
    }

    boolean isInMemory(WindowId id) {
        return ifInMemory(id).isPresent();
    }

    Optional<WindowTotals> ifInMemory(WindowId id) {
        return Optional.ofNullable(slots.get(id)).map(slot -> slot.windowTotals);
    }

    List<WindowTotals> inMemory() {
        return slots.values().stream()
                .map(slot -> slot.windowTotals)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean hasLostTotals(WindowId id) {
        return slotOf(id) instanceof Slot slot && slot.hasLostTotals;
    }

    boolean wasCleared(WindowId id) {
        return slotOf(id) instanceof Slot slot && slot.wasCleared;
    }

    /** Some of those that are not needed, and have not been used for so long. A site can make a million, and each takes time to discard. */
    List<WindowId> unusedFor(long millis, Predicate<WindowId> isNeeded) {
        return slots.entrySet().stream()
                .filter(entry -> now - entry.getValue().usedAt >= millis)
                .map(Map.Entry::getKey)
                .filter(isNeeded.negate())
                .limit(MOST_DISCARDED_AT_ONCE)
                .sorted()
                .toList();
    }

    /** @param coveredBy a site whose coverage mark still covers the window, so that the loss of its totals must be remembered */
    void discard(WindowId id, Optional<String> coveredBy, Consumer<Store.Change> changes) {
        Slot old = slots.remove(id);
        if (old != null && old.storedValues >= 0) {
            WindowTotalsFormat.remove(id, old.storedValues, changes);
        } else if (old != null && old.shape != null) {
            deleteTotals(id, changes);
        }
        if (coveredBy.isEmpty()) {
            changes.accept(new Store.Remove(id.key(INDEX).toArray()));
            return;
        }
        var cleared = new Slot();
        cleared.wasCleared = true;
        cleared.charge.assignTo(coveredBy.get());
        cleared.usedAt = now;
        slots.put(id, cleared);
        if (old == null || old.shape != null || old.hasLostTotals) {
            changes.accept(index(id, cleared));
        }
    }

    /** Throws away totals that answers still rest on, and remembers that. */
    void discardAsLost(WindowId id, Consumer<Store.Change> changes) {
        Slot slot = slots.computeIfAbsent(id, _ -> new Slot());
        slot.usedAt = now;
        slot.shape = null;
        slot.windowTotals = null;
        slot.wasCleared = true;
        slot.hasLostTotals = true;
        deleteTotals(id, changes);
        changes.accept(index(id, slot));
    }

    /** Lets go of the sealed windows that no open answer needs. They stay on the disk. All their entries must have been written. */
    void release(Predicate<WindowId> isNeeded) {
        slots.forEach((id, slot) -> {
            if (slot.windowTotals instanceof WindowTotals totals && !totals.isOpen() && !isNeeded.test(id)) {
                slot.leaveMemory(totals);
            }
        });
    }

    /** Lets go of the windows that are idle. All their entries must have been written. */
    void trim(long memoryBytes, Now time) {
        now = time.elapsed();
        long held = 0;
        var inUse = new HashSet<ViewKeyNumbers>();
        for (Use use : latestUses()) {
            held += use.windowTotals.memoryBytes();
            long briefMillis = use.windowTotals.isOpen() ? OPEN_IDLE_MILLIS : SEALED_IDLE_MILLIS;
            if (now - use.at > (held > memoryBytes ? briefMillis : IDLE_MILLIS)) {
                use.slot.leaveMemory(use.windowTotals);
            } else {
                use.windowTotals.keyNumbers().ifPresent(inUse::add);
            }
        }
        keyNumbers.values().retainAll(inUse);
    }

    /** Lets go of those that the heap has no room for. Other threads that add to the windows wait meanwhile. */
    private synchronized void trimIfDue(long growth) {
        untrimmedBytes += growth;
        if (untrimmedBytes > stepBytes) {
            untrimmedBytes = 0;
            long left = roomBytes();
            for (Use use : latestUses()) {
                left -= use.slot.heapBytes;
                if (left < 0) {
                    use.slot.windowTotals = null;
                }
            }
        }
    }

    private long roomBytes() {
        return Math.max(stepBytes, maxHeapBytes - WindowCostAttribution.INDEX_BYTES * slots.size() - reservedBytes);
    }

    /** Of the windows in memory, the latest first. */
    private List<Use> latestUses() {
        return slots.values().stream()
                .map(slot -> slot.windowTotals instanceof WindowTotals windowTotals
                        ? new Use(slot, windowTotals, slot.usedAt)
                        : null)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(use -> -use.at))
                .toList();
    }

    /** Takes the window's entry from the disk if it is shelved. */
    private @Nullable Slot slotOf(WindowId id) {
        Slot known = slots.get(id);
        return known != null || !shelved.mayHave(id)
                ? known
                : slots.computeIfAbsent(
                        id,
                        _ -> store.get(id.key(INDEX).toArray()) instanceof byte[] entry
                                ? readSlot(new ByteReader(entry))
                                : null);
    }

    /** Those that end before that time are shelved at once, unless they wait for {@link #addNullCounts}. */
    private void readIndex(byte[] prefix, long shelvedBefore) {
        var shapes = new HashMap<ViewShape, ViewShape>();
        store.scan(prefix, (key, value) -> {
            WindowId id = WindowId.ofKey(key);
            var in = new ByteReader(value);
            Slot slot = readSlot(in);
            boolean isOutdated = in.remaining() == 0 && slot.shape != null;
            if (!isOutdated && id.window().end() < shelvedBefore) {
                shelved.add(id, slot.charge);
            } else if (slots.putIfAbsent(id, slot) == null && slot.shape != null) {
                slot.shape = shapes.computeIfAbsent(slot.shape, shape -> shape);
                if (isOutdated) {
                    outdated.add(id);
                }
            }
        });
    }

    private Slot readSlot(ByteReader in) {
        var slot = new Slot();
        slot.wasCleared = in.flag();
        slot.shape = in.flag() ? StatelessValueCodec.readShape(in) : null;
        slot.hasLostTotals = in.remaining() > 0 && in.flag();
        slot.usedAt = now;
        return slot;
    }

    /** Whether it has a sum, a distribution, or the keys of exact values.  */
    private static boolean mayNeedNullCounts(ViewShape shape) {
        return shape.folds().contains(Fold.SUM)
                || shape.distributions() > 0
                || Collections.frequency(shape.keys(), Column.Type.INTEGER) >= 2;
    }

    /**
     * Null if the entries cannot be replayed, although the store found them sound. That is a bug, which the other hub
     * would meet too, and at each start. So it costs this window and not the store.
     */
    private @Nullable WindowTotals load(WindowId id, ViewShape shape) {
        WindowTotals windowTotals = newTotals(id, shape);
        try {
            windowTotals.load(store);
            return windowTotals;
        } catch (UncheckedIOException | CorruptException ofDiskOrStore) {
            throw ofDiskOrStore;
        } catch (RuntimeException failure) {
            workerPool.report(id.window(), failure);
            var changes = new ArrayList<Store.Change>();
            discardAsLost(id, changes::add);
            store.write(changes);
            return null;
        }
    }

    private WindowTotals newTotals(WindowId id, ViewShape shape) {
        return new WindowTotals(
                id,
                shape,
                form,
                () -> keyNumbers.compute(
                        id.view(), (_, old) -> old == null || old.isWornOut() ? new ViewKeyNumbers() : old));
    }

    private static void deleteTotals(WindowId id, Consumer<Store.Change> changes) {
        changes.accept(new Store.Delete(id.key(WindowTotalsFormat.TABLE).toArray()));
    }

    private static Store.Put index(WindowId id, Slot slot) {
        var out = new ByteWriter().flag(slot.wasCleared).flag(slot.shape != null);
        if (slot.shape != null) {
            StatelessValueCodec.write(slot.shape, out);
        }
        return new Store.Put(
                id.key(INDEX).toArray(),
                out.flag(slot.hasLostTotals).varint(INDEX_VERSION).toArray());
    }
}
