package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.KILL_HUB;
import static skycube.lab.sim.Fault.Kind.SQUEEZE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** Every site is flooded with long names while its link has a tenth of its capacity, and a hub is killed meanwhile. */
@Execution(CONCURRENT)
class FloodedLinksTest {
    private static final int SQUEEZED_SECONDS = 35;

    /**
     * The hub returns during the flood, which the short case does not cover. It is off because it took 333 s by itself. Turn it on
     * after a change to how floods are sent or evaluated, as CONTRIBUTING.md shows. See journal/bugs/0.1.0/long-flood-test.md.
     */
    @Test
    @EnabledIfSystemProperty(named = "test.long", matches = "true")
    void thresholdsOverAFloodOnThinLinksStayFreshThroughTheLossOfAHub() {
        assertThresholdsStayFreshInAFloodOf(35);
    }

    @Test
    @Slow
    void thresholdsStayFreshWhenAHubIsLostInTheLastSecondsOfAFlood() {
        assertThresholdsStayFreshInAFloodOf(15);
    }

    private static void assertThresholdsStayFreshInAFloodOf(int seconds) {
        StandingQuery[] queries = IntStream.range(0, 8)
                .mapToObj(n -> StandingQuery.of(
                        QueryModel.by("domain", SelectedValue.HITS).havingAtLeast(1 + n % 2), 5 + 5 * n))
                .toArray(StandingQuery[]::new);
        var scenario = Scenario.calm(new TrafficSettings(30, 5_000, 1.1, false, 170), queries)
                .with(KILL_HUB, 0, 30, 10, 0);

        assertThat(Simulation.run(floodedOnThinLinks(scenario, 20, seconds, 1_000))
                        .report())
                .isEmpty();
    }

    @Test
    @Slow
    void aTopListOverAFloodOnThinLinksStaysNarrowThroughAHubsRestart() {
        assertTopListStaysNarrow(0, 80, 65);
    }

    /** Most of these runs show the bug, and the first that does ends the test. So no change of timing makes it pass by luck. */
    @Test
    @KnownBug(
            value = "a top list is wide if a hub is lost soon after a flood has begun",
            failsWith = "BOUNDS_ARE_OF_USE")
    @Slow
    void aTopListStaysNarrowWhenAHubIsLostSoonAfterAFloodHasBegun() {
        for (int seed = 8; seed < 24; seed++) {
            assertTopListStaysNarrow(seed, 86 - seed % 4, 77);
        }
    }

    private static void assertTopListStaysNarrow(long seed, int hubLostAt, int floodFrom) {
        var top = StandingQuery.of(
                QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(100, QueryModel.Order.DESC), 60);
        Scenario calm = Scenario.calm(new TrafficSettings(30, 5_000, 1.1, false, 400), top);
        var scenario = new Scenario(
                        seed, calm.sites(), calm.load(), calm.memoryBytes(), calm.queries(), List.of(), List.of())
                .with(KILL_HUB, 0, hubLostAt, 8, 0);

        assertThat(Simulation.run(floodedOnThinLinks(scenario, floodFrom, 35, 600))
                        .report())
                .isEmpty();
    }

    private static Scenario floodedOnThinLinks(Scenario calm, int fromSecond, int floodSeconds, int keysPerSecond) {
        Scenario scenario = calm;
        for (int site = 0; site < calm.sites(); site++) {
            scenario = scenario.with(FLOOD, site, fromSecond, floodSeconds, keysPerSecond)
                    .with(SQUEEZE, site, fromSecond, SQUEEZED_SECONDS, 0);
        }
        return scenario;
    }
}
