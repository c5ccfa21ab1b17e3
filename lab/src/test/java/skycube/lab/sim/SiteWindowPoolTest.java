package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.JudgedQueries.LISTING;
import static skycube.lab.sim.JudgedQueries.PERCENTILES;
import static skycube.lab.sim.JudgedQueries.TOP;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.HeapSizeEstimator;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.site.LeaseRequest;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.testing.Slow;
import skycube.wire.Endpoint;

/** A site whose heap has no room for an outbox for every open window. */
class SiteWindowPoolTest {
    /** It has room for 150 outboxes, and for 112 open ones. */
    private static final long POOL_BYTES = 300_000;

    private final List<Object> uplinks = new ArrayList<>();
    private final TwoHubs hubs = new TwoHubs(withSmallPools(), 1, new TrafficSettings(20, 100, 0.5, false, 45));
    private final JudgedQueries queries = new JudgedQueries(hubs);
    private final SimulatedSite site = hubs.world().sites().getFirst();

    @Slow
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeldSealKeepsFewOutboxesAndLeavesPresentWindowsFreshAndEveryFinalRight(boolean restarts) throws Exception {
        queries.put("listing", LISTING, 5, 5);
        queries.put("top", TOP, 5, 5);
        queries.put("percentiles", PERCENTILES, 5, 5);
        hubs.keepWatched(EAST, "listing");
        hubs.runUntil(70);
        site.setProducerWait(900_000);
        assertThat(site.changeLease(new LeaseRequest.Renew("shipper", 0, at(70), "edge", at(70))))
                .isTrue();

        hubs.runUntil(440);
        if (restarts) {
            restartSite();
        }
        hubs.runUntil(482);

        assertThat(hubs.isFinal(EAST, "listing", 100)).isFalse();
        assertThat(outboxes()).isLessThanOrEqualTo(150);
        assertIsFreshAndRight("listing", 475);
        assertThat(site.changeLease(new LeaseRequest.End("shipper"))).isTrue();
        hubs.run(90);
        queries.assertFinalAndRightUpTo(480);
    }

    @Slow
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theQueriesWithTheMostWindowsGiveWayToTheOthersAndStillBecomeFinal(boolean restarts) throws Exception {
        queries.put("long-top", TOP, 300, 5);
        queries.put("long-percentiles", PERCENTILES, 300, 5);
        queries.put("long-count", JudgedQueries.LISTING_OF_DOMAINS.havingAtLeast(3), 300, 5);
        queries.put("short", LISTING, 10, 5);
        hubs.keepWatched(EAST, "short");

        hubs.runUntil(380);
        if (restarts) {
            restartSite();
        }
        hubs.runUntil(422);

        assertThat(outboxes()).isLessThanOrEqualTo(150);
        assertIsFreshAndRight("short", 415);
        queries.assertFinalAndRightUpTo(390);
    }

    @Test
    void aWindowThatWithholdsNothingHasNoTables() throws Exception {
        queries.put("count", LISTING, 60, 5);
        hubs.keepWatched(EAST, "count");

        hubs.runUntil(150);

        assertThat(outboxes()).isGreaterThanOrEqualTo(12);
        assertThat(instancesOf("ColdGroups")).isLessThan(3);
    }

    private void restartSite() {
        hubs.stopSite(0);
        uplinks.clear();
        site.nodes().forEach(SimulatedNode::start);
    }

    private void assertIsFreshAndRight(String query, int second) {
        Answer answer = hubs.answer(EAST, query, second);
        assertThat(answer.missing()).isEmpty();
        var _ = queries.check(query, answer);
    }

    private long outboxes() throws ClassNotFoundException {
        return instancesOf("WindowOutbox");
    }

    private long instancesOf(String name) throws ClassNotFoundException {
        return HeapSizeEstimator.of(uplinks).instancesOf(Class.forName(Uplink.class.getPackageName() + "." + name));
    }

    private TestHooks withSmallPools() {
        return new TestHooks() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return Tampering.replace(
                        parts, OutboxBudget.class, new OutboxBudget(Long.MAX_VALUE, () -> Long.MAX_VALUE, POOL_BYTES));
            }

            @Override
            public Endpoint endpoint(Endpoint endpoint) {
                if (endpoint instanceof Uplink) {
                    uplinks.add(endpoint);
                }
                return endpoint;
            }
        };
    }
}
