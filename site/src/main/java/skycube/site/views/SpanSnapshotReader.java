package skycube.site.views;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.cube.DistributionValueRange;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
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

    /** What all looks share. */
    record Desk(ViewReader reader, Supplier<CommittedRecords> records, BoundedTaskExecutor lane, long maxBytes) {}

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

    public CompletableFuture<PartialTotals> load() {
        return run(ask -> desk.reader.totals(ask, new SpillingTotalsMerger.Refusal(desk.maxBytes)));
    }

    /** One {@link RangeSplit#of} for each range, in their order. */
    public CompletableFuture<List<RangeSplit>> split(List<DistributionValueRange> ranges) {
        return run(ask -> desk.reader.splits(ask, ranges));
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
