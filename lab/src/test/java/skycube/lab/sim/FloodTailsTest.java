package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** Faults while the tails of a flooded window cross thin links. The simulator checks every answer, and the 15 s. */
@Execution(ExecutionMode.CONCURRENT)
class FloodTailsTest {
    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE);
    private static final int NAMES_PER_SECOND = 600;
    private static final int FLOOD_SECONDS = 50;

    /** Each name has so many random bytes, and no code can make it much shorter. */
    private static final int NAME_BYTES = 30;

    private static final long TAIL_BYTES = (long) NAME_BYTES * NAMES_PER_SECOND * FLOOD_SECONDS;

    /** The tail takes about a minute and a half on this link, from the window's end at second 120. */
    private static final int STARVED_BYTES_PER_SECOND = 10_000;

    @Test
    @Slow
    void aNewLeaderGoesOnWithATailWhereTheOldOneStopped() {
        assertTailCrossesOnce(flooded().with(Fault.Kind.KILL_LEADER, 0, 170, 5, 0));
    }

    @Test
    @Slow
    void aLeaderThatIsKilledJustAfterAFloodedWindowCostsNoSecondTail() {
        assertTailCrossesOnce(flooded().with(Fault.Kind.KILL_LEADER, 0, 123, 5, 0));
    }

    @ParameterizedTest
    @CsvSource({"KILL_HUB, 0", "KILL_HUB, 1", "WIPE_HUB, 1"})
    @Slow
    void aHubsReturnStartsNoTailOver(Fault.Kind fault, int hub) {
        assertTailCrossesOnce(flooded().with(fault, hub, 170, 10, 0));
    }

    private static Scenario flooded() {
        return Scenario.calm(new TrafficSettings(200, 300, 1.1, false, NAME_BYTES), StandingQuery.of(LISTING, 60))
                .with(Fault.Kind.FLOOD, 0, 70, FLOOD_SECONDS, NAMES_PER_SECOND)
                .with(Fault.Kind.STARVE, 0, 70, 200, STARVED_BYTES_PER_SECOND);
    }

    private static void assertTailCrossesOnce(Scenario scenario) {
        var hubs = new SmallHubs();

        var run = Recording.of(scenario, hubs);

        assertThat(run.seen())
                .anyMatch(seen -> seen.answer().isFinal()
                        && seen.answer().rows().count() > NAMES_PER_SECOND * FLOOD_SECONDS * 9 / 10);
        assertThat(hubs.bytesFromFloodedSite).isLessThan(TAIL_BYTES * 13 / 10);
    }

    private static final class SmallHubs implements TestHooks {
        long bytesFromFloodedSite;

        @Override
        public HubDependencies hub(HubDependencies parts) {
            return Tampering.replace(parts, HubCapacity.class, new HubCapacity(5_000, 2_000_000));
        }

        @Override
        public void onSend(String from, String to, byte[] message, long now) {

            bytesFromFloodedSite += from.equals("s0") ? message.length : 0;
        }
    }
}
