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
import skycube.cube.aggregate.SpanValues;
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

    /** It copies from other nodes what only they have. */
    SpanReadPlan plan(Ask ask) {
        return cover(ask, new Copied());
    }

    /**
     * Plans from this node's files alone.
     *
     * @param ownPanes the shelf of the ask's own view
     * @throws ExpiredException as may the planner. Only {@link #plan} can tell whether that is final
     */
    SpanReadPlan.Planner planner(Ask ask, SpanReadPlan.Shelf ownPanes) {
        requireKnownEnds(ask);
        SpanReadPlan.Shelf memory = span -> span.length() == Span.SLICE_MILLIS
                ? ask.snapshot
                        .held(ask.view, span.start())
                        .map(chunks -> (_, reader) -> chunks.get().forEach(reader))
                : Optional.empty();
        return new SpanReadPlan.Planner(
                extent(ask),
                List.of(
                        retained.shelf(ask.view, ask.snapshot),
                        ownPanes,
                        memory,
                        rollUpReader.shelf(ask.view, ask.snapshot),
                        TimeViewTotalsFinder.of(ask.view, timeless -> panes.shelf(timeless, ask.snapshot)),
                        TimeViewTotalsFinder.of(ask.view, timeless -> rollUpReader.shelf(timeless, ask.snapshot))));
    }

    PartialTotals totals(Ask ask, Cube.Overflow overflow) {
        return totals(ask, plan(ask), overflow);
    }

    /** @param first another plan is made if this one fails */
    PartialTotals totals(Ask ask, SpanReadPlan first, Cube.Overflow overflow) {
        return withCover(ask, first, readPlan -> {
            if (ask.view.view().listsRecords()) {
                return lister.list(ask, readPlan);
            }
            var merger = new SpillingTotalsMerger(ask.view.result().shape(), overflow, decoded);
            read(ask, readPlan, ChunkPartSelector.TOTALS, merger::add);
            return merger.rest();
        });
    }

    /** The bounds of each of the chunks that {@link #totals} would merge, in panes or not. */
    List<EncodedTotals.Bounds> bounds(Ask ask) {
        return withCover(ask, plan(ask), readPlan -> {
            var all = new ArrayList<EncodedTotals.Bounds>();
            forEachSource(
                    ask,
                    readPlan,
                    source -> source.readBounds(
                            chunk -> decoded.boundsOf(chunk, ask.view.result().shape()), all::add));
            return all;
        });
    }

    /**
     * Hands all chunks to a new reader for each attempt, and returns the one that got them all. The followers scan too, and several
     * threads may call the reader at once.
     */
    <T extends Consumer<EncodedTotals>> T readWithFollowers(Ask ask, ChunkPartSelector part, Supplier<T> newReader) {
        return withCover(ask, plan(ask), readPlan -> {
            T reader = newReader.get();
            forEachSource(
                    ask,
                    readPlan,
                    scan -> (_, chunks) ->
                            scanner.chunksWithFollowers(scan, ask.snapshot.sealedBefore(), ask.view, chunks),
                    source -> source.read(part, reader));
            return reader;
        });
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

    SpanValues values(Ask ask) {
        return new SpanValues() {
            @Override
            public <T> T gather(Supplier<T> empty, BiConsumer<T, byte[]> add) {
                return ViewReader.this.gather(
                        ask, ChunkPartSelector.VALUES, empty, (into, chunk) -> add.accept(into, chunk.values()));
            }
        };
    }

    private <T> T gather(Ask ask, ChunkPartSelector part, Supplier<T> empty, BiConsumer<T, EncodedTotals> add) {
        return withCover(ask, plan(ask), readPlan -> {
            T gathered = empty.get();
            read(ask, readPlan, part, chunk -> add.accept(gathered, chunk));
            return gathered;
        });
    }

    /**
     * Only {@link #cover} may call the span expired, unless its records are lost. Each failed attempt rules out a pane or some records, and no file of
     * the roll-up is copied twice, so the attempts end.
     */
    private <T> T withCover(Ask ask, SpanReadPlan first, Function<SpanReadPlan, T> attempt) {
        var copied = new Copied();
        for (SpanReadPlan readPlan = first; ; readPlan = cover(ask, copied)) {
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
        forEachSource(ask, readPlan, source -> source.read(part, reader));
    }

    private void forEachSource(Ask ask, SpanReadPlan readPlan, Consumer<ChunkSource> action) {
        forEachSource(
                ask,
                readPlan,
                scan -> (_, reader) -> scanner.chunks(scan, List.of(ask.view), (_, chunk) -> reader.accept(chunk)),
                action);
    }

    /** The gaps come last, as scans. Each source gives the totals of the view that was asked for, with its expressions worked out. */
    private void forEachSource(
            Ask ask,
            SpanReadPlan readPlan,
            Function<RecordScanner.Scan, ChunkSource> scans,
            Consumer<ChunkSource> action) {
        var sources = new ArrayList<>(readPlan.sources());
        for (Span gap : readPlan.gapSpans()) {
            sources.add(scans.apply(new RecordScanner.Scan(gap, ask.snapshot.position(), ask.isAbandoned)));
        }
        for (ChunkSource source : sources) {
            RecordScanner.requireWanted(ask.isAbandoned);
            action.accept(ask.view
                    .projection()
                    .map(projection -> projected(source, projection))
                    .orElse(source));
        }
    }

    /** It works out one chunk at a time, since the processes for expressions are few. */
    private ChunkSource projected(ChunkSource source, ComputedColumnProjection projection) {
        return (part, reader) -> source.read(part, chunk -> {
            synchronized (reader) {
                reader.accept(projection.apply(chunk, scalars));
            }
        });
    }

    /** A span whose seal the log has forgotten has expired, even if panes remain: its answer could not name the seal. */
    private void requireKnownEnds(Ask ask) {
        RetentionHorizon horizon = records.get().horizon();
        if (!horizon.knowsEndsOf(ask.span)) {
            throw new ExpiredException(ask.span, horizon.recordsFrom());
        }
    }

    private SpanReadPlan cover(Ask ask, Copied copied) {
        while (true) {
            requireKnownEnds(ask);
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
        return planner(ask, panes.shelf(ask.view, ask.snapshot)).finish();
    }

    private SpanReadPlan.Extent extent(Ask ask) {
        return SpanReadPlan.Extent.of(ask.span, ask.snapshot, records.get())
                .keptOnlyFrom(usableFrom.applyAsLong(ask.snapshot));
    }
}
