package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Session;
import skycube.wire.SessionMessage;

/** The hub greets on every route, and sooner on the direct one. */
final class RouteSelectorTest {
    private long congestionMillis;
    private final List<FakeConnection> dialed = new ArrayList<>();
    private final RouteSelector routes = new RouteSelector(
            "fra",
            "east",
            _ -> dial("direct", 500 + congestionMillis),
            new TreeMap<>(Map.of("fra-2", _ -> dial("tunnel", 1_000 + congestionMillis))));
    private long time;

    @Test
    void noFollowerIsAskedWhileTheDirectRouteWorksOrIsOnlyReset() {
        routes.restart(0, now());
        run(10_000, false);
        hubHangsUp();
        run(10_000, false);

        assertThat(dialed).extracting(connection -> connection.route).containsExactly("direct", "direct");
    }

    @Test
    void aRouteThatGreetsButCarriesNoFrameIsLeftForAMinute() {
        routes.restart(0, now());
        run(10_000, false);
        hubHangsUp();
        run(1_200, true);
        assertThat(routeInUse()).isEqualTo("tunnel");

        run(55_000, false);
        assertThat(routeInUse()).isEqualTo("tunnel");
        run(10_000, false);
        assertThat(routeInUse()).isEqualTo("direct");
        assertThat(dialed).filteredOn(connection -> !connection.isClosed).hasSize(1);
    }

    @Test
    void ifItStallsAgainItIsLeftUntilTheTunnelFails() {
        routes.restart(0, now());
        run(10_000, false);
        hubHangsUp();
        run(1_200, true);
        run(68_000, false);
        hubHangsUp();
        run(1_200, true);

        run(3_600_000, false);
        assertThat(routeInUse()).isEqualTo("tunnel");

        hubHangsUp();
        run(1_000, false);
        assertThat(routeInUse()).isEqualTo("direct");
    }

    @Test
    void aHubThatHangsUpBecauseThisNodeWasPausedIsDialedDirectlyAgain() {
        routes.restart(0, now());
        run(10_000, false);
        time += 3_000;
        run(100, true);
        hubHangsUp();
        run(1_200, true);

        assertThat(dialed).extracting(connection -> connection.route).containsExactly("direct", "direct");
    }

    @Test
    void aHandshakeThatIsSlowIsNotGivenUp() {
        congestionMillis = 8_500;
        routes.restart(0, now());
        run(9_200, false);

        assertThat(dialed).filteredOn(connection -> !connection.isClosed).containsExactly(dialed.getFirst());
        assertThat(routeInUse()).isEqualTo("direct");
    }

    @Test
    void aHandshakeThatIsStuckDelaysNoOtherAndEndsInTime() {
        congestionMillis = 3_600_000;
        routes.restart(0, now());
        run(600_000, false);
        assertThat(dialed).filteredOn(connection -> !connection.isClosed).hasSizeLessThan(9);

        congestionMillis = 0;
        run(7_000, false);
        assertThat(routes.session()).isNotNull();
    }

    private void run(long millis, boolean isStalled) {
        for (long end = time + millis; time < end; time += 50) {
            for (FakeConnection connection : dialed) {
                if (time == connection.greetsAt && routes.sessionOn(connection) instanceof Session session) {
                    session.handle(new SessionMessage.Hello("east", 0, 0, 0, false));
                }
            }
            routes.poll(1, Catalog.EMPTY, false, isStalled, now());
        }
    }

    private void hubHangsUp() {
        routes.hangUp(requireNonNull(routes.session()).connection(), now());
    }

    private String routeInUse() {
        return ((FakeConnection) requireNonNull(routes.session()).connection()).route;
    }

    private Connection dial(String route, long handshakeMillis) {
        dialed.add(new FakeConnection(route, time + handshakeMillis));
        return dialed.getLast();
    }

    private Now now() {
        return new Now(time, time);
    }

    private final class FakeConnection implements Connection {
        final String route;
        final long greetsAt;
        boolean isClosed;

        FakeConnection(String route, long greetsAt) {
            this.route = route;
            this.greetsAt = greetsAt;
        }

        @Override
        public String peer() {
            return "east";
        }

        @Override
        public void send(byte[] message) {}

        @Override
        public void close() {
            isClosed = true;
        }

        @Override
        public long heardAt() {
            return time < greetsAt ? Now.LONG_AGO : time;
        }
    }
}
