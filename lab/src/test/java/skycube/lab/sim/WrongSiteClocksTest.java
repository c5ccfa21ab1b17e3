package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.site.LeaseRequest;

/** Clocks go wrong at second 30, while the producers' stay right. */
@Execution(CONCURRENT)
class WrongSiteClocksTest {
    @ParameterizedTest(name = "{0} sites, {1} nodes, {2} ms")
    @CsvSource({"2, 3, -120000", "3, 3, -3600000", "3, 2, -120000", "3, 3, -12000"})
    void aSiteThatIsBehindIsNamedAndDelaysNoFinal(int sites, int nodes, long offMillis) {
        TwoHubs hubs = TwoHubs.countingAll(sites);
        hubs.runUntil(30);
        setClocks(hubs, 1, nodes, offMillis);

        for (int start = 25; start < 120; start += 5) {
            hubs.runUntil(start + 5 + 30);
            assertThat(hubs.isFinal(WEST, "all", start))
                    .as("final from second %d", start)
                    .isTrue();
        }
        assertThat(warnings(hubs)).hasSize(2).allMatch(warning -> warning.contains("s1") && warning.contains("behind"));
        setClocks(hubs, 1, 3, 0);
        hubs.run(12);
        assertThat(warnings(hubs)).isEmpty();
    }

    @Test
    void aSiteThatIsAheadIsNamed() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.producer(1).setQuiet(true);
        hubs.runUntil(30);
        setClocks(hubs, 1, 3, 12_000);
        hubs.run(20);

        assertThat(warnings(hubs)).hasSize(2).allMatch(warning -> warning.contains("s1") && warning.contains("ahead"));
    }

    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {1, 2, 3})
    void neitherOneNodesClockNorBothHubsHaveASiteSealEarly(int sites) {
        TwoHubs hubs = TwoHubs.countingAll(sites);
        hubs.runUntil(30);
        setClocks(hubs, 0, 1, 120_000);
        assertNothingIsSealedEarly(hubs);
        assertThat(warnings(hubs)).isEmpty();

        setClocks(hubs, 0, 3, 0);
        hubs.run(10);
        hubs.world().hubs().forEach(hub -> hub.machine().setClockOff(120_000));
        assertNothingIsSealedEarly(hubs);
    }

    /** A seal that is held looks like that of slow clocks, so the site is told the time. */
    @Test
    void aHubThatIsAheadByTooLittleToBeOutvotedHasNoSiteSealEarly() {
        TwoHubs hubs = TwoHubs.countingAll();
        SimulatedSite site = hubs.world().sites().getFirst();
        hubs.runUntil(30);
        hubs.machine(WEST).kill();
        hubs.machine(EAST).machine().setClockOff(4_500);
        assertThat(site.changeLease(new LeaseRequest.Renew("edge", 0, TwoHubs.at(30), "edge", TwoHubs.at(30))))
                .isTrue();
        hubs.runUntil(60);
        assertThat(site.changeLease(new LeaseRequest.End("edge"))).isTrue();

        assertNothingIsSealedEarly(hubs);
    }

    private static void assertNothingIsSealedEarly(TwoHubs hubs) {
        for (int second = 0; second < 60; second++) {
            hubs.run(1);
            long now = hubs.world().timeline().now();
            assertThat(hubs.world().sites())
                    .allMatch(site -> site.log().sealPosition(now).isEmpty());
        }
    }

    /** With one node it is the leader, and with two the followers. */
    private static void setClocks(TwoHubs hubs, int number, int nodes, long offMillis) {
        SimulatedSite site = hubs.world().sites().get(number);
        SimulatedNode leader = site.leader().orElseThrow();
        site.nodes().stream()
                .filter(node -> nodes == 3 || node.equals(leader) == (nodes == 1))
                .forEach(node -> node.machine().setClockOff(offMillis));
    }

    private static List<String> warnings(TwoHubs hubs) {
        return Stream.of(EAST, WEST)
                .flatMap(hub -> hubs.status(hub).sites().stream())
                .flatMap(site -> site.clockWarning().stream())
                .toList();
    }
}
