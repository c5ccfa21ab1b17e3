package skycube.hub.answers;

/** How sure a hub is that it has missed no change of the fleet. */
public enum FleetCertainty {
    /** It makes no final answer, and gives no open one that uses a site's region. */
    UNKNOWN,
    /** The other hub has the same fleet, but both have it from sites that may have missed a change. It makes no final answer. */
    SHARED,
    PROVED
}
