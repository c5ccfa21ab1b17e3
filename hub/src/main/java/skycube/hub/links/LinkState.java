package skycube.hub.links;

import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.wire.FleetSite;

/** The part of a hub's links that its answers may use. It hides the sites' connections, sessions and frames. */
public interface LinkState {
    SiteReceiverRegistry sites();

    /** Takes time in proportion to the sites. */
    SiteStandings standings(Now now);

    PeerHub peer();

    TailRoutes tails();

    Membership membership();

    LogWitnessCoordinator witnesses();

    /** Whether every acknowledged query has reached this hub. */
    boolean hasAllQueries(Now now);

    /** Whether the other hub has told this one all its queries, and what it has heard of the sites' logs. */
    boolean hasPeersCatalog();

    /** Leaves the retired sites whose nodes have stopped out of all further turns, until they send a frame again. */
    void deactivateSilent(Predicate<FleetSite> isRetired, Now now);
}
