package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;

/** East's topology leaves out west, which still runs. */
@Execution(CONCURRENT)
class HubRemovalTest {
    private TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @BeforeEach
    void letEastExit() {
        hubs.machine(EAST).onRefusal(_ -> {});
    }

    @ParameterizedTest(name = "the hubs' link is cut: {0}")
    @ValueSource(booleans = {false, true})
    void aRunningHubIsNotRemovedWhenTheSitesGreetTheOtherFirst(boolean isCut) {
        if (isCut) {
            hubs.separate("east", "west");
        }
        hubs.separate("west", "s0", "s1", "s2");
        hubs.run(10);

        hubs.askToRemoveOtherAt(EAST);
        hubs.run(2);
        hubs.join("west", "s0", "s1", "s2");
        hubs.run(30);

        assertThat(hubs.machine(WEST).fleet().orElseThrow().hubNames()).containsExactly("east", "west");
    }

    @Test
    void aHubThatIsHiddenWithARetiredSiteMakesNoFinalThatAnEditWouldChange() {
        hubs.put(EAST, "late", "SELECT count(*) AS n FROM requests WHERE site IN ('s1', 'n0')");
        edit(file -> TopologyEdits.withUntil(file, "s1", at(40)));
        hubs.runUntil(60);
        hubs.separate("west", "east", "s0", "s2");
        hubs.separate("east", "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");

        edit(file -> TopologyEdits.with(
                file, new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(130), Long.MAX_VALUE)));
        hubs.runUntil(170);

        assertThat(hubs.answer(EAST, "late", 140).missing()).containsExactly("n0");
        assertThat(hubs.answer(WEST, "late", 140).isFinal()).isFalse();
    }

    @Test
    void aHubThatIsAddedAgainGivesNoOpenAnswerInPlaceOfAFinalThatItMayHaveDiscarded() {
        writeOffWhileWestIsRemoved();

        assertThat(hubs.read(WEST, "all", 110)).isInstanceOf(AnswerReply.NotYet.class);
        hubs.join("east", "west");
        hubs.run(20);
        assertThat(hubs.answer(WEST, "all", 110).isFinal()).isTrue();
    }

    @Test
    void itKeepsTheFinalsThatItHadClaimedSinceTheyMayBeTheOnlyCopies() {
        writeOffWhileWestIsRemoved();
        List<Answer.Coverage> shown = hubs.answer(EAST, "all", 25).sites();

        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.join("east", "west");
        hubs.run(40);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.isFinal(hub, "all", 25)).isTrue();
            assertThat(hubs.answer(hub, "all", 25).sites()).hasSize(3).isEqualTo(shown);
        }
    }

    @ParameterizedTest(name = "the removed hub runs meanwhile: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void aQueryThatWasAddedWhileItWasRemovedInheritsNoneOfThose(boolean runs) {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.runUntil(50);
        hubs.machine(WEST).kill();
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.stopSite(1);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(25), now));
        hubs.machine(WEST).start();
        hubs.run(20);
        if (!runs) {
            hubs.machine(WEST).kill();
        }
        hubs.call(EAST, (hub, now) -> hub.delete("all", OptionalLong.empty(), now));
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(20);
        var again =
                new QueryRequest("again", TwoHubs.COUNT, 5_000, 5_000, 5_000, false, OptionalLong.of(at(25)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(again, now));
        hubs.run(30);

        edit(file -> TopologyEdits.withHubs(file, List.of("east", "west")));
        if (!runs) {
            hubs.machine(WEST).start();
        }
        hubs.run(30);

        assertThat(hubs.answer(WEST, "again", 25).sites())
                .hasSize(2)
                .isEqualTo(hubs.answer(EAST, "again", 25).sites());
    }

    @Test
    void itKeepsTheFinalsThatNoChangeHasTouchedMeanwhile() {
        writeOffWhileWestIsRemoved();

        assertThat(hubs.isFinal(WEST, "all", 20)).isTrue();
    }

    @Test
    void itKeepsWhatALostSiteHadDeliveredToTheWindowsBeforeItsWriteOff() {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.keepWatched(EAST, "all");
        hubs.runUntil(32);
        hubs.stopSite(1);
        hubs.runUntil(60);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(50), now));
        List<Answer.Coverage> before = hubs.answer(WEST, "all", 40).sites();
        hubs.machine(WEST).kill();
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        edit(file -> TopologyEdits.withUntil(file, "s2", at(1_000)));
        edit(file -> TopologyEdits.withHubs(file, List.of("east", "west")));

        hubs.machine(WEST).start();
        hubs.run(20);

        assertThat(hubs.answer(WEST, "all", 40).sites()).hasSize(3).isEqualTo(before);
    }

    @Test
    void anOutdatedRemovalSaysHowToAskAlsoWhileAnEmptiedHubLacksASite() {
        hubs.machine(WEST).kill();
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        edit(file -> TopologyEdits.withHubs(file, List.of("east", "west")));
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.runWhile(() -> hubs.machine(EAST).fleet().isEmpty());

        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);

        assertThat(hubs.status(EAST).warnings()).first().asString().contains("it is outdated", "restart this hub once");
    }

    @Test
    void finalsAreTheSameIfAHiddenSiteIsWrittenOff() {
        giveUpHiddenWestAndS1(hubs);

        assertThat(hubs.answer(EAST, "s1", 50).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isFalse();
    }

    @Test
    void finalsAreTheSameIfAHiddenSiteOfTwoIsWrittenOff() {
        var small = new TwoHubs(TestHooks.UNTOUCHED, 2);
        giveUpHiddenWestAndS1(small);

        assertThat(small.answer(EAST, "s1", 100).isFinal()).isTrue();
        assertThat(small.answer(WEST, "s1", 100).isFinal())
                .as("the hubs' finals")
                .isFalse();
    }

    @Test
    void aHiddenHubAndQuorumCannotBeGivenUpSoOnlyTheyMakeFinals() {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, 4);
        hubs.separate("east", "s2", "s3");
        hubs.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        hubs.runUntil(25);
        hubs.separate("west", "east", "s0");
        hubs.separate("east", "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        for (String site : List.of("s1", "s2", "s3")) {
            assertThat(hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff(site, at(40), now)))
                    .isInstanceOf(ChangeOutcome.Unsettled.class);
        }
        hubs.runUntil(150);

        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
        assertThat(hubs.isFinal(WEST, "s1", 120)).isTrue();
        assertThat(hubs.isFinal(EAST, "s1", 120)).as("a second final").isFalse();
    }

    @Test
    void aHubThatIsRemovedAndAddedWhileItRunsCutOffAlsoWaitsForTheOthersFinals() {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.runUntil(50);
        hubs.cutOff(WEST);
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.stopSite(1);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(25), now));
        edit(file -> TopologyEdits.withHubs(file, List.of("east", "west")));

        hubs.join("west", "s0", "s2");
        hubs.run(30);

        assertThat(hubs.isFinal(WEST, "all", 30)).isTrue();
        assertThat(hubs.read(WEST, "all", 60)).isInstanceOf(AnswerReply.NotYet.class);
    }

    /** West is then added again, and does not hear east. */
    private void writeOffWhileWestIsRemoved() {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.runUntil(100);
        assertThat(hubs.answer(WEST, "all", 25).isFinal()).isTrue();
        hubs.machine(WEST).kill();
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.stopSite(1);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(25), now));
        hubs.separate("east", "west");
        hubs.machine(WEST).start();
        hubs.run(10);
        edit(file -> TopologyEdits.withHubs(file, List.of("east", "west")));
    }

    private static void giveUpHiddenWestAndS1(TwoHubs hubs) {
        hubs.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        hubs.runUntil(25);
        hubs.separate("west", "east", "s0", "s2");
        hubs.separate("east", "s1");
        hubs.run(10);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(40), now));
        hubs.runUntil(130);
    }

    private void edit(UnaryOperator<ClusterLayout> edit) {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(edit.apply(hubs.machine(EAST).file()));
        hubs.machine(EAST).start();
        hubs.run(20);
    }
}
