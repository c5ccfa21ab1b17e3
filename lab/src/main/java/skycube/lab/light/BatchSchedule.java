package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import skycube.cube.SiteLocation;
import skycube.lab.traffic.HashedRandom;
import skycube.lab.traffic.RequestSource;

/** Says which records one light site has in each second since the epoch. Its cube and the audit both go by it. */
public final class BatchSchedule {
    private final TotalledBatches reel;
    private final SiteLocation place;
    private final Order order;
    private final String floodName;
    private final NavigableMap<Long, Double> floodFromSecond = new ConcurrentSkipListMap<>(Map.of(0L, 0.0));

    /** A way to draw from the reel. Sites with equal orders share the work of their cuts. */
    public record Order(String name, int batchesPerSecond) {}

    public BatchSchedule(TotalledBatches reel, SiteLocation place, Order order) {
        this(reel, place, order, place.site());
    }

    private BatchSchedule(TotalledBatches reel, SiteLocation place, Order order, String floodName) {
        this.floodName = floodName;
        this.reel = reel;
        this.place = place;
        this.order = order;
    }

    /** From that second on, a flood of that share of the site's rate comes on top of its traffic. */
    public void floodFrom(long second, double share) {
        floodFromSecond.put(second, share);
    }

    /** The schedule of a twin at that place. Given the same floods, it has the same records. */
    BatchSchedule copyAt(SiteLocation twin) {
        return new BatchSchedule(reel, twin, order, floodName);
    }

    /** The records of that second's flood. */
    RequestSource flood(long second) {
        return reel.records().flood().apply(floodName, second);
    }

    TotalledBatches reel() {
        return reel;
    }

    SiteLocation place() {
        return place;
    }

    Order order() {
        return order;
    }

    int recordsPerSecond() {
        return order.batchesPerSecond * reel.records().batchRecords();
    }

    /** The numbers of the reel's batches that it plays in that second. */
    IntStream batches(long second) {
        ReelRecords records = reel.records();
        if (records.firstSecond().isPresent()) {
            return IntStream.of(Math.floorMod(second - records.firstSecond().getAsLong(), records.batches()));
        }
        return IntStream.range(0, order.batchesPerSecond)
                .map(draw -> Math.floorMod(
                        HashedRandom.roll(order.name.hashCode(), second * order.batchesPerSecond + draw),
                        records.batches()));
    }

    /** How many of that second's flood records a view has, if it gets that part of a flood. */
    int floodRecords(long second, double part) {
        double share = part * requireNonNull(floodFromSecond.floorEntry(second)).getValue();
        return (int) Math.ceil(share * recordsPerSecond());
    }
}
