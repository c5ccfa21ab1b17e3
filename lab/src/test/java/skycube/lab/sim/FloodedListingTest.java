package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** A listing gains 80,000 names in 8 s, about 400 kB a second, on a link of 2.5 MB/s. Its window then counts as flooded. */
class FloodedListingTest {
    @Test
    @KnownBug(value = "a flooded window withholds its small groups on any link", failsWith = "past 50,000 names")
    @Slow
    void aLiveListingStaysExactInAFloodOnALinkWithRoom() {
        var listing = StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS), 120);
        var run = Recording.of(Scenario.calm(new TrafficSettings(10, 300, 1.1, false, 40), listing)
                .with(Fault.Kind.FLOOD, 0, 200, 8, 10_000)
                .with(Fault.Kind.STARVE, 0, 1, 270, 2_500_000));

        assertThat(run.live("q0", 135, 199))
                .extracting(seen -> seen.answer().exact())
                .containsOnly(true);
        assertThat(run.live("q0", 230, 238))
                .as("whether the answers past 50,000 names are exact")
                .extracting(seen -> seen.answer().exact())
                .containsOnly(true);
    }
}
