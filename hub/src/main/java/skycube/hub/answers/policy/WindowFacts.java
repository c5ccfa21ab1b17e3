package skycube.hub.answers.policy;

import java.util.List;
import skycube.cube.Span;
import skycube.wire.FleetSite;

/** What the {@link ShowPolicy} may ask about one window of one plan. Asking changes nothing. */
public interface WindowFacts {
    /** What the other hub has said about a final answer of the window, and whether the window has to wait for that. */
    interface PeersWord {
        /** Whether the other hub could have made the window final under an earlier version of the fleet. */
        boolean isRequired();

        /** Whether the other hub may still turn out to have such a final answer. */
        boolean isUnsettled();

        boolean wasDenied();
    }

    Span window();

    boolean usesRegion();

    /** The sites that WHERE does not rule out of the window. */
    List<FleetSite> sites();

    /** Whether the window's answer needs that site. */
    boolean restsOn(String site);

    /** Whether a query that has the window was added before that time. */
    boolean wasAskedBefore(long time);

    /** Whether a proposed replacement would give the window another definition. */
    boolean isContested();

    /** False if its last evaluation since the hub woke named no site as missing whose frames are coming. */
    boolean mayLackReports();

    PeersWord inquiry();
}
