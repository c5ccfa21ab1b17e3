package skycube.lab.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.site.SiteLog;

/**
 * A site's edge servers. One named producer sends its batches in order, and again if it hears no reply. Now and then an
 * unknown producer sends a few records from the past or the future.
 */
final class Producer {
    private static final long BATCH_MILLIS = 500;

    private final VirtualTimeScheduler timeline;
    private final TestHooks seams;
    private final SplittableRandom random;
    private final TrafficSettings load;
    private final SiteReceiptHistory history;
    private final SiteLocation place;
    private final ArrayDeque<List<LoggedRequest>> backlog = new ArrayDeque<>();
    private long sequence;
    /** The receipt for the oldest batch, if it was saved but the reply was lost. */
    private SiteLog.@Nullable Receipt unheard;

    private int floodPerSecond;
    private boolean isQuiet;
    private long clockOffMillis;
    /** A log that takes another's place does not know how far this producer is, so this backlog may be late. */
    private boolean isBehindNewLog;

    Producer(World world, SimulatedSite site, TrafficSettings load) {
        this.timeline = world.timeline();
        this.random = world.random();
        this.load = load;
        this.history = new SiteReceiptHistory(site);
        this.place = site.layout().place();
        this.seams = world.seams();
        // The site has no seal, and so takes no records, before its first election.
        timeline.after(1_000 + random.nextInt(500), () -> timeline.every(BATCH_MILLIS, this::produce));
    }

    SiteReceiptHistory history() {
        return history;
    }

    /** A batch whose reply was lost gives way to a new one, since the other log would give it another receipt. */
    void onLogReplaced() {
        isBehindNewLog = true;
        if (unheard != null) {
            unheard = null;
            sequence++;
            backlog.remove();
            backlog.addFirst(List.of(load.hit(timeline.now(), place, random)));
        }
    }

    void setFlood(int recordsPerSecond) {
        floodPerSecond = recordsPerSecond;
    }

    /** A quiet site gets no new records, so only seals advance its position. */
    void setQuiet(boolean quiet) {
        isQuiet = quiet;
    }

    /** Its new records have times that are so much later than the simulation's. */
    void setClockOff(long millis) {
        clockOffMillis = millis;
    }

    private void produce() {
        if (isQuiet || seams.isIdle(place.site(), timeline.now())) {
            return;
        }
        var hits = new ArrayList<LoggedRequest>();
        LongSupplier time = () -> timeline.now() + clockOffMillis - random.nextLong(BATCH_MILLIS);
        IntStream.range(0, count(load.recordsPerSecond()))
                .forEach(_ -> hits.add(load.hit(time.getAsLong(), place, random)));
        IntStream.range(0, count(floodPerSecond))
                .forEach(_ -> hits.add(load.floodHit(time.getAsLong(), place, random)));
        if (!hits.isEmpty() && backlog.add(hits) && backlog.size() == 1) {
            send();
        }
        if (random.nextInt(40) == 0) {
            List<LoggedRequest> strays = random.longs(3, -60_000, 40_000)
                    .mapToObj(off -> load.hit(timeline.now() + clockOffMillis + off, place, random))
                    .toList();
            history.site().save(null, batch(strays)).ifPresent(receipt -> history.add(receipt, strays, timeline.now()));
        }
    }

    private int count(int perSecond) {
        return (int) (perSecond * BATCH_MILLIS / 1e3 + random.nextDouble());
    }

    private void send() {
        List<LoggedRequest> hits = backlog.element();
        var receipt = history.site().save(new SiteLog.Sender("edge", sequence, sequence), batch(hits));
        receipt.ifPresent(it -> onSaved(it, hits));
        if (receipt.isEmpty() || random.nextInt(100) == 0) {
            timeline.after(random.nextInt(receipt.isEmpty() ? 10_000 : 1_000), this::send);
            return;
        }
        unheard = null;
        sequence++;
        backlog.remove();
        if (backlog.isEmpty()) {
            isBehindNewLog = false;
        } else {
            timeline.after(random.nextInt(50), this::send);
        }
    }

    private void onSaved(SiteLog.Receipt receipt, List<LoggedRequest> hits) {
        if (unheard == null) {
            history.add(receipt, hits, timeline.now());
            unheard = receipt;
        }
        Promise.RECORDS_COUNT_ONCE.require(
                receipt.equals(unheard), "%s gave %s, then %s", place.site(), unheard, receipt);
        Promise.PUNCTUAL_RECORDS_ARE_NOT_LATE.require(
                receipt.late() == 0 || isBehindNewLog || history.mayHaveSealedForDrain(receipt.sealedBefore()),
                "%s gave %s",
                place.site(),
                receipt);
    }

    static Batch batch(List<LoggedRequest> hits) {
        var builder = new BatchBuilder(Schema.CDN);
        hits.forEach(hit -> builder.add(hit.time(), hit.domain(), hit.path(), hit.status(), 0, hit.latency()));
        Batch batch = builder.build();
        // A builder would refuse the sizes of huge responses.
        long[] bytes = batch.integers((Column.Field) Schema.CDN.column("bytes").orElseThrow());
        IntStream.range(0, hits.size())
                .forEach(record -> bytes[record] = hits.get(record).bytes());
        return batch;
    }
}
