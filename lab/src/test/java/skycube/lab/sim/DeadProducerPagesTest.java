package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.site.LeaseRequest;
import skycube.testing.KnownBug;
import skycube.wire.AlertRule;
import skycube.wire.QueryDefinition;

/** The producer "old" of s0 dies at second 10, and is overdue from second 40. A rule is true of the records that s0 has from second 80 to 100. */
class DeadProducerPagesTest implements TestHooks {
    private final TwoHubs hubs = new TwoHubs(this, 3, new TrafficSettings(20, 3, 0, false, 45));
    private final SimulatedSite site = hubs.world().sites().getFirst();
    private final List<Boolean> pageChanges = PageChanges.of(hubs);

    @BeforeEach
    void letOneProducerDie() {
        String sql = "SELECT count(*) AS n FROM requests WHERE site = 's0' HAVING count(*) > 20";
        var rule = Optional.of(new AlertRule(0, new TreeMap<>()));
        var request = new QueryRequest("rule", sql, 5_000, 5_000, 2_000, false, OptionalLong.empty(), "test", rule);
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        site.setProducerWait(30_000);
        renewAt(10, "old");
    }

    @Test
    void aProducerThatDiedLongBeforeHoldsNoPage() {
        hubs.runUntil(120);

        assertThat(pageChanges).containsExactly(true, false);
    }

    @Test
    @KnownBug(value = "a row counts as true from the start of its first window", failsWith = "the page's changes")
    void aProducerThatDiedLongBeforeHoldsNoPageOfASlidingRule() {
        QueryDefinition tumbling = hubs.hub(EAST).definition("rule").orElseThrow();
        hubs.call(EAST, (hub, now) -> hub.delete("rule", OptionalLong.empty(), now));
        var request = new QueryRequest(
                "rule", tumbling.sql(), 60_000, 5_000, 2_000, false, OptionalLong.empty(), "test", tumbling.alert());
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        renewAt(35, "old");

        hubs.runUntil(110);
        assertThat(pageChanges).containsExactly(true);
        hubs.runUntil(220);

        assertThat(pageChanges).as("the page's changes").containsExactly(true, false);
    }

    /** The site's seals pass over one producer throughout, so its marks do not show the change. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatDiesInTheIncidentHoldsItsPageAlthoughTheOlderLeaseIsEndedMeanwhile(boolean isCutOff) {
        renewAt(99, "new");
        hubs.runUntil(110);
        if (isCutOff) {
            hubs.separate("s0", "east", "west");
        }
        assertThat(site.changeLease(new LeaseRequest.End("old"))).isTrue();
        hubs.runUntil(160);
        hubs.join("s0", "east", "west");

        requirePageUntilEndOf("new");
    }

    @Test
    void aProducerThatComesBackForAMomentOfTheIncidentHoldsItsPage() {
        renewAt(99, "old");

        requirePageUntilEndOf("old");
    }

    private void renewAt(int second, String producer) {
        hubs.runUntil(second);
        long time = TwoHubs.at(second);
        assertThat(site.changeLease(new LeaseRequest.Renew(producer, 0, time, "edge", time)))
                .isTrue();
    }

    private void requirePageUntilEndOf(String producer) {
        hubs.runUntil(220);
        assertThat(pageChanges).containsExactly(true);

        assertThat(site.changeLease(new LeaseRequest.End(producer))).isTrue();
        hubs.run(20);
        assertThat(pageChanges).containsExactly(true, false);
    }

    @Override
    public boolean isIdle(String name, long time) {
        return name.equals("s0") && (time < TwoHubs.at(80) || time >= TwoHubs.at(100));
    }
}
