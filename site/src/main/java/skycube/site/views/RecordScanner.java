package skycube.site.views;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewCodec;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.SliceAccumulator;
import skycube.site.CommittedRecords;
import skycube.site.CommittedRecords.Interest;
import skycube.site.ScanPeer;

/** Computes totals from the records, for any number of views in one pass and in bounded memory. Safe for any thread. */
final class RecordScanner {
    /** The records of a span up to a position. The scan stops, and throws, once nobody wants it. */
    record Scan(Span span, long throughPosition, BooleanSupplier isAbandoned) {
        Scan(Span span, long throughPosition) {
            this(span, throughPosition, () -> false);
        }

        Scan of(Span part) {
            return new Scan(part, throughPosition, isAbandoned);
        }
    }

    private static final long SMALL_BATCH_BYTES = 16 << 10;
    /** It is well below what a message between two nodes may have. */
    private static final long MAX_REPLY_BYTES = 8 << 20;

    private final Supplier<CommittedRecords> records;
    private final int threads;
    /** All scans share these, so that looking back leaves cores to the log and the live totals. */
    private final BoundedTaskExecutor helpers;

    /** The helpers of work that only a question waits for. */
    private final BoundedTaskExecutor yieldingHelpers;

    private final Executor executor;
    private volatile @Nullable Executor lowPriority;
    private final long scratchBytes;
    private final long gatheredBytes;
    private final LongAdder scannedMillis = new LongAdder();
    private volatile Supplier<List<ScanPeer>> followers = List::of;

    /** @param executor see {@link SiteCube.Parts} */
    RecordScanner(Supplier<CommittedRecords> records, CubeSettings settings, Executor executor) {
        this.threads = settings.threads();
        this.helpers = new BoundedTaskExecutor(executor, threads - 1);
        this.executor = executor;
        this.yieldingHelpers = new BoundedTaskExecutor(this::startYielding, threads - 1);
        this.records = records;
        this.scratchBytes = settings.scratchBytes();
        this.gatheredBytes = settings.gatheredBytes();
    }

    /** @param present the other nodes that may be asked to scan right now */
    void shareScansWith(Supplier<List<ScanPeer>> present) {
        followers = present;
    }

    void yieldOn(Executor threads) {
        lowPriority = threads;
    }

    /** Starts a task that only a question waits for, at a low priority if there is one. */
    void startYielding(Runnable task) {
        Objects.requireNonNullElse(lowPriority, executor).execute(task);
    }

    int threads() {
        return threads;
    }

    long scannedMillis() {
        return scannedMillis.sum();
    }

    /** @throws ExpiredException if records may have been missing, in which case what was handed over is worthless */
    void tallies(Scan scan, List<SiteSpecializedView> views, Consumer<Tallies> reader) {
        requireKept(scan.span);
        total(
                sink -> records.get()
                        .scan(scan.span, scan.throughPosition, whileWanted(scan, batch -> sink.add(batch, scan.span))),
                views,
                scratchBytes,
                reader);
        finish(scan);
    }

    /** Hands over the records of the scan in any order, and perhaps others. It fails as {@link #tallies} does. */
    void batches(Scan scan, Interest interest, Consumer<PositionedBatch> reader) {
        requireKept(scan.span);
        records.get()
                .pieces(scan.span, scan.throughPosition, interest)
                .forEach(piece -> piece.scan(whileWanted(scan, reader)));
        finish(scan);
    }

    /** Several threads may scan, but they call the reader one at a time. It fails as {@link #tallies} does. */
    void chunks(Scan scan, List<SiteSpecializedView> views, BiConsumer<SiteSpecializedView, EncodedTotals> reader) {
        chunksSideBySide(scan, views, (view, chunk) -> {
            synchronized (reader) {
                reader.accept(view, chunk);
            }
        });
    }

    /** The same on the caller's thread. */
    void chunksAlone(Scan scan, View view, Consumer<EncodedTotals> reader) {
        totalStripes(scan, new SiteSpecializedView(view.id(), view), stripes -> stripes.accept(scan.span), reader);
    }

    /** As {@link #chunks}, but the followers scan too, and several threads may call the reader at once. */
    void chunksWithFollowers(Scan scan, long sealedBefore, SiteSpecializedView view, Consumer<EncodedTotals> reader) {
        List<Span> stripes = stripes(scan.span);
        if (stripes.size() <= threads) {
            chunksSideBySide(scan, List.of(view), (_, chunk) -> reader.accept(chunk));
            return;
        }
        var work = new StripeQueue.FollowersWork() {
            @Override
            public Optional<View> viewOf(Span stripe) {
                return Optional.of(view.view());
            }

            @Override
            public void take(Span stripe, ByteReader reply) {
                ScanServer.chunksOf(reply).forEach(reader);
            }
        };
        // A process that works out expressions would inherit a low priority, and keep it for the standing queries.
        shareWithFollowers(
                stripes,
                sealedBefore,
                view.projection().isEmpty(),
                work,
                share -> totalStripes(scan, view, share, reader));
    }

    /** Cuts a span into stripes, ascending. They cover all of it, so a stripe whose records have gone fails its scan. */
    List<Span> stripes(Span span) {
        long[] cuts = LongStream.concat(
                        LongStream.of(span.start(), span.end()),
                        Arrays.stream(records.get().stripeStarts(span)).skip(1))
                .sorted()
                .distinct()
                .toArray();
        return IntStream.range(1, cuts.length)
                .mapToObj(cut -> new Span(cuts[cut - 1], cuts[cut]))
                .toList();
    }

    /** Has each stripe scanned once, by a thread here or, if it ends by that sealed time, perhaps by a follower. They begin in their order.
     *
     * @param yields whether it runs at a low priority. It must then hold no lock that a standing query needs
     */
    void shareWithFollowers(
            List<Span> stripes,
            long sealedBefore,
            boolean yields,
            StripeQueue.FollowersWork work,
            ParallelScan.Worker<Span> here) {
        List<ScanPeer> present = followers.get();
        long maxReplyBytes =
                Math.min(MAX_REPLY_BYTES, scratchBytes / Math.max(1, present.size()) / StripeQueue.depthFor(threads));
        var queue = new StripeQueue(
                stripes,
                present,
                threads,
                stripe -> work.viewOf(stripe)
                        .filter(view -> stripe.end() <= sealedBefore && ViewCodec.canWrite(view))
                        .map(view -> ScanServer.request(
                                view, stripe, records.get().sealPosition(stripe.end()), maxReplyBytes)),
                work);
        int width = Math.min(threads, stripes.size());
        if (yields) {
            runYielding(() -> ParallelScan.run(queue, yieldingHelpers, width, here));
        } else {
            ParallelScan.run(queue, helpers, width, here);
        }
    }

    /** Does other work of a question on the threads that scan. */
    <T> void inParallel(List<T> pieces, Consumer<T> work) {
        runYielding(() -> ParallelScan.run(pieces, yieldingHelpers, threads, share -> share.scan(work)));
    }

    private void runYielding(Runnable work) {
        try {
            CompletableFuture.runAsync(work, Objects.<Executor>requireNonNullElse(lowPriority, Runnable::run))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void chunksSideBySide(
            Scan scan, List<SiteSpecializedView> views, BiConsumer<SiteSpecializedView, EncodedTotals> reader) {
        requireKept(scan.span);
        var interest = Interest.of(views.stream().map(SiteSpecializedView::view).toList());
        List<CommittedRecords.Piece> pieces = records.get().pieces(scan.span, scan.throughPosition, interest);
        long bytesEach = scratchBytes / Math.clamp(pieces.size(), 1, threads);
        ParallelScan.run(
                pieces,
                helpers,
                threads,
                share -> total(
                        sink -> share.scan(piece -> piece.scan(whileWanted(scan, batch -> sink.add(batch, scan.span)))),
                        views,
                        bytesEach,
                        tallies -> handOver(tallies, views, reader)));
        finish(scan);
    }

    private void totalStripes(
            Scan scan, SiteSpecializedView view, ParallelScan.Share<Span> stripes, Consumer<EncodedTotals> reader) {
        var interest = Interest.of(List.of(view.view()));
        total(
                sink -> stripes.scan(stripe -> batches(scan.of(stripe), interest, batch -> sink.add(batch, stripe))),
                List.of(view),
                scratchBytes / threads,
                tallies -> handOver(tallies, List.of(view), (_, chunk) -> reader.accept(chunk)));
    }

    private void total(
            Consumer<Aggregator> feed, List<SiteSpecializedView> views, long maxBytes, Consumer<Tallies> reader) {
        var aggregator = new Aggregator(
                views.stream().map(SiteSpecializedView::view).toList(),
                PaneLength.MINUTE.millis,
                gatheredBytesFor(views),
                new Aggregator.Overflow(maxBytes, reader));
        feed.accept(aggregator);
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
                reader.accept(views.get(view), accumulator.toChunk());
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
