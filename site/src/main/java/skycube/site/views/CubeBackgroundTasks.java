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

/** The slow work that {@link LiveTotals} hands off, each kind in a lane of its own. */
final class CubeBackgroundTasks implements LiveTotals.Helpers {
    private final Queue<Layer> uncoded = new ConcurrentLinkedQueue<>();
    private final Inbox inbox;
    private final Scanner scanner;
    private final ViewPanes panes;
    private final long heldBytes;
    private final TaskLane catchUps;
    private final TaskLane olderCatchUps;
    private final TaskLane writes;
    private final Consumer<Snapshot> rollUp;
    private final List<Consumer<Snapshot>> upkeep;
    private volatile Snapshot latest = Snapshot.NOTHING;

    CubeBackgroundTasks(
            SiteCube.Parts parts,
            Scanner scanner,
            ViewPanes panes,
            RollUpKeeper keeper,
            RetainedTotalsKeeper retainer) {
        this.scanner = scanner;
        this.panes = panes;
        heldBytes = parts.settings().heldBytes();
        // Coding between events keeps tallies from piling up faster than they shrink.
        inbox = new Inbox(parts.executor(), parts.settings().queueBytes(), parts.elapsedMillis(), this::codeLayers);
        catchUps = new TaskLane(parts.executor(), parts.settings().threads());
        olderCatchUps = new TaskLane(parts.executor(), parts.settings().threads());
        writes = new TaskLane(parts.executor(), parts.settings().threads());
        rollUp = parts.settings().rollsUp()
                ? latestOnly(parts.executor(), keeper::tend).andThen(latestOnly(parts.executor(), retainer::tend))
                : _ -> {};
        upkeep = List.of(
                latestOnly(parts.executor(), panes::rollUp),
                latestOnly(parts.executor(), panes::makeUpForAbsence),
                oncePer(Grain.SLICE, this::tendRollUp),
                oncePer(Grain.MINUTE, latestOnly(parts.executor(), snapshot -> panes.expire(snapshot.sealedBefore()))));
    }

    /** Starts a round of the {@link RollUpKeeper}, and one of the {@link RetainedTotalsKeeper}. */
    void tendRollUp(Snapshot snapshot) {
        latest = snapshot.withoutTotals();
        rollUp.accept(latest);
    }

    void tendRollUpAgain() {
        rollUp.accept(latest);
    }

    Inbox inbox() {
        return inbox;
    }

    @Override
    public void code(Layer layer) {
        uncoded.add(layer);
    }

    @Override
    public void catchUp(
            long slice, long position, List<LiveFeed> feeds, boolean isUrgent, Consumer<Optional<List<Layer>>> done) {
        (isUrgent ? catchUps : olderCatchUps).execute(() -> {
            var layers = new ArrayList<Layer>();
            try {
                scanner.tallies(
                        new Scanner.Scan(Grain.SLICE.around(slice), position),
                        feeds.stream().map(LiveFeed::view).toList(),
                        tallies -> {
                            layers.add(new Layer(feeds, tallies));
                            layers.getLast().code();
                            if (layers.stream().mapToLong(Layer::codedBytes).sum() > heldBytes) {
                                throw new CancellationException();
                            }
                        });
            } catch (CancellationException _) {
                inbox.post(() -> done.accept(Optional.empty())); // The live totals would give so much up anyway.
                return;
            } catch (RuntimeException e) {
                inbox.post(() -> done.accept(Optional.empty()));
                throw e;
            }
            inbox.post(() -> done.accept(Optional.of(layers)));
        });
    }

    @Override
    public void writePane(long slice, Snapshot snapshot, Runnable done) {
        writes.execute(() -> {
            try {
                panes.write(slice, snapshot);
            } finally {
                inbox.post(done);
            }
        });
    }

    @Override
    public void copyPane(long slice) {
        panes.noteMissed(slice);
    }

    @Override
    public void tidy(Snapshot snapshot) {
        upkeep.forEach(job -> job.accept(snapshot));
    }

    private void codeLayers() {
        for (Layer layer = uncoded.poll(); layer != null; layer = uncoded.poll()) {
            layer.code();
        }
    }

    /** Runs the job in the background, and skips the snapshots that a newer one overtakes meanwhile. */
    private static Consumer<Snapshot> latestOnly(Executor executor, Consumer<Snapshot> job) {
        var lane = new TaskLane(executor, 1);
        var newest = new AtomicReference<Snapshot>();
        return snapshot -> {
            if (newest.getAndSet(snapshot) == null) {
                lane.execute(() -> job.accept(requireNonNull(newest.getAndSet(null))));
            }
        };
    }

    private static Consumer<Snapshot> oncePer(Grain grain, Consumer<Snapshot> job) {
        var last = new AtomicLong(-1);
        return snapshot -> {
            long start = grain.around(snapshot.sealedBefore()).start();
            if (last.getAndSet(start) != start) {
                job.accept(snapshot);
            }
        };
    }
}
