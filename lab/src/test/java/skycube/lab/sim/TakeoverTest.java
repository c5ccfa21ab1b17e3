package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;
import skycube.testing.Slow;

/** A site loses its leader, and its loads take time. The simulator checks every answer, and the 15 s. */
@Execution(ExecutionMode.CONCURRENT)
class TakeoverTest {
    /** If each view read each pane by itself, these loads would take 14 s. */
    @Test
    @Slow
    void manyUnlikeViewsStayFresh() {
        StandingQuery[] customers = IntStream.range(0, 60)
                .mapToObj(least -> StandingQuery.of(
                        QueryModel.by("status", SelectedValue.HITS)
                                .where(Where.records("bytes > " + least, hit -> hit.bytes() > least)),
                        60))
                .toArray(StandingQuery[]::new);

        Recording.of(Scenario.calm(new TrafficSettings(10, 30, 1.1, false, 12), customers)
                .with(Fault.Kind.SLOW_LOADS, 0, 60, 80, 20_000)
                .with(Fault.Kind.KILL_LEADER, 0, 118, 10, 0));
    }

    /** The window is still open at the first of these seconds, and has just been sealed at the second. */
    @ParameterizedTest
    @ValueSource(ints = {118, 124})
    @Slow
    void aFloodedWindowIsCoveredLongBeforeItsPanesCouldBeRead(int killSecond) {
        var top = StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS).first(20, QueryModel.Order.DESC), 60);

        Recording.of(Scenario.calm(new TrafficSettings(50, 300, 1.1, false, 100), top)
                .with(Fault.Kind.FLOOD, 0, 65, 50, 400)
                .with(Fault.Kind.SLOW_LOADS, 0, 60, 80, 40_000)
                .with(Fault.Kind.KILL_LEADER, 0, killSecond, 10, 0));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    @Slow
    void everyPromiseHoldsThroughRandomFaultsWhileLoadsAreSlowAndFollowersRehearse(long seed) {
        assertThat(Simulation.run(Scenario.of(seed).withSlowTakeovers()).report())
                .isEmpty();
    }
}
