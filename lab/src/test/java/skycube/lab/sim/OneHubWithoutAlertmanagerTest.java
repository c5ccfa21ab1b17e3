package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.rule;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** Times are seconds into the simulation. */
@Slow
class OneHubWithoutAlertmanagerTest {
    @Test
    @KnownBug(value = "a hub is told only of windows from before its return", failsWith = "the pages afterwards")
    void itRepeatsNoPageThatTheOtherHubHasSentAndEnded() throws InterruptedException {
        var trial = new RuleTrial(second -> List.of(new Requests("shop", second / 10 == 6 ? 500 : 200, 1, 20)));
        trial.putAt(20, rule("errors", "SELECT domain FROM requests GROUP BY 1 HAVING max(status) >= 500", 10, 10, 0));
        trial.setReachesAlertmanager(EAST, false);
        trial.hubs().runUntil(200);
        assertThat(trial.pagesOf("errors")).hasSize(2);

        trial.setReachesAlertmanager(EAST, true);
        trial.hubs().runUntil(260);

        assertThat(trial.pagesOf("errors")).as("the pages afterwards").hasSize(2);
    }
}
