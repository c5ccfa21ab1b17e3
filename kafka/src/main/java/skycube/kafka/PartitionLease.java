package skycube.kafka;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.Stream;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.LeaseTime;
import skycube.shipper.delivery.RetryingSender;

/**
 * One partition's lease. Many servers write to a partition, each by its own clock, so the time of a record proves nothing
 * about those after it. The lease therefore claims only times at which the partition ended where it has been read to.
 * The exception is a lease so far behind that the site would soon stop waiting for it: that follows the records' times.
 */
final class PartitionLease {
    private final String producer;
    private final Duration delay;
    private final RetryingSender sender;

    /** A site of release 0.2.0 does not tell, and most likely has the default. */
    private long producerWaitMillis = Duration.ofMinutes(15).toMillis();

    /** The most by which this machine's clock can be ahead of the site's. */
    private long aheadMillis;

    /** The site ignores a renewal with a lower number. */
    private long leastSequence;

    /** @param delay how long after their time records may be written */
    PartitionLease(String producer, Duration delay, RetryingSender sender) {
        this.producer = producer;
        this.delay = delay;
        this.sender = sender;
    }

    /**
     * A lease that was ended, as by {@code --once}, can be taken again only with a higher number, although the partition's
     * offset may be the same. The site keeps that number for the partition's later members.
     */
    void take(Progress progress) throws InterruptedException {
        var leastAtSite = new SiteCounter(producer + "-lease", sender);
        long endedWith = new SiteCounter(producer, sender).read();
        if (endedWith > progress.done() && endedWith < Long.MAX_VALUE) {
            leastAtSite.raiseTo(endedWith + 1);
        }
        leastSequence = leastAtSite.read();
        renew(progress, LeaseTime.UNKNOWN);
    }

    /** @param caughtUpMillis a time at which the partition had no record beyond that progress, or {@link LeaseTime#UNKNOWN} */
    void renew(Progress progress, long caughtUpMillis) throws InterruptedException {
        renew(progress.done() + 1, claim(caughtUpMillis, Stream.of()));
    }

    private void renew(long sequence, OptionalLong sentThroughMillis) throws InterruptedException {
        learnFrom(sender.changeLease(
                new LeaseChange(producer, Math.max(sequence, leastSequence), sentThroughMillis), true));
    }

    /** A batch of which the site has saved nothing does not renew the lease, nor does one whose number is too low. */
    void renewUnlessDoneBy(Batch batch, BatchVerdict.Receipt receipt) throws InterruptedException {
        if (!receipt.hasSavedAny() || batch.sequence() < leastSequence) {
            renew(batch.sequence(), batch.sentThroughMillis());
        }
    }

    /** The time for a batch to carry. */
    OptionalLong claim(long caughtUpMillis, Stream<Long> millisOfRecords) {
        long nowMillis = System.currentTimeMillis() - aheadMillis;
        long nearlyOverdue = nowMillis - producerWaitMillis * 2 / 3;
        long millis = caughtUpMillis - aheadMillis;
        if (millis < nearlyOverdue) {
            millis = Math.clamp(LeaseTime.behind(millisOfRecords, nowMillis), millis, nearlyOverdue);
        }
        return OptionalLong.of(millis - delay.toMillis());
    }

    /** Takes the reply to any request about a lease. */
    void learnFrom(RetryingSender.Reply reply) {
        long nowMillis = System.currentTimeMillis();
        aheadMillis = Math.max(0, nowMillis - reply.json().path("clock").asLong(nowMillis));
        producerWaitMillis = reply.json().path("producer_wait_ms").asLong(producerWaitMillis);
    }
}
