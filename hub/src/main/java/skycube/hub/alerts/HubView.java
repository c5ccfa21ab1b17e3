package skycube.hub.alerts;

import java.util.Map;

/**
 * What the hub knows beside an answer, at the moment at which a rule judges it. All times are the cluster's.
 *
 * @param twinCoveredUntil this hub was down or cut off until then, and leaves what was over by then to the other hub. It is
 *     the least long if there is no other hub in reach.
 * @param heardAt by site, when it was last heard, if it has been
 */
record HubView(long time, long twinCoveredUntil, Map<String, Long> heardAt) {
    HubView later(long millis) {
        return new HubView(time + millis, twinCoveredUntil, heardAt);
    }
}
