package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Dialing;
import skycube.wire.LogThrottle;
import skycube.wire.Session;

/**
 * Keeps the leader's session with one hub, directly or in a tunnel through one of the site's other nodes.
 *
 * <p>While there is no session, the routes race, and the first on which the hub greets is used. The direct route has a
 * head start, so the other nodes send nothing while it works. A route that has just stalled starts last instead, since
 * it may open again and still carry no frame. While a tunnel is in use, the direct route is tried and takes over.
 * Only frames can show that it works, and each such try delays them by seconds if it does not. So after one failed try, the tunnel
 * is kept for as long as it works.
 */
final class RouteSelector {
    private static final Logger LOG = LoggerFactory.getLogger(RouteSelector.class);
    /** A handshake and a greeting take three round trips. */
    private static final long HEAD_START_MILLIS = 2_000;

    private static final long TUNNEL_REDIAL_MILLIS = 2_000;
    /** A tunnel that opens this soon after the direct route stalled shows that neither the hub nor the link failed. */
    private static final long FAILOVER_MILLIS = 5_000;
    /** After a failover the direct route is left alone for this long. */
    private static final long DIRECT_REST_MILLIS = 60_000;

    /** A longer gap between polls means that this node did not run, which is enough to make a hub hang up. */
    private static final long PAUSE_MILLIS = 1_500;

    private static final class Route {
        final String description;
        final Dialing dialing;
        long dialsFrom = Now.LONG_AGO;

        Route(String description, Dialing dialing) {
            this.description = description;
            this.dialing = dialing;
        }
    }

    private final String hub;
    private final Route direct;
    /** The direct route comes first. */
    private final List<Route> routes = new ArrayList<>();

    private final LogThrottle changes = new LogThrottle();
    private @Nullable Route current;
    private long directStalledAt = Now.LONG_AGO;
    private long directTookOverAt = Now.LONG_AGO;
    private long polledAt = Now.LONG_AGO;
    private long pausedAt = Now.LONG_AGO;
    private boolean hasFailedOver;

    /** @param tunnels by the name of the node that they go through */
    RouteSelector(String site, String hub, Connection.Dialer dialer, SortedMap<String, Connection.Dialer> tunnels) {
        this.hub = hub;
        direct = new Route("directly", new Dialing(dialer, site, hub));
        routes.add(direct);
        tunnels.forEach((node, tunnel) -> routes.add(
                new Route("through " + node, Dialing.through(node, tunnel, site, hub, TUNNEL_REDIAL_MILLIS))));
    }

    @Nullable
    Session session() {
        return current == null ? null : current.dialing.session();
    }

    /** The session that runs on that connection, whether or not it is the one in use. */
    @Nullable
    Session sessionOn(Connection connection) {
        return routes.stream()
                .map(route -> route.dialing.sessionOn(connection))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    boolean isDirect() {
        return current == direct;
    }

    /** Whether the last poll found that the direct route had stalled for a reason that lies with this node alone. */
    boolean hasFailedOver() {
        return hasFailedOver;
    }

    /** @param isStalled whether the session in use has long left a frame unacknowledged */
    void poll(long term, Catalog catalog, boolean reachesOtherHub, boolean isStalled, Now now) {
        hasFailedOver = false;
        pausedAt = current != null && now.since(polledAt) > PAUSE_MILLIS ? now.elapsed() : pausedAt;
        polledAt = now.elapsed();
        if (current instanceof Route used) {
            boolean wasOpen = used.dialing.session() != null;
            used.dialing.poll(term, catalog, reachesOtherHub, now);
            if (used.dialing.session() == null) {
                // A stall just after a pause is this node's own, and says nothing about the route.
                onLost(used, (isStalled || wasOpen) && now.since(pausedAt) > FAILOVER_MILLIS, now);
            }
        }
        for (Route route : routes) {
            if (route != current && isWanted(route) && now.elapsed() >= route.dialsFrom) {
                route.dialing.poll(term, catalog, reachesOtherHub, now);
                if (route.dialing.session() != null) {
                    use(route, now);
                }
            }
        }
    }

    /** Gives up that connection, if it is on one of these routes. */
    void hangUp(Connection connection, Now now) {
        routes.forEach(route -> route.dialing.hangUp(connection, now));
    }

    /** The same as {@link #restart} without a pause, for a direct route that is taken to have failed. */
    void giveUpDirect(String remark, Now now) {
        direct.dialing.giveUp(remark, now);
        restart(0, now);
    }

    /** Gives up all connections, and begins a new race after the pause. */
    void restart(long pauseMillis, Now now) {
        current = null;
        directStalledAt = Now.LONG_AGO;
        for (Route route : routes) {
            route.dialing.hangUp(now);
            route.dialsFrom = now.elapsed() + pauseMillis + (route == direct ? 0 : HEAD_START_MILLIS);
        }
    }

    private boolean isWanted(Route route) {
        return current == null || route == direct;
    }

    private void onLost(Route lost, boolean hasStalled, Now now) {
        if (lost == direct && (!hasStalled || routes.size() == 1)) {
            restart(0, now);
            return;
        }
        current = null;
        directStalledAt = lost == direct ? now.elapsed() : Now.LONG_AGO;
        routes.forEach(route -> route.dialsFrom = now.elapsed() + (route == lost ? HEAD_START_MILLIS : 0));
    }

    private void use(Route winner, Now now) {
        String change = "Reports to " + hub + " go " + winner.description;
        if ((winner != direct || current != null) && changes.admits(change, now)) {
            LOG.info(change);
        }
        directTookOverAt = winner == direct && current != null ? now.elapsed() : directTookOverAt;
        current = winner;
        hasFailedOver = winner != direct && now.since(directStalledAt) < FAILOVER_MILLIS;
        if (hasFailedOver) {
            direct.dialing.hangUp(now);
            boolean hasFailedAgain = now.since(directTookOverAt) < DIRECT_REST_MILLIS;
            direct.dialsFrom = hasFailedAgain ? Long.MAX_VALUE : now.elapsed() + DIRECT_REST_MILLIS;
        }
        routes.stream().filter(route -> route != winner && route != direct).forEach(route -> route.dialing.hangUp(now));
    }
}
