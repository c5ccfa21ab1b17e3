package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.AlertRule;

/** An alert needs the records of s0, which is cut off while they stop. West restarts, s1 is cut off, and s0 returns. */
class RestartedHubPagesTest implements TestHooks {
    private final TwoHubs hubs = new TwoHubs(this, 4, new TrafficSettings(20, 3, 0, false, 45));
    private final List<Boolean> pageChanges = PageChanges.of(hubs);

    @ParameterizedTest
    @CsvSource({"100,0,3", "104,5,3", "107,1,6"})
    void aPageThatOneHubHasEndedStaysEnded(int restartAt, int cutAfter, int returnAfter) {
        String sql = "SELECT count(*) AS n FROM requests HAVING count(*) > 700";
        var rule = Optional.of(new AlertRule(0, new TreeMap<>()));
        var request = new QueryRequest("rule", sql, 10_000, 10_000, 2_000, false, OptionalLong.empty(), "test", rule);
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.runUntil(58);
        hubs.separate("s0", "east", "west");

        hubs.runUntil(restartAt);
        hubs.machine(WEST).kill();
        hubs.run(3);
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);
        hubs.run(cutAfter);
        hubs.separate("s1", "east", "west");
        hubs.run(returnAfter);
        hubs.join("s0", "east", "west");
        hubs.run(70);

        assertThat(pageChanges).containsExactly(true, false);
    }

    @Override
    public boolean isIdle(String site, long time) {
        return site.equals("s0") && time >= TwoHubs.at(60);
    }
}
