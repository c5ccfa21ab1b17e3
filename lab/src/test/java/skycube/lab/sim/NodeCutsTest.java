package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.testing.Slow;

/** A site has a link while any of its nodes can reach a hub. Every run checks the 15 s from receipt to coverage. */
@Execution(CONCURRENT)
class NodeCutsTest {
    private static final Scenario CALM = Scenario.calm(
            new TrafficSettings(10, 300, 1.1, false, 45), ThreeFailuresTest.ERRORS, ThreeFailuresTest.TOP);

    @ParameterizedTest
    @EnumSource(
            names = {
                "CUT_LEADER_FROM_HUBS",
                "CUT_LEADERS_WAY_TO_HUBS",
                "CUT_HUBS_WAY_TO_LEADER",
                "CUT_TWO_NODES_FROM_HUBS"
            })
    @Slow
    void aSiteStaysFreshWhileAFollowerHasAWay(Fault.Kind kind) {
        // The cut begins in each second of the refresh, at sites with different round trips.
        IntStream.range(0, 15).forEach(run -> assertNeverMissing(CALM.with(kind, run % 3, 20 + run % 5, 90, 0)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    @Slow
    void aHubThatNeitherTheLeaderNorTheOtherHubCanReachStaysFresh(int hub) {
        assertNeverMissing(CALM.with(Fault.Kind.CUT_HUB_LINK, 0, 10, 100, 0)
                .with(Fault.Kind.CUT_LEADER_FROM_ONE_HUB, 0, 30, 70, hub));
    }

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomCutsAmongOtherFaults() {
        assertThat(LongStream.rangeClosed(1, 60)
                        .parallel()
                        .mapToObj(seed -> Simulation.run(Scenario.of(Scenario.SEEDS_WITHOUT_NODE_CUTS + seed)))
                        .flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
    }

    private static void assertNeverMissing(Scenario scenario) {
        assertThat(Recording.of(scenario).live("q0", 50, 90))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().missing().isEmpty());
    }
}
