package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;
import skycube.wire.Endpoint;

/** A listing of thousands of groups with a refresh of a second, on a link with room. */
final class BusyHubListingTest implements TestHooks {
    private long turnMillis;
    private final TwoHubs hubs = new TwoHubs(this, 1, new TrafficSettings(6_500, 20_000, 0, false, 45));

    @Test
    void itKeepsItsRefreshAtPromptHubs() {
        assertThatItKeepsItsRefresh();
    }

    @Test
    @KnownBug(value = "a site slows its large reports once frames wait over 0.4 s", failsWith = "slowed")
    void itKeepsItsRefreshAtHubsWhoseTurnsAreShorterThanThat() {
        turnMillis = 900;

        assertThatItKeepsItsRefresh();
    }

    private void assertThatItKeepsItsRefresh() {
        String sql = "SELECT domain, count(*) AS n, sum(bytes) AS total FROM requests GROUP BY domain";
        var request = new QueryRequest("q", sql, 20_000, 20_000, 1_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));

        List<Answer> answers = hubs.follow(EAST, "q", OptionalLong.empty());
        hubs.runUntil(24);
        answers.clear();

        hubs.run(14);

        assertThat(answers.getLast().rows().count()).isGreaterThan(5_000);
        assertThat(answers.stream().flatMap(answer -> answer.sites().getFirst().degradedBy().stream()))
                .as("slowed")
                .isEmpty();
        assertThat(answers).hasSizeGreaterThanOrEqualTo(13);
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return LongHubTurns.of(real, () -> turnMillis);
    }
}
