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
 *
 * <p>In a long backlog the site stops waiting for such a lease, and marks its finals. A second lease then follows the records'
 * times, so that they are not all booked late. A wrong clock can mislead that one, but only about finals that are marked.
 */
final class PartitionLease {
    private final String producer;
    private final Duration delay;
    private final RetryingSender sender;

    /** The site's default, until a reply has told. */
    private long producerWaitMillis = Duration.ofMinutes(15).toMillis();

    /** The most by which this machine's clock can be ahead of the site's. */
    private long aheadMillis;

    private long sealedBeforeMillis;

    /** An earlier member may have left it. */
    private boolean mayHoldBacklogLease = true;

    /** The site ignores a renewal with a lower number. */
    private long leastSequence;

    /** @param delay how long after their time records may be written */
    PartitionLease(String producer, Duration delay, RetryingSender sender) {
        this.producer = producer;
        this.delay = delay;
        this.sender = sender;
    }

    /** The name of the second lease of that partition. */
    static String ofBacklog(String producer) {
        return producer + "-backlog";
    }

    /**
     * An offset up to which all was done at the last renewal, or -1 if the site does not tell. A renewal's number is one more
     * than that offset, unless {@link #take} had to raise it. One that came with a saved batch gives an offset within that batch.
     */
    long renewedAtOffset() throws InterruptedException {
        long sequence = new SiteCounter(producer, sender).read();
        return sequence > leastAtSite().read() && sequence < Long.MAX_VALUE ? sequence - 1 : -1;
    }

    /**
     * A lease that was ended, as by {@code --once}, can be taken again only with a higher number, although the partition's
     * offset may be the same. The site keeps that number for the partition's later members.
     */
    void take(long done) throws InterruptedException {
        long endedWith = new SiteCounter(producer, sender).read();
        if (endedWith > done && endedWith < Long.MAX_VALUE) {
            leastAtSite().raiseTo(endedWith + 1);
        }
        leastSequence = leastAtSite().read();
        renew(done + 1, claim(LeaseTime.UNKNOWN));
    }

    private SiteCounter leastAtSite() {
        return new SiteCounter(producer + "-lease", sender);
    }

    /** @param caughtUpMillis a time at which the partition had no record beyond that progress, or {@link LeaseTime#UNKNOWN} */
    void renew(Progress progress, long caughtUpMillis) throws InterruptedException {
        renew(progress.done() + 1, claim(caughtUpMillis));
        followBacklog(progress, caughtUpMillis, Stream.of());
    }

    private void renew(long sequence, OptionalLong sentThroughMillis) throws InterruptedException {
        learnFrom(sender.changeLease(
                new LeaseChange(producer, Math.max(sequence, leastSequence), sentThroughMillis), true));
    }

    /** A batch of which the site has saved nothing does not renew the lease, nor does one whose number is too low. */
    void renewUnlessDoneBy(Progress progress, Batch batch, BatchVerdict.Receipt receipt) throws InterruptedException {
        if (!receipt.hasSavedAny() || batch.sequence() < leastSequence) {
            renew(progress.done() + 1, batch.sentThroughMillis());
        }
    }

    /** The time for a batch to carry. */
    OptionalLong claim(long caughtUpMillis) {
        return OptionalLong.of(caughtUpMillis - aheadMillis - delay.toMillis());
    }

    /**
     * Takes or moves the second lease if the first is nearly overdue, and gives it back once that is no longer so.
     *
     * @param millisOfRecords those of the progress's batch, which the site has answered
     */
    void followBacklog(Progress progress, long caughtUpMillis, Stream<Long> millisOfRecords)
            throws InterruptedException {
        long nowMillis = System.currentTimeMillis() - aheadMillis;
        long nearlyOverdue = nowMillis - producerWaitMillis * 2 / 3;
        long provenMillis = caughtUpMillis - aheadMillis;
        if (provenMillis >= nearlyOverdue) {
            if (mayHoldBacklogLease) {
                changeBacklogLease(progress, OptionalLong.empty());
            }
        } else if (sealedBeforeMillis < nearlyOverdue) {
            long millis = Math.clamp(LeaseTime.behind(millisOfRecords, nowMillis), provenMillis, nearlyOverdue);
            changeBacklogLease(progress, OptionalLong.of(millis - delay.toMillis()));
        }
    }

    private void changeBacklogLease(Progress progress, OptionalLong sentThroughMillis) throws InterruptedException {
        learnFrom(
                sender.changeLease(new LeaseChange(ofBacklog(producer), progress.batchEnd(), sentThroughMillis), true));
        mayHoldBacklogLease = sentThroughMillis.isPresent();
    }

    /** Takes the reply to any request about a lease. */
    void learnFrom(RetryingSender.Reply reply) {
        long nowMillis = System.currentTimeMillis();
        aheadMillis = Math.max(0, nowMillis - reply.json().path("clock").asLong(nowMillis));
        producerWaitMillis = reply.json().path("producer_wait_ms").asLong(producerWaitMillis);
        sealedBeforeMillis = reply.json().path("sealed_before").asLong(sealedBeforeMillis);
    }
}
