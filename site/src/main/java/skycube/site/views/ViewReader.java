package skycube.site.views;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ComputedColumnProjection;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.cube.aggregate.RangeSplitter;
import skycube.site.CommittedRecords;
import skycube.site.Cube;
import skycube.site.LostRecordsException;
import skycube.site.RetentionHorizon;

/** Reads one view over one span, as of a snapshot, from wherever its totals are. Safe for any thread. */
final class ViewReader {
    /** @param isAbandoned lets the work stop early, by throwing */
    record Ask(SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot, BooleanSupplier isAbandoned) {}

    /** The spans whose files were copied from other nodes for one ask. */
    private record Copied(Set<Span> standing, Set<Span> retained) {
        Copied() {
            this(new HashSet<>(), new HashSet<>());
        }
    }

    private final Supplier<CommittedRecords> records;
    private final ViewPaneManager panes;
    private final RollUpReader rollUpReader;
    private final RetainedTotals retained;
    private final RecordScanner scanner;
    private final DecodedChunks decoded = new DecodedChunks();
    private final RecordLister lister;
    private final ComputedColumnProjection.Values scalars;
    private final ToLongFunction<LiveTotalsSnapshot> usableFrom;

    /** @param usableFrom records before this time count as expired */
    ViewReader(
            Supplier<CommittedRecords> records,
            ViewPaneManager panes,
            RollUpReader rollUpReader,
            RetainedTotals retained,
            RecordScanner scanner,
            RecordLister lister,
            ComputedColumnProjection.Values scalars,
            ToLongFunction<LiveTotalsSnapshot> usableFrom) {
        this.usableFrom = usableFrom;
        this.records = records;
        this.panes = panes;
        this.rollUpReader = rollUpReader;
        this.retained = retained;
        this.scanner = scanner;
        this.lister = lister;
        this.scalars = scalars;
    }

    /** Whether the answer is known to be empty without reading anything. */
    boolean isEmpty(Ask ask) {
        return (ask.view.view().filter().equals(Filter.none()) || extent(ask).isEmpty())
                && records.get().horizon().knowsEndsOf(ask.span);
    }

    /** The sealed slices that reading would have to scan the records for. */
    List<Long> sealedGaps(Ask ask) {
        return cover(ask, new Copied()).gaps().stream()
                .filter(slice -> slice < ask.snapshot.sealedBefore())
                .toList();
    }

    PartialTotals totals(Ask ask, Cube.Overflow overflow) {
        if (ask.view.view().listsRecords()) {
            return withCover(ask, readPlan -> lister.list(ask, readPlan));
        }
        return gather(
                        ask,
                        ChunkPartSelector.TOTALS,
                        () -> new SpillingTotalsMerger(ask.view.result().shape(), overflow, decoded),
                        SpillingTotalsMerger::add)
                .rest();
    }

    /** The bounds of each of the chunks that {@link #totals} would merge. */
    List<EncodedTotals.Bounds> bounds(Ask ask) {
        return gather(
                ask,
                ChunkPartSelector.TOTALS,
                ArrayList::new,
                (all, chunk) ->
                        all.add(decoded.boundsOf(chunk, ask.view.result().shape())));
    }

    PartialTotals exactValues(Ask ask) {
        View view = ask.view.result();
        PartialTotals totals =
                isEmpty(ask) ? PartialTotals.empty(view.shape()) : totals(ask, SpillingTotalsMerger.Refusal.NEVER);
        return totals.size() == 0
                ? new ExactPercentileView(view, totals).cells()
                : gather(
                                ask,
                                ChunkPartSelector.VALUES,
                                () -> new ExactPercentileView(view, totals),
                                (values, chunk) -> values.add(chunk.values()))
                        .cells();
    }

    List<RangeSplit> splits(Ask ask, List<DistributionValueRange> ranges) {
        return gather(
                        ask,
                        ChunkPartSelector.VALUES,
                        () -> new RangeSplitter(ranges),
                        (splitter, chunk) -> splitter.add(chunk.values()))
                .splits();
    }

    private <T> T gather(Ask ask, ChunkPartSelector part, Supplier<T> empty, BiConsumer<T, EncodedTotals> add) {
        return withCover(ask, readPlan -> {
            T gathered = empty.get();
            read(
                    ask,
                    readPlan,
                    part,
                    chunk -> add.accept(
                            gathered,
                            ask.view
                                    .projection()
                                    .map(it -> it.apply(chunk, scalars))
                                    .orElse(chunk)));
            return gathered;
        });
    }

    /**
     * Only {@link #readPlan} may call the span expired, unless its records are lost. Each failed attempt rules out a pane or some records, and no file of
     * the roll-up is copied twice, so the attempts end.
     */
    private <T> T withCover(Ask ask, Function<SpanReadPlan, T> attempt) {
        var copied = new Copied();
        while (true) {
            SpanReadPlan readPlan = cover(ask, copied);
            try {
                return attempt.apply(readPlan);
            } catch (LostPaneException | ExpiredException _) {
                // Other totals may stand in for what has just gone. Part of it may have been counted, so start anew.
            } catch (LostRecordsException e) {
                throw new ExpiredException(ask.span, e);
            }
        }
    }

    private void read(Ask ask, SpanReadPlan readPlan, ChunkPartSelector part, Consumer<EncodedTotals> reader) {
        for (ChunkSource source : readPlan.sources()) {
            RecordScanner.requireWanted(ask.isAbandoned);
            source.read(part, reader);
        }
        for (Span gap : readPlan.gapSpans()) {
            var scan = new RecordScanner.Scan(gap, ask.snapshot.position(), ask.isAbandoned);
            scanner.chunks(scan, List.of(ask.view), (_, chunk) -> reader.accept(chunk));
        }
    }

    /** A span whose seal the log has forgotten has expired, even if panes remain: its answer could not name the seal. */
    private SpanReadPlan cover(Ask ask, Copied copied) {
        while (true) {
            RetentionHorizon horizon = records.get().horizon();
            if (!horizon.knowsEndsOf(ask.span)) {
                throw new ExpiredException(ask.span, horizon.recordsFrom());
            }
            try {
                return coverFromOwnFiles(ask);
            } catch (ExpiredException _) {
                requireFreshSnapshot(ask);
                if (!retained.copyLacking(ask, copied.retained) && !rollUpReader.copyLacking(ask, copied.standing)) {
                    return coverFromOwnFiles(ask); // Another thread may have copied the file meanwhile.
                }
            }
        }
    }

    /** What replaces records is made of whole minutes, so it cannot serve a snapshot from within one of them. */
    private void requireFreshSnapshot(Ask ask) {
        long lastMinute = PaneLength.MINUTE.around(ask.snapshot.sealedBefore()).start();
        if (ask.span.end() > lastMinute && records.get().keptFrom() > lastMinute) {
            throw new StaleSnapshotException(ask.span);
        }
    }

    private SpanReadPlan coverFromOwnFiles(Ask ask) {
        SpanReadPlan.Shelf memory = span -> span.length() == Span.SLICE_MILLIS
                ? ask.snapshot
                        .held(ask.view, span.start())
                        .map(chunks -> (_, reader) -> chunks.get().forEach(reader))
                : Optional.empty();
        return SpanReadPlan.of(
                extent(ask),
                List.of(
                        retained.shelf(ask.view, ask.snapshot),
                        panes.shelf(ask.view, ask.snapshot),
                        memory,
                        rollUpReader.shelf(ask.view, ask.snapshot),
                        TimeViewTotalsFinder.of(ask.view, timeless -> panes.shelf(timeless, ask.snapshot)),
                        TimeViewTotalsFinder.of(ask.view, timeless -> rollUpReader.shelf(timeless, ask.snapshot))));
    }

    private SpanReadPlan.Extent extent(Ask ask) {
        return SpanReadPlan.Extent.of(ask.span, ask.snapshot, records.get())
                .keptOnlyFrom(usableFrom.applyAsLong(ask.snapshot));
    }
}
