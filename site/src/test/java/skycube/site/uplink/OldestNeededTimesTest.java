package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.WindowSeries;
import skycube.wire.QueryDefinition;

class OldestNeededTimesTest {
    private static final long DAY = 86_400_000;
    private static final long LEFT = 20_000 * DAY;

    @Test
    void aHubThatStaysAwayIsOwedNothingWhoseFinalAnswersHaveExpired() {
        assertThat(OldestNeededTimes.from(List.of(LEFT, LEFT + 31 * DAY), 30 * DAY, List.of()))
                .isEqualTo(LEFT);
        assertThat(OldestNeededTimes.from(List.of(LEFT, LEFT + 40 * DAY), 30 * DAY, List.of()))
                .isEqualTo(LEFT + 9 * DAY);
    }

    @Test
    void whatAnAbsentHubNeedsForAQueryWithAnEarlySinceIsKept() {
        long since = LEFT - 40 * DAY;
        var query = new QueryDefinition(1, "q", "", new WindowSeries(DAY, DAY, since), 5_000, false, "", LEFT, false);

        assertThat(OldestNeededTimes.from(List.of(since, LEFT), 30 * DAY, List.of(query)))
                .isEqualTo(since);
        assertThat(OldestNeededTimes.from(List.of(since, LEFT + 32 * DAY), 30 * DAY, List.of(query)))
                .as("once its finals have expired")
                .isEqualTo(LEFT + DAY);
    }

    @Test
    void aWindowThatBothHubsLackIsKeptHoweverOld() {
        assertThat(OldestNeededTimes.from(List.of(LEFT, LEFT), DAY, List.of())).isEqualTo(LEFT);
        assertThat(OldestNeededTimes.from(List.of(0L, LEFT), DAY, List.of())).isLessThan(LEFT);
    }
}
