package skycube.lab.light;

import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;

/**
 * The records that a {@link TotalledBatches} totals.
 *
 * @param batch gives the records of the batch with a number
 * @param flood gives a site's flood in a second. Its keys must be new at each site and time, so no batch can hold it.
 * @param firstSecond if present, the batches are played once each and in order, from that second on
 */
public record ReelRecords(
        int batches,
        int batchRecords,
        IntFunction<RequestSource> batch,
        BiFunction<String, Long, RequestSource> flood,
        OptionalLong firstSecond) {
    /** Enough that a minute's draw holds nearly every domain, and that no codec can learn the batches by heart. */
    public static final int USUAL_BATCHES = 64;

    /** Reels of different names weigh the domains differently, as sites do. */
    static ReelRecords usual(Profile profile, String name, int batchRecords) {
        return new ReelRecords(
                USUAL_BATCHES,
                batchRecords,
                batch -> new Traffic(profile, name, batch),
                (site, second) -> Traffic.floodOfDomains(profile, site, second),
                OptionalLong.empty());
    }
}
