package skycube.site.uplink;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.Feature;
import skycube.wire.FlowMessage.Lateness;
import skycube.wire.Session;

/** Tells each hub the site's lateness, at the start of a session and after a change. A hub passes it on to the other. */
final class LatenessReporter {
    /** A raised lateness is repeated, for a hub that has started anew and hears the site only through the other. */
    private static final long REPEAT_MILLIS = 60_000;

    private record Told(Session session, long millis, long at) {}

    private final Map<String, Told> toldByHub = new HashMap<>();

    void poll(long millis, List<HubConnection> hubs, Catalog catalog, Now now) {
        if (catalog.fleet().filter(Feature.SITE_LATENESS::isOnIn).isEmpty()) {
            return;
        }
        for (HubConnection hub : hubs) {
            if (hub.isUp() && hub.session() instanceof Session session && !knows(hub.hub(), session, millis, now)) {
                session.send(new Lateness(millis), now);
                toldByHub.put(hub.hub(), new Told(session, millis, now.elapsed()));
            }
        }
    }

    private boolean knows(String hub, Session session, long millis, Now now) {
        return toldByHub.get(hub) instanceof Told told
                && told.session == session
                && told.millis == millis
                && (millis <= ClusterLayout.Site.DEFAULT_LATENESS_MILLIS || now.since(told.at) < REPEAT_MILLIS);
    }
}
