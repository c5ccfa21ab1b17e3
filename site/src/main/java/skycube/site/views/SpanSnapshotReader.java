package skycube.site.views;

import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.DistributionValueRange;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.RangeSplitter;
import skycube.site.CommittedRecords;
import skycube.site.SilentProducers;

/**
 * Reads one view over one span, sealed or not, for a one-time question. All its calls are about the same position of
 * the log, however much later they come.
 *
 * <p>Looks take turns on one thread and leave no panes behind, so a costly one delays only other looks. Cancelling a
 * future stops its work. A future fails with {@link ExpiredException}, {@link RollUpPendingException},
 * {@link StaleSnapshotException}, {@link skycube.site.RecordsBehindException}, {@link TooCostlyException}, or {@link RejectedExecutionException} if too many wait.
 */
public final class SpanSnapshotReader {
    private static final int MAX_WAITING = 32;

    private final SiteSpecializedView view;
    private final Span span;
    private final LiveTotalsSnapshot snapshot;
    private final Desk desk;
    private final long through;
    private final long late;
    private final int silentProducers;
    /** The exact values that the load has read, if all found room. */
    private volatile @Nullable Collection<Supplier<byte[]>> values;

    /** What all looks share. */
    record Desk(
            ViewReader reader,
            Supplier<CommittedRecords> records,
            BoundedTaskExecutor lane,
            RecordScanner scanner,
            CubeSettings settings) {}

    /** One attempt at a load. */
    private final class Load implements Consumer<EncodedTotals> {
        private final PartitioningTotalsMerger merger;
        private final SpillingByteStore valueStore = newStore();
        private final Queue<Supplier<byte[]>> keptValues = new ConcurrentLinkedQueue<>();
        private volatile boolean keepsValues = !view.result().distributions().isEmpty();

        Load(@Nullable UnaryOperator<PartialTotals> contenders) {
            merger = new PartitioningTotalsMerger(
                    new PartitioningTotalsMerger.Setup(view.result().shape(), contenders, newStore(), desk.scanner),
                    desk.settings.lookBytes());
        }

        @Override
        public void accept(EncodedTotals chunk) {
            merger.add(chunk.totals());
            if (keepsValues
                    && valueStore.keep(chunk.values()).map(keptValues::add).isEmpty()) {
                keepsValues = false;
                keptValues.clear();
            }
        }

        private SpillingByteStore newStore() {
            return new SpillingByteStore(desk.settings.lookBytes() / 4, desk.settings.spill());
        }
    }

    SpanSnapshotReader(
            SiteSpecializedView view, Span span, LiveTotalsSnapshot snapshot, SilentProducers silence, Desk desk) {
        this.view = view;
        this.span = span;
        this.snapshot = snapshot;
        this.desk = desk;
        // The log may forget these at any seal. A load that begins later then fails, so no answer shows wrong ones.
        through = isComplete() ? desk.records.get().sealPosition(span.end()) : snapshot.position();
        late = desk.records.get().late(span, snapshot.position());
        silentProducers = Math.max(silence.markOf(span), isComplete() ? 0 : silence.present());
    }

    /** Whether the span is sealed, so that the answer can no longer change. */
    public boolean isComplete() {
        return span.end() <= snapshot.sealedBefore();
    }

    /** The position that the answer is as of. If complete it is that of the seal. */
    public long through() {
        return through;
    }

    /** How many late records are booked in the span. */
    public long late() {
        return late;
    }

    /** How many producers with a lease may have records for the span that it lacks. */
    public int silentProducers() {
        return silentProducers;
    }

    /** All groups. */
    public CompletableFuture<PartialTotals> load() {
        return load(null);
    }

    /**
     * If the groups outgrow the memory, they spill, and the result has only some.
     *
     * @param contenders gives those of some groups that may be in the answer, whatever other groups there are. Any thread may call it
     */
    public CompletableFuture<PartialTotals> load(@Nullable UnaryOperator<PartialTotals> contenders) {
        if (view.view().listsRecords()) {
            return run(ask -> desk.reader.totals(ask, SpillingTotalsMerger.Refusal.NEVER));
        }
        var part = view.result().distributions().isEmpty() ? ChunkPartSelector.TOTALS : ChunkPartSelector.BOTH;
        return run(ask -> {
            Load load = desk.reader.readWithFollowers(
                    ask,
                    part,
                    () -> new Load(
                            contenders == null
                                    ? null
                                    : groups -> {
                                        RecordScanner.requireWanted(ask.isAbandoned());
                                        return contenders.apply(groups);
                                    }));
            values = load.keepsValues ? load.keptValues : null;
            return load.merger.finish();
        });
    }

    /** One {@link RangeSplit#of} for each range, in their order. It reads no record again, unless the load had no room for its values. */
    public CompletableFuture<List<RangeSplit>> split(List<DistributionValueRange> ranges) {
        if (!(values instanceof Collection<Supplier<byte[]>> kept)) {
            return run(ask -> desk.reader.splits(ask, ranges));
        }
        return run(_ -> {
            var splitter = new RangeSplitter(ranges);
            kept.forEach(chunk -> splitter.add(chunk.get()));
            return splitter.splits();
        });
    }

    private <T> CompletableFuture<T> run(Function<ViewReader.Ask, T> read) {
        if (desk.lane.waiting() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(
                    new RejectedExecutionException(MAX_WAITING + " other queries are waiting at this node"));
        }
        var result = new CompletableFuture<T>();
        WindowLoadRunner.step(
                desk.lane,
                result,
                () -> result.complete(read.apply(new ViewReader.Ask(view, span, snapshot, result::isDone))));
        return result;
    }
}
