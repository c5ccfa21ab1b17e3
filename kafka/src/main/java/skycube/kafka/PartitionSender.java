package skycube.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineFormat;
import skycube.shipper.accounting.BodyWriter;
import skycube.shipper.accounting.ReceiptLineOutcomes;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.ShipperStopException;

/** Makes one partition's requests to the site. Each call blocks for as long as the site is away. For one thread at a time. */
final class PartitionSender {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSender.class);

    private static final long OUT_OF_SERVICE_MILLIS = 5_000;

    /** Each search for a lost batch holds that batch's records, so the partitions of a process take turns. */
    private static final Semaphore SEARCHES = new Semaphore(2);

    /** @param obstacle why the source must stop, once it has committed that progress */
    record Outcome(
            Progress progress,
            int records,
            List<RejectedRecord> rejected,
            @Nullable ShipperStopException obstacle) {
        Outcome(Progress progress) {
            this(progress, 0, List.of(), null);
        }

        static Outcome refusal(Progress progress, String why) {
            return new Outcome(progress, 0, List.of(), new ShipperStopException(why));
        }
    }

    /** What Kafka has of the partition's past. It is needed only where the group's offset does not say enough. */
    interface History {
        /** See {@link RejectedTopic#keptTo}. */
        long rejectedTo();

        /** See {@link RejectedTopic#wasSeenWith}. */
        boolean isKept(RejectedRecord record);

        boolean mayBeCompacted();

        void scan(long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> reader);
    }

    private final String producer;
    private final String site;
    private final LineFormat format;
    private final LineFormat formatOfLastRelease;
    private final RetryingSender sender;
    private final History history;
    private final PartitionLease lease;
    /** It is one more than {@link Progress#done}, since a counter that was never raised is 0. */
    private final SiteCounter doneAtSite;

    private final SiteCounter batchEndAtSite;

    /** Whether the partition has had records that this member could not search for a header. */
    private boolean mayHaveMissedHeader;

    PartitionSender(
            String producer,
            String site,
            LineFormat format,
            LineFormat formatOfLastRelease,
            RetryingSender sender,
            History history) {
        this.producer = producer;
        this.site = site;
        this.format = format;
        this.formatOfLastRelease = formatOfLastRelease;
        this.sender = sender;
        this.history = history;
        lease = new PartitionLease(producer, format.delay(), sender);
        doneAtSite = new SiteCounter(producer + "-done", sender);
        batchEndAtSite = new SiteCounter(producer + "-batch", sender);
    }

    int formatHash() {
        return hashOf(format);
    }

    private static int hashOf(LineFormat format) {
        return format.description().hashCode();
    }

    /** See {@link PartitionHeaders#endOfChange}. */
    long endOfHeaderChange(Progress progress, Stream<ConsumerRecord<byte[], byte[]>> records) {
        return new PartitionHeaders(format, progress).endOfChange(records);
    }

    /** Takes the lease, and finds where to go on. */
    Outcome resume(Progress committed) throws InterruptedException {
        if (committed.isFromMember() && !committed.site().equals(site)) {
            if (committed.hasBatch()) {
                return Outcome.refusal(committed, StopReasons.batchAtOtherSite(site, committed.site()));
            }
            LOG.warn(
                    "The group has moved from {} to {}. Unless --once has run there, its lease holds the finals until you run `skycube lease end {} {}`",
                    committed.site(),
                    site,
                    committed.site(),
                    producer);
        }
        var atSite = new ProgressAtSite(
                sender.newestSequence(producer, site).orElse(0),
                doneAtSite.read() - 1,
                batchEndAtSite.read(),
                lease.renewedAtOffset());
        if (!(atSite.reconcile(committed, site, history::rejectedTo).orElse(null) instanceof Progress progress)) {
            return Outcome.refusal(committed, StopReasons.siteIsAhead(producer, committed));
        }
        // The lease's number must not tell a successor that the last batch is done with, before the group has committed
        // that.
        lease.take(atSite.lacksStartOfLastBatch(committed) ? atSite.savedTo() - 1 : progress.done());
        if (atSite.lacksNotesFor(committed)) {
            var _ = history.rejectedTo(); // From now on, isKept knows what the group's earlier members have kept.
        }
        progress = PartitionHeaders.completed(progress, format, history);
        mayHaveMissedHeader = progress.done() > 0 && progress.headers().isEmpty();
        return atSite.lacksStartOfLastBatch(committed) ? repeatLastBatch(committed, progress) : new Outcome(progress);
    }

    /** Gives the records that the site rejected in the batch before that progress, unless they are kept already. */
    private Outcome repeatLastBatch(Progress committed, Progress after) throws InterruptedException {
        SEARCHES.acquire();
        try {
            LOG.info("The group has lost the offset of {}. Searching for its last batch", producer);
            var finder = new LastBatchFinder(producer, site, format, sender, history);
            var records = finder.recordsBefore(after.done());
            if (records.isEmpty()) {
                return new Outcome(after);
            }
            return finder.among(records, after.done())
                    .map(found -> new Outcome(
                            after,
                            found.records().size(),
                            rejectedAmong(format, found.progress(), found.records(), found.batch(), found.receipt()),
                            null))
                    .orElseGet(() -> Outcome.refusal(committed, StopReasons.lastBatchUnknown(producer, after.done())));
        } finally {
            SEARCHES.release();
        }
    }

    /** Tells the site what the group has committed. */
    Outcome note(Progress progress) throws InterruptedException {
        lease.learnFrom(doneAtSite.raiseTo(progress.done() + 1));
        if (progress.hasBatch()) {
            batchEndAtSite.raiseTo(progress.batchEnd());
        }
        return new Outcome(progress);
    }

    /** @param caughtUpMillis a time at which the partition had no record beyond that progress, or 0 */
    Outcome renewLease(Progress progress, long caughtUpMillis) throws InterruptedException {
        lease.renew(progress, caughtUpMillis);
        return new Outcome(progress);
    }

    /**
     * @param caughtUpMillis a time at which the partition had no record beyond this batch, or 0
     * @param isWhole false if Kafka has deleted some of the batch's records
     * @param hasGap whether the records after this batch may follow a header that Kafka has deleted
     */
    Outcome send(Progress progress, RecordBuffer.Taken taken, long caughtUpMillis, boolean isWhole, boolean hasGap)
            throws InterruptedException {
        if (mayHaveMissedHeader && PartitionHeaders.wouldGuessColumns(format, progress, taken.records())) {
            return Outcome.refusal(progress, StopReasons.columnsUnknown(producer, progress.done()));
        }
        mayHaveMissedHeader |= hasGap;
        note(progress);
        return sendIn(format, progress, taken, caughtUpMillis, isWhole, hasGap);
    }

    /** A member of the last release may have saved this batch already, and only its stock formats give the same body. */
    private Outcome sendIn(
            LineFormat reading,
            Progress progress,
            RecordBuffer.Taken taken,
            long caughtUpMillis,
            boolean isWhole,
            boolean hasGap)
            throws InterruptedException {
        var headers = new PartitionHeaders(reading, progress);
        Batch batch = batchOf(progress, taken.records(), headers, caughtUpMillis);
        if (hasGap && headers.forget()) {
            LOG.error(
                    "A #Fields record of {} may be among those that Kafka deleted. Records go to the rejected topic until the next one",
                    producer);
        }
        var after = new Progress(progress.batchEnd(), progress.batchEnd(), site, taken.epoch(), headers.present());
        try {
            return switch (deliverOnceInService(batch)) {
                case BatchVerdict.Receipt receipt -> {
                    lease.renewUnlessDoneBy(progress, batch, receipt);
                    lease.followBacklog(progress, caughtUpMillis, millisOf(progress, taken.records()));
                    yield new Outcome(
                            after,
                            taken.records().size(),
                            rejectedAmong(reading, progress, taken.records(), batch, receipt),
                            null);
                }
                case BatchVerdict.OutOfService(String detail, boolean _) ->
                    new Outcome(
                            progress.withBatchTo(progress.done()),
                            0,
                            List.of(),
                            new ShipperStopException(ShipperStopException.By.SITE, detail));
                case BatchVerdict.OtherSite(String name, boolean _) ->
                    throw new ShipperStopException("--to names nodes of both " + site + " and " + name);
            };
        } catch (RetryingSender.SequenceConflict conflict) {
            if (conflict.newest() != progress.batchEnd()) {
                return Outcome.refusal(progress, StopReasons.siteIsAhead(producer, progress));
            }
            boolean wasCompacted = taken.records().size() < progress.batchRecords() && history.mayBeCompacted();
            boolean hadOtherFormat = progress.batchRecords() > 0 && progress.batchFormat() != hashOf(reading);
            var asPart = conflict.asPartOfSavedBatch().filter(_ -> (!isWhole || wasCompacted) && !hadOtherFormat);
            if (asPart.orElse(null) instanceof BatchVerdict.Receipt receipt) {
                return new Outcome(
                        after,
                        taken.records().size(),
                        rejectedAmong(reading, progress, taken.records(), batch, receipt),
                        null);
            }
            return reading.description().equals(formatOfLastRelease.description())
                    ? Outcome.refusal(progress, StopReasons.batchDiffers(producer, progress))
                    : sendIn(formatOfLastRelease, progress, taken, caughtUpMillis, isWhole, hasGap);
        }
    }

    private Batch batchOf(
            Progress progress,
            List<ConsumerRecord<byte[], byte[]>> records,
            PartitionHeaders headers,
            long caughtUpMillis) {
        var body = new BodyWriter();
        records.forEach(record -> body.add(headers.parse(record)));
        return new Batch(producer, progress.batchEnd(), site, body.compress(), lease.claim(caughtUpMillis));
    }

    private Stream<Long> millisOf(Progress progress, List<ConsumerRecord<byte[], byte[]>> records) {
        LineFormat reader = format.after(progress.headers());
        return records.stream()
                .flatMap(record ->
                        RejectedRecord.readerOf(record, reader).millisOfLine(RecordLines.joined(record)).stream());
    }

    private BatchVerdict deliverOnceInService(Batch batch) throws InterruptedException {
        BatchVerdict verdict = sender.deliver(batch);
        while (verdict instanceof BatchVerdict.OutOfService(String detail, boolean isForGood) && !isForGood) {
            LOG.warn("Waiting: {}", detail);
            Thread.sleep(OUT_OF_SERVICE_MILLIS);
            verdict = sender.deliver(batch);
        }
        return verdict;
    }

    private List<RejectedRecord> rejectedAmong(
            LineFormat reading,
            Progress progress,
            List<ConsumerRecord<byte[], byte[]>> records,
            Batch batch,
            BatchVerdict.Receipt receipt) {
        var rejected = new ArrayList<RejectedRecord>();
        if (receipt.rejectedCount() > 0 || receipt.hasUncounted()) {
            var fates = new ReceiptLineOutcomes(batch.body(), receipt);
            var headers = new PartitionHeaders(reading, progress);
            for (int index = 0; index < records.size(); index++) {
                ConsumerRecord<byte[], byte[]> record = records.get(index);
                ReceiptLineOutcomes.Fate fate = fates.of(index + 1);
                if (fate.kind() == ReceiptLineOutcomes.Kind.DOES_NOT_COUNT) {
                    rejected.add(new RejectedRecord(record, producer, fate.reason(), headers.neededBy(record)));
                }
                if (fate.kind() != ReceiptLineOutcomes.Kind.COUNTS) {
                    headers.note(record);
                }
            }
        }
        rejected.removeIf(history::isKept);
        return rejected;
    }
}
