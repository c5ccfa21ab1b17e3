package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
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
import skycube.cube.WindowSeries;
import skycube.site.Cube;
import skycube.wire.SendThreshold;

/** Holds one view's outboxes, loads them from the cube, and gives them up when memory is short. */
final class ViewOutboxes {
    private final ViewShape shape;
    private final Coarsener coarsener;
    private final SendPolicies policies;
    private final BiFunction<Span, Cube.Overflow, CompletableFuture<PartialTotals>> loader;
    private final SortedMap<Span, WindowOutbox> outboxes = new TreeMap<>();
    private final SortedMap<Span, OutboxLoad> loads = new TreeMap<>();
    /** Each load of a sliding series begins new ones, and windows that begin later join the newest that suit them. */
    private final List<SharedSlides> slides = new ArrayList<>();

    private final List<SlideLoads> slideLoads = new ArrayList<>();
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

    /** The open windows that end by this time are {@linkplain #held held}. */
    long heldUpTo() {
        return heldUpTo;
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

    /** What all shared slides will hold once increments of that size have been added. */
    long slideBytes(long pendingBytes) {
        return slides.stream()
                .mapToLong(SharedSlides::memoryBytes)
                .map(bytes -> bytes == 0 ? 0 : bytes + pendingBytes)
                .sum();
    }

    /** The part of that which only {@linkplain #held held} windows need. */
    long heldSlideBytes() {
        return slides.stream().mapToLong(one -> one.memoryBytesBefore(heldUpTo)).sum();
    }

    /** The open windows, and the sealed ones that keep shared slides in memory. */
    Stream<WindowOutbox> openOrInSlides() {
        return all().stream()
                .filter(outbox -> !outbox.isSealed() || outbox.slides().isPresent());
    }

    void catchUp(BooleanSupplier hasTime) {
        slides.removeIf(one -> !one.hasWindows());
        slides.forEach(one -> one.catchUp(hasTime));
    }

    /** Call it before the windows start over for a new chain. */
    void takeBackSharedBlocks() {
        slides.forEach(SharedSlides::takeBackSent);
    }

    /** Call it just before the finished loads are taken. */
    void pollSlideLoads() {
        slideLoads.removeIf(SlideLoads::poll);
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
        return loads.values().stream().anyMatch(OutboxLoad::isWhole);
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
        return beginLoad(window, policies.of(window.length()), roomBytes);
    }

    private WindowLoad beginLoad(Span window, SendPolicy policy, long roomBytes) {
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
                WindowOutbox borrower = blank(window);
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

    /** The outbox of a window of that series. If there is none, the window must have had no records so far. */
    WindowOutbox of(Span window, WindowSeries series) {
        if (find(window) instanceof WindowOutbox known) {
            return known;
        }
        WindowOutbox outbox = of(window);
        if (series.overlaps()) {
            outbox.withheld()
                    .join(
                            slides.reversed().stream()
                                    .filter(one -> one.suits(series) && one.hasWindows())
                                    .findFirst()
                                    .orElseGet(() -> beginSlides(series)),
                            window);
        }
        return outbox;
    }

    private SharedSlides beginSlides(WindowSeries series) {
        slides.add(new SharedSlides(series, shape));
        return slides.getLast();
    }

    private WindowOutbox blank(Span window) {
        return new WindowOutbox(window, shape, policies.of(window.length()), coarsener);
    }

    private WindowOutbox of(Span window) {
        return outboxes.computeIfAbsent(window, _ -> {
            WindowOutbox outbox = blank(window);
            if (open().anyMatch(earlier -> earlier.flood().isFlooded())) {
                outbox.flood().expectFlood();
            }
            return outbox;
        });
    }

    void forget(WindowOutbox outbox) {
        outboxes.remove(outbox.window());
        outbox.withheld().leaveSlides();
        if (loads.remove(outbox.window()) instanceof OutboxLoad load) {
            load.cancel();
        }
    }

    /** Loads windows that do not overlap. */
    void loadOpen(List<Span> windows, boolean arePanes) {
        for (Span window : windows) {
            long undivided = isDiskShort ? overlapBytes : WindowLoad.ANY_SIZE;
            load(window, arePanes ? roomForOneOf(windows) : undivided);
        }
    }

    /** Loads windows of a sliding series, which have records only in those slides. */
    void loadOpen(List<Span> windows, WindowSeries series, List<Span> spans) {
        if (!windows.isEmpty()) {
            SharedSlides shared = beginSlides(series);
            SendPolicy policy = policies.of(series.length());
            long room = isDiskShort ? roomForOneOf(spans) : WindowLoad.ANY_SIZE;
            slideLoads.add(new SlideLoads(shared, spans, span -> beginLoad(span, policy, room), this::blank));
            for (Span window : windows) {
                WindowOutbox outbox = of(window);
                outbox.withheld().join(shared, window);
                loads.put(window, slideLoads.getLast().of(outbox));
            }
        }
    }

    /** All load at once, so each gets a share of the room. It is doubled, since the newer ones are smaller. */
    private long roomForOneOf(List<Span> spans) {
        return overlapBytes / Math.max(1, Math.ceilDiv(spans.size(), 2));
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
                && loads.get(window) instanceof OutboxLoad load) {
            if (outbox.isSealed() && load instanceof WindowLoad whole) {
                whole.hurry(now);
            }
            load.pollBounds(now).ifPresent(outbox::reportBeforeLoad);
        }
    }

    boolean isDiskShort() {
        return isDiskShort;
    }

    /** Hands over the load of that window if it has ended, well or badly. */
    @Nullable
    OutboxLoad takeFinishedLoad(Span window, Now now) {
        OutboxLoad load = loads.get(window);
        if (load == null || !load.result().isDone()) {
            return null;
        }
        loads.remove(window);
        wasLastLoadLarge = load.wasLarge();
        loadedWholeAt = load.isWhole() ? now.elapsed() : loadedWholeAt;
        return load;
    }
}
