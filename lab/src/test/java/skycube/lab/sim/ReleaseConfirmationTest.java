package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.hub.fleet.ChangeOutcome;

class ReleaseConfirmationTest {
    private final TwoHubs hubs = new TwoHubs(new UnconfirmedRelease(), 1);

    @Test
    void aConfirmationThatHasTimedOutIsNeitherDeniedNorCarriedOutLater() {
        hubs.run(10);
        hubs.separate("s0", "east", "west");
        assertThat(confirm(Optional.empty())).asString().contains("Unsettled", "may still take effect");
        assertThat(confirm(Optional.of("s0 is unheard")))
                .asString()
                .contains("Unsettled")
                .doesNotContain("nothing has changed");

        hubs.run(20);
        hubs.join("s0", "east", "west");
        hubs.run(40);
        assertThat(hubs.hub(EAST).fleet().format()).isEqualTo(9);
        assertThat(confirm(Optional.of("s0 is older"))).asString().contains("Refused", "nothing has changed");
        assertThat(confirm(Optional.empty())).isInstanceOf(ChangeOutcome.Made.class);
    }

    private ChangeOutcome confirm(Optional<String> objection) {
        return hubs.call(EAST, (hub, now) -> hub.confirmFormat(10, objection, now));
    }
}
