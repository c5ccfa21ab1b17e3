package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.wire.VoteRequest;

class RegionDoubtTrackerTest {
    @ParameterizedTest(name = "a quorum is in reach: {0}")
    @ValueSource(booleans = {false, true})
    void aVoteThatNeverEndsExcusesAMissingSiteOnlyWhileTooFewAreInReachToEndIt(boolean hasQuorum) {
        var motions = new LostMotions();
        var hubs = new TwoHubs(motions);
        var tracker = new RegionDoubtTracker(hubs.world(), hubs.machine(EAST));
        hubs.world().network().addTap(tracker);
        motions.lose(VoteRequest.Fence.class);
        hubs.machine(EAST).kill();
        hubs.machine(EAST)
                .setFile(TopologyEdits.withOtherRegion(hubs.machine(EAST).file(), "s1"));
        hubs.machine(EAST).start();
        hubs.run(10);
        if (!hasQuorum) {
            hubs.stopSite(0);
            hubs.stopSite(2);
        }

        hubs.runUntil(120);

        assertThat(tracker.awaitsVote("s1", new Span(at(110), at(115)), QueryModel.by("region", SelectedValue.HITS)))
                .isEqualTo(!hasQuorum);
    }
}
