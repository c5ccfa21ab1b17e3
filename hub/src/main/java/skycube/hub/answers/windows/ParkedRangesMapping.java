package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import skycube.hub.answers.windows.ParkedRanges.Range;
import skycube.hub.model.SiteNumbers;
import skycube.wire.Feature;
import skycube.wire.Fleet;

/**
 * Maps parked ranges to and from a {@link QueryProgress}, under one version of the fleet. The stored ranges only spare a start the
 * work of evaluating each window once. So those that are wanted are left out, and those of another version are not used.
 */
final class ParkedRangesMapping {
    private final boolean isStored;
    private final long fleetDigest;

    /** The sites' numbers last only for a process, so the disk has their places in the fleet's list. */
    private final int[] numberByPlace;

    private final int[] placeByNumber;

    ParkedRangesMapping(Fleet fleet, SiteNumbers numbers) {
        isStored = !fleet.isDraft() && Feature.STORED_PARKED_RANGES.isOnIn(fleet);
        fleetDigest = isStored ? fleet.digest() : 0;
        numberByPlace = fleet.sites().stream()
                .filter(_ -> isStored)
                .mapToInt(site -> numbers.of(site.name()))
                .toArray();
        placeByNumber = new int[IntStream.of(numberByPlace).max().orElse(0) + 1];
        IntStream.range(0, numberByPlace.length).forEach(place -> placeByNumber[numberByPlace[place]] = place);
    }

    QueryProgress progressOf(LiveQueryState query, boolean isInheritor) {
        List<Range> ranges = query.backlog()
                .parked()
                .all()
                .filter(range -> isStored && !range.isWanted())
                .map(range -> mapped(range, number -> placeByNumber[number]))
                .toList();
        return new QueryProgress(query.finalBefore(), true, isInheritor, fleetDigest, ranges);
    }

    void restore(QueryProgress progress, ParkedRanges into) {
        if (isStored && progress.parkedUnder() == fleetDigest) {
            progress.parked().forEach(range -> into.put(mapped(range, place -> numberByPlace[place])));
        }
    }

    private static Range mapped(Range range, IntUnaryOperator mapping) {
        var sites = new BitSet();
        range.sites().stream().map(mapping).forEach(sites::set);
        return new Range(range.from(), range.to(), sites, false);
    }
}
