package skycube.site.views;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skycube.cube.Booked;
import skycube.cube.Span;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.Chunk;
import skycube.cube.aggregate.SliceTally;
import skycube.site.Records;

/** Computes totals from the records, for any number of views in one pass and in bounded memory. Safe for any thread. */
final class Scanner {
    /** The records of a span up to a position. The scan stops, and throws, once nobody wants it. */
    record Scan(Span span, long throughPosition, BooleanSupplier isAbandoned) {
        Scan(Span span, long throughPosition) {
            this(span, throughPosition, () -> false);
        }
    }

    private final Supplier<Records> records;
    private final long scratchBytes;
    private final long gatheredBytes;
    private final LongAdder scannedMillis = new LongAdder();

    Scanner(Supplier<Records> records, CubeSettings settings) {
        this.records = records;
        this.scratchBytes = settings.scratchBytes();
        this.gatheredBytes = settings.gatheredBytes();
    }

    long scannedMillis() {
        return scannedMillis.sum();
    }

    /** @throws ExpiredException if records may have been missing, in which case what was handed over is worthless */
    void tallies(Scan scan, List<BoundView> views, Consumer<Tallies> reader) {
        var aggregator = new Aggregator(
                views.stream().map(BoundView::view).toList(),
                Grain.MINUTE.millis,
                gatheredBytes,
                new Aggregator.Overflow(scratchBytes, reader));
        batches(scan, batch -> aggregator.add(batch, scan.span));
        aggregator.drain().forEach(reader);
    }

    /** Hands over each batch that has records of the scan, and perhaps others. It fails as {@link #tallies} does. */
    void batches(Scan scan, Consumer<Booked> reader) {
        requireKept(scan.span);
        records.get().scan(scan.span, scan.throughPosition, batch -> {
            requireWanted(scan.isAbandoned);
            reader.accept(batch);
        });
        requireKept(scan.span);
        scannedMillis.add(scan.span.length());
    }

    void chunks(Scan scan, List<BoundView> views, BiConsumer<BoundView, Chunk> reader) {
        tallies(scan, views, tallies -> {
            for (int view = 0; view < views.size(); view++) {
                SliceTally tally = tallies.byView()[view];
                if (tally != null) {
                    reader.accept(views.get(view), tally.toChunk());
                }
            }
        });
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
