package skycube.site.views;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Runs the slow work that {@link LiveTotals} hands off, each kind in a {@link BoundedTaskExecutor} of its own. */
final class CubeBackgroundTasks implements LiveTotals.Helpers {
    private final Queue<SliceLayer> uncoded = new ConcurrentLinkedQueue<>();
    private final LiveEventQueue eventQueue;
    private final RecordScanner scanner;
    private final ViewPaneManager panes;
    private final long heldBytes;
    private final BoundedTaskExecutor catchUps;
    private final BoundedTaskExecutor olderCatchUps;
    private final BoundedTaskExecutor writes;
    private final Consumer<LiveTotalsSnapshot> rollUp;
    private final List<Consumer<LiveTotalsSnapshot>> upkeep;
    private volatile LiveTotalsSnapshot latest = LiveTotalsSnapshot.NOTHING;

    CubeBackgroundTasks(
            SiteCube.Parts parts,
            RecordScanner scanner,
            ViewPaneManager panes,
            RollUpKeeper keeper,
            RetainedTotalsKeeper retainer) {
        this.scanner = scanner;
        this.panes = panes;
        heldBytes = parts.settings().heldBytes();
        // Encoding between events keeps accumulators from piling up.
        eventQueue = new LiveEventQueue(
                parts.executor(), parts.settings().queueBytes(), parts.elapsedMillis(), this::codeLayers);
        catchUps = new BoundedTaskExecutor(parts.executor(), parts.settings().threads());
        olderCatchUps =
                new BoundedTaskExecutor(parts.executor(), parts.settings().threads());
        writes = new BoundedTaskExecutor(parts.executor(), parts.settings().threads());
        rollUp = parts.settings().rollsUp()
                ? latestOnly(parts.executor(), keeper::tend).andThen(latestOnly(parts.executor(), retainer::tend))
                : _ -> {};
        upkeep = List.of(
                latestOnly(parts.executor(), panes::rollUp),
                latestOnly(parts.executor(), panes::makeUpForAbsence),
                oncePer(PaneLength.SLICE, this::tendRollUp),
                oncePer(
                        PaneLength.MINUTE,
                        latestOnly(parts.executor(), snapshot -> panes.expire(snapshot.sealedBefore()))));
    }

    /** Starts a round of the {@link RollUpKeeper}, and one of the {@link RetainedTotalsKeeper}. */
    void tendRollUp(LiveTotalsSnapshot snapshot) {
        latest = snapshot.withoutTotals();
        rollUp.accept(latest);
    }

    void tendRollUpAgain() {
        rollUp.accept(latest);
    }

    LiveEventQueue eventQueue() {
        return eventQueue;
    }

    @Override
    public void code(SliceLayer layer) {
        uncoded.add(layer);
    }

    @Override
    public void catchUp(
            long slice,
            long position,
            List<LiveViewGeneration> generations,
            boolean isUrgent,
            Consumer<Optional<List<SliceLayer>>> done) {
        (isUrgent ? catchUps : olderCatchUps).execute(() -> {
            var layers = new ArrayList<SliceLayer>();
            try {
                scanner.tallies(
                        new RecordScanner.Scan(PaneLength.SLICE.around(slice), position),
                        generations.stream().map(LiveViewGeneration::view).toList(),
                        tallies -> {
                            layers.add(new SliceLayer(generations, tallies));
                            layers.getLast().code();
                            if (layers.stream()
                                            .mapToLong(SliceLayer::codedBytes)
                                            .sum()
                                    > heldBytes) {
                                throw new CancellationException();
                            }
                        });
            } catch (CancellationException _) {
                eventQueue.post(() -> done.accept(Optional.empty())); // The live totals would give so much up anyway.
                return;
            } catch (RuntimeException e) {
                eventQueue.post(() -> done.accept(Optional.empty()));
                throw e;
            }
            eventQueue.post(() -> done.accept(Optional.of(layers)));
        });
    }

    @Override
    public void writePane(long slice, LiveTotalsSnapshot snapshot, Runnable done) {
        writes.execute(() -> {
            try {
                panes.write(slice, snapshot);
            } finally {
                eventQueue.post(done);
            }
        });
    }

    @Override
    public void copyPane(long slice) {
        panes.noteMissed(slice);
    }

    @Override
    public void tidy(LiveTotalsSnapshot snapshot) {
        upkeep.forEach(job -> job.accept(snapshot));
    }

    private void codeLayers() {
        for (SliceLayer layer = uncoded.poll(); layer != null; layer = uncoded.poll()) {
            layer.code();
        }
    }

    /** Runs the job in the background, and skips the snapshots that a newer one overtakes meanwhile. */
    private static Consumer<LiveTotalsSnapshot> latestOnly(Executor executor, Consumer<LiveTotalsSnapshot> job) {
        var lane = new BoundedTaskExecutor(executor, 1);
        var newest = new AtomicReference<LiveTotalsSnapshot>();
        return snapshot -> {
            if (newest.getAndSet(snapshot) == null) {
                lane.execute(() -> job.accept(requireNonNull(newest.getAndSet(null))));
            }
        };
    }

    private static Consumer<LiveTotalsSnapshot> oncePer(PaneLength grain, Consumer<LiveTotalsSnapshot> job) {
        var last = new AtomicLong(-1);
        return snapshot -> {
            long start = grain.around(snapshot.sealedBefore()).start();
            if (last.getAndSet(start) != start) {
                job.accept(snapshot);
            }
        };
    }
}
