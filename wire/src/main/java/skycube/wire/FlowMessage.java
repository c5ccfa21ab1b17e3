package skycube.wire;

import java.util.List;
import skycube.cube.Span;

/** The messages that tell a site how much a hub can take. {@link FlowMessageFormats} has their bytes. */
public sealed interface FlowMessage extends Message {
    /**
     * From a hub to its sites, whenever it changes.
     *
     * @param relays whether it reaches the other hub, with room to spare
     * @param neededFrom the hub has final answers for all of this site's windows that start before this
     * @param knowsAllQueries whether the site has been given every query that either hub has acknowledged, and every fleet
     * @param pace in bytes a second, this site's share of the backlog that the hub can take
     * @param openPace the most of that which may go to open windows. Those stay in memory until the hub says they are full.
     * @param full windows of which the hub can hold no more small groups, so that they must wait to be asked for
     */
    record FlowControl(
            boolean relays, long neededFrom, boolean knowsAllQueries, long pace, long openPace, List<Full> full)
            implements FlowMessage {}

    record Full(long view, Span window) {}
}
