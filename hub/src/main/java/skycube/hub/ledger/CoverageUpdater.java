package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Span;
import skycube.wire.Report;
import skycube.wire.Report.Status;

/** Works out what one frame's reports do to their views' {@link SiteViewCoverage}: once for all the views that are in step. */
final class CoverageUpdater {
    private record Taken(Report report, SiteViewCoverage.Step step) {}

    private final WindowStore.Arrival arrival;
    private final IdentityHashMap<SiteViewCoverage, Taken> latest = new IdentityHashMap<>();
    /** Views that were out of step come to share a coverage again. */
    private final Map<SiteViewCoverage, SiteViewCoverage> reached = new HashMap<>();

    CoverageUpdater(WindowStore.Arrival arrival) {
        this.arrival = arrival;
    }

    SiteViewCoverage.Step take(SiteViewCoverage before, Report report) {
        if (latest.get(before) instanceof Taken taken && moveAlike(taken.report, report)) {
            return taken.step;
        }
        long cutAt = arrival.cutAt().applyAsLong(report.position());
        SiteViewCoverage.Step own = before.advance(
                arrival.chain(), report, cutAt, arrival.progress().sealedBefore());
        SiteViewCoverage after =
                own.after().equals(before) ? before : reached.computeIfAbsent(own.after(), same -> same);
        var step = new SiteViewCoverage.Step(before, after, own.grownFrom(), own.furthestBefore());
        latest.put(before, new Taken(report, step));
        return step;
    }

    private static boolean moveAlike(Report one, Report other) {
        return one.position() == other.position()
                && one.slowed() == other.slowed()
                && one.series().equals(other.series())
                && ((one.statuses().isEmpty() && other.statuses().isEmpty())
                        || sealedWindows(one).equals(sealedWindows(other)));
    }

    private static List<Span> sealedWindows(Report report) {
        var windows = new ArrayList<Span>();
        for (Status status : report.statuses()) {
            if (status.sealedAt() != Status.OPEN) {
                windows.add(status.window());
            }
        }
        return windows;
    }
}
