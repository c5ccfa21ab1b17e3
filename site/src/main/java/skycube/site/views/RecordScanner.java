package skycube.site.views;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.SliceAccumulator;
import skycube.site.CommittedRecords;

/** Computes totals from the records, for any number of views in one pass and in bounded memory. Safe for any thread. */
final class RecordScanner {
    /** The records of a span up to a position. The scan stops, and throws, once nobody wants it. */
    record Scan(Span span, long throughPosition, BooleanSupplier isAbandoned) {
        Scan(Span span, long throughPosition) {
            this(span, throughPosition, () -> false);
        }
    }

    private static final long SMALL_BATCH_BYTES = 16 << 10;

    private final Supplier<CommittedRecords> records;
    private final int threads;
    /** All scans share these, so that looking back leaves cores to the log and the live totals. */
    private final BoundedTaskExecutor helpers;

    private final long scratchBytes;
    private final long gatheredBytes;
    private final LongAdder scannedMillis = new LongAdder();

    /** @param executor see {@link SiteCube.Parts} */
    RecordScanner(Supplier<CommittedRecords> records, CubeSettings settings, Executor executor) {
        this.threads = settings.threads();
        this.helpers = new BoundedTaskExecutor(executor, threads - 1);
        this.records = records;
        this.scratchBytes = settings.scratchBytes();
        this.gatheredBytes = settings.gatheredBytes();
    }

    long scannedMillis() {
        return scannedMillis.sum();
    }

    /** @throws ExpiredException if records may have been missing, in which case what was handed over is worthless */
    void tallies(Scan scan, List<SiteSpecializedView> views, Consumer<Tallies> reader) {
        total(sink -> batches(scan, sink), scan.span, views, scratchBytes, reader);
    }

    /** Hands over each batch that has records of the scan, and perhaps others. It fails as {@link #tallies} does. */
    void batches(Scan scan, Consumer<PositionedBatch> reader) {
        requireKept(scan.span);
        records.get().scan(scan.span, scan.throughPosition, whileWanted(scan, reader));
        finish(scan);
    }

    /** Several threads may scan, but they call the reader one at a time. It fails as {@link #tallies} does. */
    void chunks(Scan scan, List<SiteSpecializedView> views, BiConsumer<SiteSpecializedView, EncodedTotals> reader) {
        requireKept(scan.span);
        var interest = CommittedRecords.Interest.of(
                views.stream().map(SiteSpecializedView::view).toList());
        List<CommittedRecords.Piece> pieces = records.get().pieces(scan.span, scan.throughPosition, interest);
        long bytesEach = scratchBytes / Math.clamp(pieces.size(), 1, threads);
        ParallelScan.run(
                pieces,
                helpers,
                threads,
                share -> total(
                        sink -> share.scan(whileWanted(scan, sink)),
                        scan.span,
                        views,
                        bytesEach,
                        tallies -> handOver(tallies, views, reader)));
        finish(scan);
    }

    private void total(
            CommittedRecords.Piece batches,
            Span span,
            List<SiteSpecializedView> views,
            long maxBytes,
            Consumer<Tallies> reader) {
        var aggregator = new Aggregator(
                views.stream().map(SiteSpecializedView::view).toList(),
                PaneLength.MINUTE.millis,
                gatheredBytesFor(views),
                new Aggregator.Overflow(maxBytes, reader));
        batches.scan(batch -> aggregator.add(batch, span));
        aggregator.drain().forEach(reader);
    }

    /** Joining batches costs a lookup of each of their texts, which a single view does not repay. */
    private long gatheredBytesFor(List<SiteSpecializedView> views) {
        return views.size() > 1 ? gatheredBytes : Math.min(gatheredBytes, SMALL_BATCH_BYTES);
    }

    private static void handOver(
            Tallies tallies, List<SiteSpecializedView> views, BiConsumer<SiteSpecializedView, EncodedTotals> reader) {
        for (int view = 0; view < views.size(); view++) {
            if (tallies.byView()[view] instanceof SliceAccumulator accumulator) {
                EncodedTotals chunk = accumulator.toChunk();
                synchronized (reader) {
                    reader.accept(views.get(view), chunk);
                }
            }
        }
    }

    private static Consumer<PositionedBatch> whileWanted(Scan scan, Consumer<PositionedBatch> reader) {
        return batch -> {
            requireWanted(scan.isAbandoned);
            reader.accept(batch);
        };
    }

    private void finish(Scan scan) {
        requireKept(scan.span);
        scannedMillis.add(scan.span.length());
    }

    static void requireWanted(BooleanSupplier isAbandoned) {
        if (isAbandoned.getAsBoolean()) {
            throw new CancellationException();
        }
    }

    private void requireKept(Span span) {
        long keptFrom = records.get().keptFrom();
        if (span.start() < keptFrom) {
            throw new ExpiredException(span, keptFrom);
        }
    }
}
