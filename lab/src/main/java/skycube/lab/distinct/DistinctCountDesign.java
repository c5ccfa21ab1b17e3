package skycube.lab.distinct;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;

/** One way for sites and a hub to count a window's distinct IPv4 addresses. */
interface DistinctCountDesign {
    /** The count surely lies in this closed range. */
    record Bounds(long low, long high) {}

    /** @param hitsBySite for each site, the hits of each address since the last refresh */
    Bounds refresh(List<Int2IntMap> hitsBySite);

    /** Ends the window, and returns its exact count. */
    long seal();

    /** What has crossed all links so far, in both directions. */
    long bytes();
}
