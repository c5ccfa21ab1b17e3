package skycube.hub.links;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import skycube.cube.Now;
import skycube.hub.model.HubDependencies;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.Message;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.SignedEntry;

/**
 * Decides which sites get a session, and deals with the others: those that were never added, and those that have left both the fleet's
 * service and this hub's topology. Such a site is shown the fleet, from which it learns that its records would not count. It sees no
 * query or lookup. The hub then stays silent, so the site hangs up after some seconds and asks again.
 */
final class SiteAdmission {
    private static final String REFUSAL =
            "the fleet does not have this site in service. If it is new, add it with `skycube apply site`";

    private final HubDependencies parts;
    private final SiteReceiverRegistry sites;
    private final Set<Connection> turnedAway = new HashSet<>();

    /** By site. */
    private final Map<String, SignedEntry> offeredFleets = new LinkedHashMap<>();

    SiteAdmission(HubDependencies parts, SiteReceiverRegistry sites) {
        this.parts = parts;
        this.sites = sites;
    }

    boolean admits(String site, Now now) {
        return parts.layout().site(site).isPresent()
                || sites.isStillNeeded(site)
                || sites.fleet()
                        .site(site)
                        .filter(member -> member.isInServiceAt(Math.max(member.since(), sites.latestTime(now))))
                        .isPresent();
    }

    /** Whether that connection has had its greeting from {@link #onMessageOfOutsider}, so that no session can begin on it. */
    boolean wasTurnedAway(Connection connection) {
        return turnedAway.contains(connection);
    }

    void onMessageOfOutsider(Connection from, Message message, Catalog catalog, Now now) {
        if (message instanceof SessionMessage.Hello && turnedAway.add(from)) {
            Catalog fleetAlone =
                    Catalog.EMPTY.with(catalog.signedFleet().stream().toList());
            var session = new Session(from, parts.name(), 0, fleetAlone, false, now);
            session.handle(message);
            session.offer(fleetAlone, true, now);
            session.send(new SessionMessage.Refused(REFUSAL), now);
        } else if (message instanceof CatalogMessage.Definitions(var entries, var _)
                && sites.fleet().isDraft()) {
            entries.stream()
                    .filter(signed -> signed.entry() instanceof Fleet)
                    .forEach(signed -> offeredFleets.put(from.peer(), signed));
        }
    }

    /** An emptied hub knows only the sites of its file. The others can show it a fleet, signed by a hub, that lists them. */
    List<SignedEntry> takeProvedFleets() {
        List<SignedEntry> proved =
                offeredFleets.values().stream().filter(parts.signer()::verifies).toList();
        offeredFleets.clear();
        return proved;
    }

    void onClose(Connection connection) {
        turnedAway.remove(connection);
    }
}
