package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.aggregate.ComputedColumnProjection;
import skycube.cube.aggregate.SpanValues;
import skycube.site.Cube;

/**
 * Runs the uplink's loads and splits. Each kind has its own executor, or <em>lane</em>, so that neither an open window
 * nor a percentile waits behind a backlog. Loads that come together are planned together. Slices that lack panes are first recomputed in parallel, for all the views
 * that will want them.
 */
final class WindowLoadRunner {
    private static final Logger LOG = LoggerFactory.getLogger(WindowLoadRunner.class);

    /** Totals of this size take a few milliseconds to read. */
    private static final long SMALL_BYTES = 1 << 20;

    /** A sweep of so many takes some tens of milliseconds, and a new leader's thousands make work for all threads. */
    private static final int MOST_LOADS_PER_SWEEP = 1_024;
    /** In one turn of a one-time question. The followers help only with a turn of several. */
    private static final int SLICES_PER_THREAD_OF_QUESTION = 16;

    /**
     * @param largeReads for the loads that have outgrown {@link #SMALL_BYTES}, so that no small one waits for a flood's
     * @param repairs apart from the reads, which would otherwise each take a turn before any repair ends
     * @param unplanned the loads that wait for a {@link PaneSweep}
     */
    private record Lanes(
            BoundedTaskExecutor reads,
            BoundedTaskExecutor largeReads,
            BoundedTaskExecutor repairs,
            BlockingQueue<Load> unplanned) {
        Lanes(BoundedTaskExecutor reads, BoundedTaskExecutor largeReads, BoundedTaskExecutor repairs) {
            this(reads, largeReads, repairs, new LinkedBlockingQueue<>());
        }

        Lanes(BoundedTaskExecutor reads, BoundedTaskExecutor repairs) {
            this(reads, reads, repairs);
        }
    }

    /** @param isRepaired whether the panes that it lacked have been computed, so that it reads the records for any that it still lacks */
    private record Load(
            ViewReader.Ask ask,
            Lanes lanes,
            Cube.Overflow overflow,
            CompletableFuture<PartialTotals> result,
            boolean isRepaired) {
        Load repaired() {
            return new Load(ask, lanes, overflow, result, true);
        }
    }

    /** Fails a read with a {@link TooCostlyException}, before it has decoded a large chunk. */
    private record SmallOnly(long maxBytes) implements Cube.Overflow {
        @Override
        public void take(PartialTotals totals) {
            throw new TooCostlyException(totals.size());
        }

        @Override
        public boolean takeLargeChunk(Supplier<PartialTotals> totals) {
            throw new TooCostlyException(0);
        }

        @Override
        public void startOver() {}
    }

    private final ViewReader reader;
    private final ViewPaneManager panes;
    private final int threads;
    private final Lanes open;
    /** For open windows whose old slices must be scanned for each view, which may take longer than the hold lasts. */
    private final Lanes givenUp;

    private final Lanes sealed;
    private final Lanes splits;
    private final BoundedTaskExecutor boundsReads;

    /** A view with expressions can take any time, so each has a lane of its own. */
    private final Map<ComputedColumnProjection, Lanes> projected = new WeakHashMap<>();

    /** The loads and splits that have not ended, by their results. */
    private final Map<CompletableFuture<?>, ViewReader.Ask> underWay = new ConcurrentHashMap<>();

    private final Executor executor;
    /** A search for log lines leaves no panes. */
    private final ListingLane listings;

    WindowLoadRunner(ViewReader reader, ViewPaneManager panes, Executor executor, int threads) {
        this.reader = reader;
        this.panes = panes;
        this.threads = threads;
        open = new Lanes(
                new BoundedTaskExecutor(executor, threads),
                new BoundedTaskExecutor(executor, Math.ceilDiv(threads, 2)),
                new BoundedTaskExecutor(executor, threads));
        givenUp = new Lanes(new BoundedTaskExecutor(executor, 1), open.repairs);
        sealed = new Lanes(
                new BoundedTaskExecutor(executor, threads),
                new BoundedTaskExecutor(executor, Math.ceilDiv(threads, 2)),
                new BoundedTaskExecutor(executor, threads));
        splits = new Lanes(new BoundedTaskExecutor(executor, threads), sealed.repairs);
        boundsReads = new BoundedTaskExecutor(executor, threads);

        this.executor = executor;
        listings = new ListingLane(executor);
    }

    ListingLane listings() {
        return listings;
    }

    CompletableFuture<PartialTotals> load(
            SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot, Cube.Overflow overflow) {
        var result = new CompletableFuture<PartialTotals>();
        var ask = new ViewReader.Ask(view, span, snapshot, result::isDone);
        if (reader.isEmpty(ask)) {
            result.complete(PartialTotals.empty(view.result().shape()));
        } else if (view.view().listsRecords()) {
            step(listings.of(view, span), result, () -> result.complete(reader.totals(ask, overflow)));
        } else {
            var load = new Load(ask, lanesOf(ask, lanesFor(span, snapshot)), overflow, result, false);
            start(ask, result, () -> enqueue(load));
        }
        return result;
    }

    CompletableFuture<PartialTotals> loadValues(SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot) {
        var result = new CompletableFuture<PartialTotals>();
        var ask = new ViewReader.Ask(view, span, snapshot, result::isDone);
        Lanes lanes = lanesOf(ask, new Lanes(sealed.largeReads, sealed.repairs));
        start(ask, result, () -> repairAndRead(ask, lanes, result, () -> result.complete(reader.exactValues(ask))));
        return result;
    }

    <T> CompletableFuture<T> withValues(
            SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot, Function<SpanValues, T> work) {
        var result = new CompletableFuture<T>();
        var ask = new ViewReader.Ask(view, span, snapshot, result::isDone);
        Lanes lanes = lanesOf(ask, splits);
        start(
                ask,
                result,
                () -> repairAndRead(ask, lanes, result, () -> result.complete(work.apply(reader.values(ask)))));
        return result;
    }

    CompletableFuture<PartialTotals> runAsLoad(Supplier<PartialTotals> work) {
        return supply(sealed.largeReads, work);
    }

    /** Runs a step towards a result, unless that is no longer wanted, and fails it if the step does. */
    static void step(Executor lane, CompletableFuture<?> result, Runnable step) {
        lane.execute(() -> {
            try {
                if (!result.isDone()) {
                    step.run();
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
    }

    private static <T> CompletableFuture<T> supply(BoundedTaskExecutor lane, Supplier<T> work) {
        var result = new CompletableFuture<T>();
        step(lane, result, () -> result.complete(work.get()));
        return result;
    }

    private Lanes lanesFor(Span span, LiveTotalsSnapshot snapshot) {
        if (span.end() <= snapshot.sealedBefore()) {
            return sealed;
        }
        return snapshot.hasGivenUpOldSlice(span) ? givenUp : open;
    }

    /** Most of these tasks find that an earlier one has taken their load along. */
    private void enqueue(Load load) {
        load.lanes.unplanned.add(load);
        load.lanes.reads.execute(() -> {
            var loads = new ArrayList<Load>();
            load.lanes.unplanned.drainTo(loads, MOST_LOADS_PER_SWEEP);
            loads.removeIf(one -> one.result.isDone());
            new PaneSweep(panes.files())
                    .plan(
                            loads,
                            Load::ask,
                            reader,
                            (one, plan) -> step(
                                    one.lanes.reads,
                                    one.result,
                                    () -> read(one, plan.orElseGet(() -> reader.plan(one.ask)))));
        });
    }

    private void read(Load load, SpanReadPlan plan) {
        List<Long> gaps = plan.gapsBefore(load.ask.snapshot().sealedBefore());
        if (!gaps.isEmpty() && !load.isRepaired) {
            repair(load.ask, gaps, load.lanes.repairs, () -> enqueue(load.repaired()));
        } else if (plan.storedBytes() > SMALL_BYTES || !readIfSmall(load, plan)) {
            var unlessCancelled =
                    new ViewReader.Ask(load.ask.view(), load.ask.span(), load.ask.snapshot(), load.result::isCancelled);
            load.overflow.onLarge(() -> supply(boundsReads, () -> reader.bounds(unlessCancelled)));
            step(
                    task -> load.lanes.largeReads.execute(task, plan.storedBytes()),
                    load.result,
                    () -> load.result.complete(reader.totals(load.ask, load.overflow)));
        }
    }

    /** What is packed or in memory shows its size only as it is read, so a large load may begin twice. */
    private boolean readIfSmall(Load load, SpanReadPlan plan) {
        try {
            load.result.complete(
                    reader.totals(load.ask, plan, new SmallOnly(Math.min(SMALL_BYTES, load.overflow.maxBytes()))));
            return true;
        } catch (TooCostlyException _) {
            return false;
        }
    }

    private Lanes lanesOf(ViewReader.Ask ask, Lanes usual) {
        return ask.view()
                .projection()
                .map(projection -> projected.computeIfAbsent(
                        projection, _ -> new Lanes(new BoundedTaskExecutor(executor, 2), sealed.repairs)))
                .orElse(usual);
    }

    private void start(ViewReader.Ask ask, CompletableFuture<?> result, Runnable first) {
        underWay.put(result, ask);
        var _ = result.whenComplete((_, _) -> underWay.remove(result));
        // One scan for all views is under way. Another for each view that asks would take hundreds of times as long.
        var _ = ask.snapshot().caughtUp(ask.view(), ask.span()).thenRun(first);
    }

    private void repairAndRead(ViewReader.Ask ask, Lanes lanes, CompletableFuture<?> result, Runnable read) {
        step(lanes.reads, result, () -> {
            List<Long> gaps = reader.plan(ask).gapsBefore(ask.snapshot().sealedBefore());
            if (gaps.isEmpty()) {
                read.run();
            } else {
                repair(ask, gaps, lanes.repairs, () -> step(lanes.reads, result, read));
            }
        });
    }

    private Set<Long> readersOf(long slice) {
        return underWay.values().stream()
                .filter(ask -> ask.span().contains(slice))
                .map(ask -> ask.view().id())
                .collect(Collectors.toSet());
    }

    /** A few slices at a time, so that a day of them takes turns with other loads. */
    private void repair(ViewReader.Ask ask, List<Long> gaps, BoundedTaskExecutor lane, Runnable then) {
        if (gaps.isEmpty() || ask.isAbandoned().getAsBoolean()) {
            then.run();
            return;
        }
        boolean isQuestion = panes.isAskedOnce(ask.view(), gaps.getFirst());
        int count = Math.min(isQuestion ? SLICES_PER_THREAD_OF_QUESTION * threads : threads, gaps.size());
        List<Long> some = gaps.subList(0, count);
        Stream<Runnable> tasks = isQuestion
                ? Stream.of(() -> panes.repairWithFollowers(ask.view(), some, ask.snapshot(), this::readersOf))
                : some.stream()
                        .map(slice -> () -> panes.repair(ask.view(), slice, ask.snapshot(), () -> readersOf(slice)));
        CompletableFuture.allOf(tasks.map(task -> CompletableFuture.runAsync(task, lane))
                        .toArray(CompletableFuture[]::new))
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                LOG.debug(
                                        "Reading {} from the records, without panes: {}",
                                        ask.span(),
                                        failure.toString());
                            }
                            repair(ask, failure == null ? gaps.subList(count, gaps.size()) : List.of(), lane, then);
                        },
                        lane);
    }
}
