package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Digest;
import skycube.cube.View;

/**
 * A time in which no site changes its region. A window belongs to the period in which it starts.
 *
 * <p>A site applies a view's tests of {@code region} while it totals, so such a view has another id in each period. The
 * id depends on every change of region up to then. Totals from a site that has missed a change therefore carry an id that
 * no hub reads for the windows after that change.
 *
 * @param digest of the fleet's founding time, and of all changes of region that hold by {@code from}
 */
public record RegionPeriod(long from, long until, long digest) {
    /** Returns at least one period. Together they cover all time, the oldest first. */
    public static List<RegionPeriod> allOf(Fleet fleet) {
        var changesByTime = new TreeMap<Long, ByteWriter>();
        for (FleetSite site : fleet.sites()) {
            site.regionChanges()
                    .forEach(change -> changesByTime
                            .computeIfAbsent(change.from(), from -> new ByteWriter().signed(from))
                            .text(site.name())
                            .text(change.region()));
        }
        var periods = new ArrayList<>(List.of(new RegionPeriod(Long.MIN_VALUE, Long.MAX_VALUE, fleet.foundedAt())));
        changesByTime.forEach((time, changes) -> {
            RegionPeriod last = periods.removeLast();
            periods.add(new RegionPeriod(last.from, time, last.digest));
            periods.add(new RegionPeriod(
                    time, Long.MAX_VALUE, Digest.of(changes.fixed(last.digest).toArray())));
        });
        return List.copyOf(periods);
    }

    /** The id under which sites report that view for this period's windows. */
    public long idOf(View view) {
        return view.tests(Column.Location.region)
                ? Digest.of(new ByteWriter().fixed(view.id()).fixed(digest).toArray())
                : view.id();
    }
}
