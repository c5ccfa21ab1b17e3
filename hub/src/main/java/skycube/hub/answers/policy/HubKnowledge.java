package skycube.hub.answers.policy;

import java.util.List;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.links.SiteStandings;
import skycube.wire.Fleet;

/**
 * All that decides a window's fate besides its own totals, as of one turn. It is immutable, so workers may read it.
 *
 * @param changes what a write-off or a loss of data does to the windows that had ended before it
 */
public record HubKnowledge(
        Now now,
        Times times,
        FleetView fleet,
        OtherHub otherHub,
        HubAbsence absence,
        SiteStandings sites,
        ChangedWindowPolicy changes) {
    /**
     * The cluster's time, by three standards.
     *
     * @param best the best guess, which tells which windows have begun and ended
     * @param latest later windows stay open, even if a site whose clocks are ahead has sealed them
     * @param endedBy the windows that end by then have surely ended. The hub's own clock decides only if it has no site to ask.
     */
    record Times(long best, long latest, long endedBy) {}

    /**
     * @param alternatives the versions that may yet replace the present one
     * @param isSure false while the hub may have missed a change of the fleet
     * @param knowsRegions false while the other hub may be going by other regions
     */
    public record FleetView(Fleet present, List<Fleet> alternatives, boolean isSure, boolean knowsRegions) {}

    public enum OtherHub {
        NONE,
        DOWN,
        UP
    }

    public long time() {
        return times.best;
    }

    public long fleetVersion() {
        return fleet.present.version();
    }

    public boolean isOtherHubUp() {
        return otherHub == OtherHub.UP;
    }

    public boolean mayHaveEnded(Span window) {
        return window.end() <= times.latest;
    }
}
