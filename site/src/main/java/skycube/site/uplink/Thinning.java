package skycube.site.uplink;

import java.util.stream.Stream;
import skycube.cube.Demand;
import skycube.cube.Series;

/**
 * Which of a view's demanded windows are followed, once the {@link OutboxBudget} has had some given up. It only ever
 * leaves out windows that had begun by then, so it lapses as they end. A hub asks for those once they are sealed.
 */
final class Thinning {
    /** @param until the windows that start at this time or later are not wanted */
    record Wanted(Series windows, long until) {}

    /** Of the windows that start earlier, only those that do not overlap are followed. */
    private long overlappingFrom = Long.MIN_VALUE;
    /** No window that starts earlier is followed. */
    private long anyFrom = Long.MIN_VALUE;

    static boolean overlaps(Series series) {
        return series.slide() < series.length();
    }

    void leaveOutOverlappingBefore(long millis) {
        overlappingFrom = millis;
    }

    void leaveOutAllBefore(long millis) {
        anyFrom = millis;
    }

    Stream<Wanted> wantedOf(Demand demand) {
        Series windows = demand.windows().startingFrom(anyFrom);
        if (!overlaps(windows) || windows.first() >= overlappingFrom) {
            return Stream.of(new Wanted(windows, demand.until()));
        }
        long length = windows.length();
        long first = windows.startingFrom(Math.ceilDiv(windows.first(), length) * length)
                .first();
        return Stream.of(
                new Wanted(new Series(length, length, first), Math.min(demand.until(), overlappingFrom)),
                new Wanted(windows.startingFrom(overlappingFrom), demand.until()));
    }
}
