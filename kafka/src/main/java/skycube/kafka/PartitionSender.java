package skycube.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineFormat;
import skycube.shipper.accounting.BodyWriter;
import skycube.shipper.accounting.ReceiptLineOutcomes;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.ShipperStopException;

/** Makes one partition's requests to the site. Each call blocks for as long as the site is away. For one thread at a time. */
record PartitionSender(String producer, String site, LineFormat format, RetryingSender sender) {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSender.class);

    /** Several servers write to a partition, so the earliest of this many last records says how far a batch has got. */
    private static final int TIMED_RECORDS = 16;

    private static final long OUT_OF_SERVICE_MILLIS = 5_000;

    /** @param obstacle why the source must stop, once it has committed that progress */
    record Outcome(
            Progress progress,
            int records,
            List<RejectedRecord> rejected,
            @Nullable ShipperStopException obstacle) {
        Outcome(Progress progress) {
            this(progress, 0, List.of(), null);
        }
    }

    /** Takes the lease, and finds where to go on. */
    Outcome resume(Progress committed) throws InterruptedException {
        if (committed.hasBatch() && !committed.site().equals(site)) {
            throw new ShipperStopException(
                    ("--to names the site %s, but the group's last batch went to %s, which may have saved it. Run once more"
                                    + " with the nodes of %2$s. If that site is gone, set the group's offsets with Kafka's own tools")
                            .formatted(site, committed.site()));
        }
        Progress progress = committed.resumedAt(site, sender.newestSequence(producer, site));
        return renewLease(progress, 0);
    }

    /** @param caughtUpMillis a time at which the partition had no record beyond that progress, or 0 */
    Outcome renewLease(Progress progress, long caughtUpMillis) throws InterruptedException {
        sender.changeLease(new LeaseChange(producer, progress.done() + 1, sentThrough(caughtUpMillis)), true);
        return new Outcome(progress);
    }

    void endLease() throws InterruptedException {
        sender.changeLease(LeaseChange.ending(producer), true);
    }

    /** @param caughtUpMillis a time at which the partition had no record beyond this batch, or 0 */
    Outcome send(Progress progress, List<ConsumerRecord<byte[], byte[]>> records, long caughtUpMillis)
            throws InterruptedException {
        var body = new BodyWriter();
        records.forEach(record -> body.add(format.parse(lineOf(record))));
        var batch = new Batch(
                producer,
                progress.batchEnd(),
                site,
                body.compress(),
                sentThrough(Math.max(caughtUpMillis, timeReachedBy(records))));
        Progress after = Progress.at(progress.batchEnd(), site);
        try {
            return switch (deliverOnceInService(batch)) {
                case BatchVerdict.Receipt receipt ->
                    new Outcome(after, records.size(), rejectedAmong(records, batch, receipt), null);
                case BatchVerdict.OutOfService(String detail, boolean _) ->
                    new Outcome(
                            Progress.at(progress.done(), site),
                            0,
                            List.of(),
                            new ShipperStopException(ShipperStopException.By.SITE, detail));
                case BatchVerdict.OtherSite(String name, boolean _) ->
                    throw new ShipperStopException("--to names nodes of both " + site + " and " + name);
            };
        } catch (RetryingSender.SequenceConflict conflict) {
            LOG.warn(
                    "The offsets {} to {} of {} were saved by another member, or under another format."
                            + " In the second case, those that it rejected are not kept",
                    progress.done(),
                    progress.batchEnd(),
                    producer);
            return new Outcome(Progress.at(Math.max(conflict.newest(), after.done()), site));
        }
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

    private OptionalLong sentThrough(long millis) {
        return OptionalLong.of(millis - format.delay().toMillis());
    }

    private long timeReachedBy(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.reversed().stream()
                .limit(TIMED_RECORDS)
                .flatMap(record -> format.millisOfLine(lineOf(record)).stream())
                .min(Long::compare)
                .orElse(0L);
    }

    private static List<RejectedRecord> rejectedAmong(
            List<ConsumerRecord<byte[], byte[]>> records, Batch batch, BatchVerdict.Receipt receipt) {
        var rejected = new ArrayList<RejectedRecord>();
        if (receipt.rejectedCount() > 0 || receipt.hasUncounted()) {
            var fates = new ReceiptLineOutcomes(batch.body(), receipt);
            for (int index = 0; index < records.size(); index++) {
                ReceiptLineOutcomes.Fate fate = fates.of(index + 1);
                if (fate.kind() == ReceiptLineOutcomes.Kind.DOES_NOT_COUNT) {
                    rejected.add(new RejectedRecord(records.get(index), fate.reason()));
                }
            }
        }
        return rejected;
    }

    /** A record is one request, even if its JSON is spread over several lines. A tombstone is none. */
    private static byte[] lineOf(ConsumerRecord<byte[], byte[]> record) {
        byte[] line = record.value() == null ? new byte[0] : record.value().clone();
        for (int at = 0; at < line.length; at++) {
            if (line[at] == '\n' || line[at] == '\r') {
                line[at] = ' ';
            }
        }
        return line;
    }
}
