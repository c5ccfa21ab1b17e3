package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;

final class HubWindowTest {
    private final HubWindow window = new HubWindow();

    @Test
    void itShrinksToWhatTheHubWorksOffInTwoSeconds() {
        window.onAcknowledged(200_000, 2_000, at(2_000));
        assertThat(window.bytes()).isEqualTo(HubWindow.UNLIMITED);

        window.onAcknowledged(200_000, 4_000, at(4_000));

        assertThat(window.bytes()).isEqualTo(200_000);
    }

    @Test
    void aPauseOfAHubThatHadLittleToDoSetsNoLimit() {
        window.onAcknowledged(500_000, 300, at(1_000));

        window.onAcknowledged(5_000, 4_000, at(9_000));

        assertThat(window.bytes()).isEqualTo(HubWindow.UNLIMITED);
    }

    @Test
    void itGrowsByWhatTheHubTakesAtOnce() {
        window.onAcknowledged(100_000, 10_000, at(10_000));
        assertThat(window.isSmallest()).isTrue();

        window.onAcknowledged(50_000, 0, at(10_100));

        assertThat(window.bytes()).isEqualTo(100_000);
    }

    private static Now at(long millis) {
        return new Now(millis, millis);
    }
}
