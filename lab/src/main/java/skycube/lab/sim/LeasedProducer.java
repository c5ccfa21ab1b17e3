package skycube.lab.sim;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import skycube.lab.sim.judge.LeaseJudge;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;

/**
 * A shipper with a lease, beside a site's other producers. Its server logs all the time, but the shipper itself is down now and
 * then, for less or more than the site's wait. Some of its requests arrive again much later.
 */
final class LeasedProducer {
    private static final String NAME = "shipper";
    private static final long LOOK_MILLIS = 500;
    private static final int MAX_BATCH_RECORDS = 40;
    private static final long[] WAITS_MILLIS = {40_000, 100_000, 900_000};

    private final VirtualTimeScheduler timeline;
    private final SiteReceiptHistory history;
    private final TrafficSettings load;
    private final SplittableRandom random;
    private final LeaseJudge judge;
    private final ArrayDeque<LoggedRequest> unsent = new ArrayDeque<>();
    private final long downFrom;
    private final long downUntil;
    private long sequence;
    private boolean hasLease;

    /** @param random its own, so that the other events of a seed stay as they are */
    LeasedProducer(
            VirtualTimeScheduler timeline, SiteReceiptHistory history, TrafficSettings load, SplittableRandom random) {
        this.timeline = timeline;
        this.history = history;
        this.load = load;
        this.random = random;
        long waitMillis = WAITS_MILLIS[random.nextInt(WAITS_MILLIS.length)];
        history.site().setProducerWait(waitMillis);
        judge = new LeaseJudge(history, waitMillis);
        downFrom = VirtualTimeScheduler.EPOCH + random.nextLong(10_000, 60_000);
        downUntil = downFrom + (random.nextInt(4) == 0 ? 0 : random.nextLong(5_000, 180_000));
        timeline.every(LOOK_MILLIS, this::look);
    }

    LeaseJudge judge() {
        return judge;
    }

    long downFrom() {
        return downFrom;
    }

    long downUntil() {
        return downUntil;
    }

    private void look() {
        long now = timeline.now();
        if (hasLease && random.nextBoolean()) {
            unsent.add(load.hit(now, history.place(), random));
            judge.onLogged(now);
        }
        if (now < downFrom || now >= downUntil) {
            send(now);
        }
        judge.onTime(now);
    }

    private void send(long now) {
        List<LoggedRequest> hits = unsent.stream().limit(MAX_BATCH_RECORDS).toList();
        long through = unsent.stream()
                .skip(hits.size())
                .findFirst()
                .map(LoggedRequest::time)
                .orElse(now);
        var renewal = new LeaseRequest.Renew(NAME, sequence, through, "edge", now);
        if (hits.isEmpty() ? history.site().changeLease(renewal) : save(hits, renewal)) {
            hasLease = true;
            judge.onRenewed(through);
            if (random.nextInt(20) == 0) {
                timeline.after(random.nextInt(60_000), () -> history.site().changeLease(renewal));
            }
        }
    }

    private boolean save(List<LoggedRequest> hits, LeaseRequest.Renew renewal) {
        var submission = new SiteLog.Submission(
                new SiteLog.Sender(NAME, sequence, sequence), Producer.batch(hits), List.of(), 0);
        Optional<SiteLog.Receipt> receipt = history.site().save(submission.withRenewal(renewal));
        receipt.ifPresent(saved -> {
            history.add(saved, hits, timeline.now());
            hits.forEach(hit -> judge.onSaved(unsent.remove().time(), saved.sealedBefore()));
            sequence++;
        });
        return receipt.isPresent();
    }
}
