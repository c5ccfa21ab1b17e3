package skycube.site.uplink;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.site.Cube;
import skycube.wire.SendThreshold;

/** Holds one view's outboxes, loads them from the cube, and gives them up when memory is short. */
final class ViewOutboxes {
    private final ViewShape shape;
    private final Coarsener coarsener;
    private final SendPolicies policies;
    private final BiFunction<Span, Cube.Overflow, CompletableFuture<PartialTotals>> loader;
    private final SortedMap<Span, WindowOutbox> outboxes = new TreeMap<>();
    private final SortedMap<Span, WindowLoad> loads = new TreeMap<>();
    /** The open windows that end by this time are open only because the seal is held. */
    private long heldUpTo = Long.MIN_VALUE;

    private boolean isDiskShort;
    private boolean wasLastLoadLarge;
    private long loadedWholeAt = Now.LONG_AGO;
    private long overlapBytes = Long.MAX_VALUE;

    ViewOutboxes(
            View view,
            Schema schema,
            SendPolicies policies,
            BiFunction<Span, Cube.Overflow, CompletableFuture<PartialTotals>> loader) {
        this.policies = policies;
        this.loader = loader;
        shape = view.shape();
        coarsener = new Coarsener(schema, view.listsRecords() ? List.of() : view.keys());
    }

    @Nullable
    WindowOutbox find(Span window) {
        return outboxes.get(window);
    }

    void holdUpTo(long time) {
        heldUpTo = time;
    }

    /** The outboxes of the open windows that slide, less those that would be there if they did not. */
    Stream<WindowOutbox> overlapping() {
        return open().filter(outbox -> overlaps(outbox.window()));
    }

    private static boolean overlaps(Span window) {
        return window.start() % window.length() != 0;
    }

    Stream<WindowOutbox> open() {
        return all().stream().filter(outbox -> !outbox.isSealed());
    }

    /** The outboxes of the windows that have long ended, and are open only because the seal is held. */
    Stream<WindowOutbox> held() {
        return open().filter(this::isHeld);
    }

    boolean isHeld(WindowOutbox open) {
        return open.window().end() <= heldUpTo;
    }

    /** One that has withheld nothing so far takes no room, and stays as it is. */
    void summarize(Stream<WindowOutbox> chosen) {
        chosen.filter(outbox -> outbox.withheldGroups() > 0 || loads.containsKey(outbox.window()))
                .forEach(WindowOutbox::summarize);
    }

    long queuedBytes() {
        return queued().stream().mapToLong(WindowOutbox::memoryBytes).sum();
    }

    void forgetQueued() {
        queued().forEach(this::forget);
    }

    /** The sealed windows whose seal has been reported, but for the one that was used last. */
    private List<WindowOutbox> queued() {
        return all().stream()
                .filter(outbox -> outbox.isSealed() && !outbox.isChanged() && outbox.withheldGroups() > 0)
                .filter(outbox -> !isLoading(outbox.window()))
                .sorted(Comparator.comparingLong(WindowOutbox::usedAt).reversed())
                .skip(1)
                .toList();
    }

    /** @param bytesForOverlaps what the open windows that overlap may hold together, and on a short disk any other one */
    void limitLoads(boolean isOnShortDisk, long bytesForOverlaps) {
        isDiskShort = isOnShortDisk;
        overlapBytes = bytesForOverlaps;
    }

    /** Whether the next past window is likely to be large. Its size shows only once it has loaded. */
    boolean hasLargeWindows() {
        return wasLastLoadLarge;
    }

    long loadedWholeAt() {
        return loadedWholeAt;
    }

    boolean isLoadingWhole() {
        return loads.values().stream().anyMatch(WindowLoad::isWhole);
    }

    boolean isLoading() {
        return !loads.isEmpty();
    }

    Collection<WindowOutbox> all() {
        return outboxes.values();
    }

    void onFull(Span window) {
        if (outboxes.get(window) instanceof WindowOutbox outbox) {
            outbox.onFull();
        }
    }

    WindowOutbox load(Span window, long roomBytes) {
        loads.put(window, beginLoad(window, roomBytes));
        return of(window);
    }

    /** Unlike {@link #load}, it gives the window no outbox, and leaves the result to the caller. */
    WindowLoad beginLoad(Span window, long roomBytes) {
        SendPolicy policy = policies.of(window.length());
        return new WindowLoad(
                () -> new WindowOutbox(window, shape, policy, coarsener),
                roomBytes,
                overflow -> loader.apply(window, overflow));
    }

    /**
     * Has the cube's threads merge the deferred groups of the windows whose seal has been reported. An uplink that stays busy
     * would never get to those, and their finals need tight caps. Such a window counts as loading meanwhile.
     */
    void mergeSealedIn(Cube cube) {
        for (WindowOutbox outbox : all()) {
            Span window = outbox.window();
            if (outbox.deferredGroups() > 0 && outbox.isSealed() && !outbox.isChanged() && !isLoading(window)) {
                var borrower = new WindowOutbox(window, shape, policies.of(window.length()), coarsener);
                List<SendThreshold> thresholds = outbox.thresholdsInForce();
                outbox.lendGroupsTo(borrower);
                Supplier<PartialTotals> work = () -> {
                    borrower.mergeDeferred(() -> true);
                    borrower.prepareCountsFor(thresholds);
                    return PartialTotals.empty(shape);
                };
                loads.put(window, new WindowLoad(() -> borrower, WindowLoad.ANY_SIZE, _ -> cube.runAsLoad(work)));
            }
        }
    }

    WindowOutbox of(Span window) {
        return outboxes.computeIfAbsent(window, _ -> {
            var outbox = new WindowOutbox(window, shape, policies.of(window.length()), coarsener);
            if (open().anyMatch(earlier -> earlier.flood().isFlooded())) {
                outbox.flood().expectFlood();
            }
            return outbox;
        });
    }

    void forget(WindowOutbox outbox) {
        outboxes.remove(outbox.window());
        if (loads.remove(outbox.window()) instanceof WindowLoad load) {
            load.cancel();
        }
    }

    /** All load at once, so each pane, or window that overlaps, gets a share of the room. It is doubled, since the newer ones are smaller. */
    void loadOpen(List<Span> windows, boolean arePanes) {
        for (Span window : windows) {
            long undivided = isDiskShort ? overlapBytes : WindowLoad.ANY_SIZE;
            load(window, arePanes || overlaps(window) ? overlapBytes / Math.ceilDiv(windows.size(), 2) : undivided);
        }
    }

    List<Span> loading() {
        return loads.isEmpty() ? List.of() : List.copyOf(loads.keySet());
    }

    boolean isLoading(Span window) {
        return loads.containsKey(window);
    }

    /** Whether it is loading, and there are not even bounds on what that will bring. */
    boolean isUnknown(Span window) {
        return isLoading(window) && !(find(window) instanceof WindowOutbox outbox && outbox.isReportedBeforeLoad());
    }

    /** If that window's first report has long waited for its load, it goes with bounds in place of the groups. */
    void boundIfSlow(Span window, Now now) {
        if (find(window) instanceof WindowOutbox outbox
                && outbox.awaitsFirstReport()
                && loads.get(window) instanceof WindowLoad load) {
            if (outbox.isSealed()) {
                load.hurry(now);
            }
            load.pollBounds(now).ifPresent(outbox::reportBeforeLoad);
        }
    }

    boolean isDiskShort() {
        return isDiskShort;
    }

    /** Hands over the load of that window if it has ended, well or badly. */
    @Nullable
    WindowLoad takeFinishedLoad(Span window, Now now) {
        WindowLoad load = loads.get(window);
        if (load == null || !load.result().isDone()) {
            return null;
        }
        loads.remove(window);
        wasLastLoadLarge = load.wasLarge();
        loadedWholeAt = load.isWhole() ? now.elapsed() : loadedWholeAt;
        return load;
    }
}
