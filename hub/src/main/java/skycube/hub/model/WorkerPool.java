package skycube.hub.model;

import static skycube.hub.model.FailureBoundary.isAboutDisk;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.SlabPlacement;
import skycube.cube.Span;
import skycube.cube.SpillFiles;

/** Runs work for the hub's one thread on other threads. Results return to that thread, in an order that timing does not change. */
public final class WorkerPool {
    /** The caller does all the work. */
    public static final WorkerPool NONE = new WorkerPool(Runnable::run);

    private final Executor workers;
    private final CpuMeter cpu = new CpuMeter();
    private final HubThread hubThread = new HubThread();
    private final FailureBoundary failures = new FailureBoundary();
    private final Queue<Consumer<Now>> finished = new ConcurrentLinkedQueue<>();
    private volatile @Nullable BiConsumer<Span, RuntimeException> onWindowFailure;

    public WorkerPool(Executor workers) {
        this.workers = cpu.inheriting(workers);
    }

    public CpuMeter cpu() {
        return cpu;
    }

    public FailureBoundary failures() {
        return failures;
    }

    public HubThread hubThread() {
        return hubThread;
    }

    /** Works through the items side by side. The caller joins in, so it never waits for a worker to become free. */
    public <T, R> List<R> map(List<T> items, Function<T, R> work) {
        if (this == NONE || items.isEmpty()) {
            var results = new ArrayList<R>(items.size());
            items.forEach(item -> results.add(work.apply(item)));
            return results;
        }
        return HubThread.asWorker(
                new SharedJob<>(items, work, SlabPlacement.current().on(workers))::run);
    }

    public <T> void forEach(List<T> items, Consumer<T> work) {
        map(items, item -> {
            work.accept(item);
            return item;
        });
    }

    /** Does work in the background that has no result, and that deals with its own failures. */
    public void execute(Runnable work) {
        workers.execute(work);
    }

    /** Does the work in the background. Its result, or its failure, comes up in a later {@link #collect}. */
    public <R> void later(Supplier<R> work, BiConsumer<R, Now> then) {
        SlabPlacement.current().on(workers).execute(() -> {
            try {
                R result = HubThread.asWorker(work);
                finished.add(now -> then.accept(result, now));
            } catch (RuntimeException | Error e) {
                finished.add(_ -> {
                    throw e;
                });
            }
        });
    }

    /**
     * Repeats a short step in the background until it gives a result, and lets all work that has come meanwhile go first. The
     * result comes up in a later {@link #collect}. So does a failure, but one of the disk stops the hub. A lack of room to spill does not,
     * so the steps may change only tables of their own.
     */
    public <R> void inSteps(
            Supplier<Optional<R>> step,
            BooleanSupplier isAbandoned,
            Consumer<R> then,
            BiConsumer<RuntimeException, Now> onFailure) {
        workers.execute(() -> {
            try {
                if (!isAbandoned.getAsBoolean()) {
                    HubThread.asWorker(step)
                            .ifPresentOrElse(
                                    result -> finished.add(_ -> then.accept(result)),
                                    () -> inSteps(step, isAbandoned, then, onFailure));
                }
            } catch (RuntimeException | Error e) {
                finished.add(now -> {
                    if (!(e instanceof RuntimeException failure)
                            || (isAboutDisk(e) && !(e instanceof SpillFiles.NoRoomException))) {
                        throw e;
                    }
                    onFailure.accept(failure, now);
                });
            }
        });
    }

    /**
     * Does work on one window in the calling thread. If it fails, the result is empty and the failure is reported. A failing
     * disk is not that window's trouble, and still stops the hub. So does a store that finds itself damaged.
     */
    public <R> Optional<R> attempt(Span window, Supplier<R> work) {
        return attempt(window, work, _ -> {});
    }

    /** The same, for a caller that wants to know the failure too. */
    public <R> Optional<R> attempt(Span window, Supplier<R> work, Consumer<RuntimeException> onFailure) {
        try {
            return Optional.of(work.get());
        } catch (RuntimeException failure) {
            if (isAboutDisk(failure)) {
                throw failure;
            }
            report(window, failure);
            onFailure.accept(failure);
            return Optional.empty();
        }
    }

    /** As {@link #attempt}, for work without a result. */
    public boolean succeeds(Span window, Runnable work) {
        return attempt(window, () -> {
                    work.run();
                    return window;
                })
                .isPresent();
    }

    /** Any thread may report a failure that costs only that window. */
    public void report(Span window, RuntimeException failure) {
        if (onWindowFailure instanceof BiConsumer<Span, RuntimeException> listener) {
            listener.accept(window, failure);
        } else {
            failures.report(FailureBoundary.Kind.WINDOW, window.toString(), failure);
        }
    }

    /** Has failures in the work on one window go there, and not to the {@link #failures}. */
    public void onWindowFailure(BiConsumer<Span, RuntimeException> listener) {
        onWindowFailure = listener;
    }

    /** Hands over the results of the background work that has finished. */
    public void collect(Now now) {
        hubThread.check();
        cpu.onTurn(now);
        for (Consumer<Now> next = finished.poll(); next != null; next = finished.poll()) {
            next.accept(now);
        }
    }
}
