package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** West has lost its disk, and only east has a large final answer. Copying it takes longer than the hubs ever run undisturbed. */
@Slow
final class InterruptedCopiesTest {
    private static final int SECOND = 60;

    @ParameterizedTest(name = "hub {0} is paused again and again")
    @ValueSource(ints = {EAST, WEST})
    void aCopyGoesOnFromWhereItWas(int paused) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 1, new TrafficSettings(2_000, 200_000, 0.1, false, 125));
        var request = new QueryRequest(
                "q",
                "SELECT domain, sum(bytes) AS b FROM requests GROUP BY domain",
                60_000,
                60_000,
                5_000,
                false,
                OptionalLong.empty(),
                "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.runUntil(150);
        Answer original = hubs.answer(EAST, "q", SECOND);
        assertThat(original.isFinal()).isTrue();
        hubs.stopSite(0);
        hubs.world().network().setRate("east", "west", 20_000);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(15);

        for (int round = 0; round < 20; round++) {
            hubs.machine(paused).machine().pause();
            hubs.run(6);
            hubs.machine(paused).machine().resume();
            hubs.run(12);
        }
        hubs.machine(EAST).kill();
        hubs.run(15);

        assertThat(hubs.isFinal(WEST, "q", SECOND)).isTrue();
        assertThat(rowsOf(hubs.answer(WEST, "q", SECOND)).equals(rowsOf(original)))
                .as("the copy is the same")
                .isTrue();
    }

    private static List<?> rowsOf(Answer answer) {
        return answer.rows().page(0, (int) answer.rows().count());
    }
}
