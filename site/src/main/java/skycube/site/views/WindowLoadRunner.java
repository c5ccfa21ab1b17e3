package skycube.site.views;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.DistributionValueRange;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.aggregate.ComputedColumnProjection;
import skycube.site.Cube;

/**
 * Runs the uplink's loads and splits. Each kind has its own executor, or <em>lane</em>, so that neither an open window
 * nor a percentile waits behind a backlog. Slices that lack panes are first recomputed in parallel, for all the views
 * that will want them.
 */
final class WindowLoadRunner {
    private static final Logger LOG = LoggerFactory.getLogger(WindowLoadRunner.class);

    /** Totals of this size take a few milliseconds to read. */
    private static final long SMALL_BYTES = 1 << 20;

    /**
     * @param largeReads for the loads that have outgrown {@link #SMALL_BYTES}, so that no small one waits for a flood's
     * @param repairs apart from the reads, which would otherwise each take a turn before any repair ends
     */
    private record Lanes(BoundedTaskExecutor reads, BoundedTaskExecutor largeReads, BoundedTaskExecutor repairs) {
        Lanes(BoundedTaskExecutor reads, BoundedTaskExecutor repairs) {
            this(reads, reads, repairs);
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
            Lanes lanes = lanesOf(ask, lanesFor(span, snapshot));
            start(ask, lanes, result, () -> readIfSmall(ask, lanes, overflow, result));
        }
        return result;
    }

    CompletableFuture<PartialTotals> loadValues(SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot) {
        var result = new CompletableFuture<PartialTotals>();
        var ask = new ViewReader.Ask(view, span, snapshot, result::isDone);
        start(
                ask,
                lanesOf(ask, new Lanes(sealed.largeReads, sealed.repairs)),
                result,
                () -> result.complete(reader.exactValues(ask)));
        return result;
    }

    CompletableFuture<List<RangeSplit>> split(
            SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot, List<DistributionValueRange> ranges) {
        var result = new CompletableFuture<List<RangeSplit>>();
        var ask = new ViewReader.Ask(view, span, snapshot, result::isDone);
        start(ask, lanesOf(ask, splits), result, () -> result.complete(reader.splits(ask, ranges)));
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

    /** A load's size shows only as it is read, so a large one begins twice. */
    private void readIfSmall(
            ViewReader.Ask ask, Lanes lanes, Cube.Overflow overflow, CompletableFuture<PartialTotals> result) {
        try {
            result.complete(reader.totals(ask, new SmallOnly(Math.min(SMALL_BYTES, overflow.maxBytes()))));
        } catch (TooCostlyException _) {
            overflow.onLarge(() -> supply(boundsReads, () -> reader.bounds(ask)));
            step(lanes.largeReads, result, () -> result.complete(reader.totals(ask, overflow)));
        }
    }

    private Lanes lanesOf(ViewReader.Ask ask, Lanes usual) {
        return ask.view()
                .projection()
                .map(projection -> projected.computeIfAbsent(
                        projection, _ -> new Lanes(new BoundedTaskExecutor(executor, 2), sealed.repairs)))
                .orElse(usual);
    }

    private void start(ViewReader.Ask ask, Lanes lanes, CompletableFuture<?> result, Runnable read) {
        underWay.put(result, ask);
        var _ = result.whenComplete((_, _) -> underWay.remove(result));
        // One scan for all views is under way. Another for each view that asks would take hundreds of times as long.
        var _ = ask.snapshot().caughtUp(ask.view(), ask.span()).thenRun(() -> repairAndRead(ask, lanes, result, read));
    }

    private void repairAndRead(ViewReader.Ask ask, Lanes lanes, CompletableFuture<?> result, Runnable read) {
        step(lanes.reads, result, () -> {
            List<Long> gaps = reader.sealedGaps(ask);
            if (gaps.isEmpty()) {
                read.run();
            } else {
                repair(ask, gaps, lanes.repairs, () -> step(lanes.reads, result, read));
            }
        });
    }

    private Predicate<SiteSpecializedView> readersOf(long slice) {
        Set<Long> ids = underWay.values().stream()
                .filter(ask -> ask.span().contains(slice))
                .map(ask -> ask.view().id())
                .collect(Collectors.toSet());
        return view -> ids.contains(view.id());
    }

    /** A few slices at a time, so that a day of them takes turns with other loads. */
    private void repair(ViewReader.Ask ask, List<Long> gaps, BoundedTaskExecutor lane, Runnable then) {
        if (gaps.isEmpty() || ask.isAbandoned().getAsBoolean()) {
            then.run();
            return;
        }
        int count = Math.min(threads, gaps.size());
        CompletableFuture.allOf(gaps.subList(0, count).stream()
                        .map(slice -> CompletableFuture.runAsync(
                                () -> panes.repair(ask.view(), slice, ask.snapshot(), readersOf(slice)), lane))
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
