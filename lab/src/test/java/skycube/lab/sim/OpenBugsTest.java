package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** Those of the known issues that a simulated cluster shows. Each test states what should happen, and fails. */
@Execution(CONCURRENT)
class OpenBugsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    @Test
    @KnownBug(value = "each start of a hub begins a new range of ids", failsWith = "entries")
    @Slow
    void oneTimeQuestionsLeaveNoMoreInTheCatalogHoweverOftenAHubStarts() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        var span = new Span(TwoHubs.at(5), TwoHubs.at(10));
        for (int start = 0; start < 5; start++) {
            hubs.machine(EAST).kill();
            hubs.machine(EAST).start();
            hubs.awaitServing(EAST);
            hubs.<AnswerReply>call(EAST, (hub, now) -> hub.lookBack(COUNT, span, 10_000, now));
            hubs.run(5);
        }

        assertThat(hubs.world().sites().getFirst().nodes().getFirst().catalog().withoutFleet())
                .as("entries")
                .hasSizeLessThan(5);
    }

    @Test
    @KnownBug(value = "only a final follows a final, and that takes a quorum", failsWith = "the reply to after")
    @Slow
    void afterAFinalIsAnsweredAtAHubThatHearsItsSiteButNoQuorum() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.put(EAST, "q", COUNT + " WHERE site = 's0'");
        hubs.cutOff(TwoHubs.WEST);
        hubs.runUntil(50);
        Answer shown = hubs.answer(EAST, "q", 25);
        assertThat(shown.isFinal()).isTrue();
        hubs.join("west", "s0");
        hubs.run(30);
        assertThat(hubs.answer(TwoHubs.WEST, "q", 25).sites()).isEqualTo(shown.sites());

        AnswerReply next =
                hubs.call(TwoHubs.WEST, (hub, now) -> hub.answer("q", TwoHubs.at(25), shown.revision(), now));

        assertThat(next).as("the reply to after").isInstanceOf(AnswerReply.Found.class);
    }

    @Test
    @KnownBug(value = "emptied hubs make no final while a site is away", failsWith = "the reply to after")
    @Slow
    void afterAFinalIsAnsweredByEmptiedHubsWhileAnotherSiteIsAway() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.put(EAST, "q", COUNT + " WHERE site = 's0'");
        hubs.runUntil(50);
        Answer shown = hubs.answer(EAST, "q", 25);
        assertThat(shown.isFinal()).isTrue();
        hubs.stopSite(2);
        List.of(EAST, TwoHubs.WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));
        hubs.run(40);
        assertThat(hubs.answer(EAST, "q", 25).sites()).isEqualTo(shown.sites());

        AnswerReply next = hubs.call(EAST, (hub, now) -> hub.answer("q", TwoHubs.at(25), shown.revision(), now));

        assertThat(next).as("the reply to after").isInstanceOf(AnswerReply.Found.class);
    }

    /** The listing gains 4 kB of names a second, on a link of 30 kB/s. A new leader sends those of 95 s at once. */
    @Test
    @KnownBug(value = "a new leader sends each open window again", failsWith = "the answers after the change")
    @Slow
    void aLiveListingStaysExactAfterAChangeOfLeaderOnALinkWithRoom() {
        var listing = StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS), 120);
        var run = Recording.of(Scenario.calm(new TrafficSettings(10, 300, 1.1, false, 40), listing)
                .with(Fault.Kind.FLOOD, 0, 120, 120, 100)
                .with(Fault.Kind.STARVE, 0, 1, 270, 30_000)
                .with(Fault.Kind.KILL_LEADER, 0, 215, 10, 0));

        assertThat(run.live("q0", 120, 215))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().exact());
        assertThat(run.live("q0", 215, 238))
                .as("the answers after the change")
                .allMatch(seen -> seen.answer().exact());
    }
}
