package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.testing.KnownBug;

class HubNeedsTest {
    private static final long DAY = 86_400_000;
    private static final long LEFT = 20_000 * DAY;

    @Test
    void aHubThatStaysAwayIsOwedNothingWhoseFinalAnswersHaveExpired() {
        assertThat(HubNeeds.from(List.of(LEFT, LEFT + 31 * DAY), 30 * DAY)).isEqualTo(LEFT);
        assertThat(HubNeeds.from(List.of(LEFT, LEFT + 40 * DAY), 30 * DAY)).isEqualTo(LEFT + 9 * DAY);
    }

    @Test
    @KnownBug("the site does not know that finals are kept from when their query was added")
    void whatAnAbsentHubNeedsForAQueryWithAnEarlySinceIsKept() {
        long since = LEFT - 40 * DAY;

        assertThat(HubNeeds.from(List.of(since, LEFT), 30 * DAY)).isEqualTo(since);
    }

    @Test
    void aWindowThatBothHubsLackIsKeptHoweverOld() {
        assertThat(HubNeeds.from(List.of(LEFT, LEFT), DAY)).isEqualTo(LEFT);
        assertThat(HubNeeds.from(List.of(0L, LEFT), DAY)).isLessThan(LEFT);
    }
}
