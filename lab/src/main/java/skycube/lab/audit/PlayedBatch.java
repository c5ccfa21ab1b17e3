package skycube.lab.audit;

import java.util.List;
import java.util.function.Supplier;
import skycube.cube.Batch;
import skycube.cube.SiteLocation;
import skycube.lab.traffic.RequestSource;

/**
 * The first records of a source, and each time that a light site played them.
 *
 * @param floodPart 0 for usual traffic. Otherwise the batch counts only for queries that get that part of a flood.
 */
public record PlayedBatch(Supplier<RequestSource> source, int records, double floodPart, List<Play> plays) {
    public record Play(SiteLocation place, long position, long bookedMillis) {}

    Batch batch() {
        return source.get().batch(records, 0, 1_000);
    }
}
