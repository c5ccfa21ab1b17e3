package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;

/** The simulator's random faults and operators, with listings that the sites report by panes. */
@Execution(CONCURRENT)
class SlidingPanesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 4);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyPromiseHoldsThroughFaults(long seed) {
        assertThat(Simulation.run(SlidingQueryScenarios.in(Scenario.of(seed))).report())
                .isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyPromiseHoldsWhileAnOperatorChangesTheFleet(long seed) {
        assertThat(Simulation.run(SlidingQueryScenarios.in(Scenario.operated(seed)))
                        .report())
                .isEmpty();
    }

    @Test
    @Slow
    void aQueryThatIsAddedLaterGetsTheWindowsOfItsPast() {
        var late = new StandingQuery(
                QueryModel.by("domain", SelectedValue.HITS),
                75_000,
                5_000,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH + 300_000,
                OptionalLong.of(VirtualTimeScheduler.EPOCH),
                OptionalLong.empty(),
                true);

        assertThat(Recording.of(Scenario.calm(new TrafficSettings(5, 300, 1.1, false, 45), late)
                                .with(Fault.Kind.KILL_LEADER, 0, 320, 5, 0))
                        .seen())
                .anyMatch(seen -> seen.answer().isFinal()
                        && seen.answer().window().start() == VirtualTimeScheduler.EPOCH + 20_000);
    }

    @ParameterizedTest(name = "back for {0} s")
    @ValueSource(ints = {2, 5})
    @Slow
    void windowsAreAnsweredThoughASiteLeavesAgainBeforeItHasSentThePanesOfALongOutage(int seconds) {
        Scenario scenario = SlidingQueryScenarios.in(Scenario.calm(new TrafficSettings(5, 300, 1.1, false, 45)))
                .with(Fault.Kind.OUTAGE, 0, 30, 250, 0)
                .with(Fault.Kind.OUTAGE, 0, 280 + seconds, 60, 0)
                .with(Fault.Kind.KILL_HUB, 0, 300, 3, 0);

        assertThat(Simulation.run(scenario).report()).isEmpty();
    }
}
