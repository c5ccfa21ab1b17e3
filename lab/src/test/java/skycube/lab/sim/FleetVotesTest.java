package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;
import skycube.wire.VoteRequest;

/** The sites decide on each change of the fleet, by a quorum. Only one of two sites can be written off without one. */
@Execution(CONCURRENT)
class FleetVotesTest {
    private final LostMotions motions = new LostMotions();

    @ParameterizedTest(name = "the sites have accepted it: {0}")
    @ValueSource(booleans = {false, true})
    void theOtherHubFinishesTheVoteOfOneThatDies(boolean isAccepted) {
        TwoHubs hubs = cluster(3);
        hubs.stopSite(1);
        Class<?> last = isAccepted ? VoteRequest.Accept.class : VoteRequest.Fence.class;
        hubs.world().network().addTap((from, _, bytes, _) -> {
            if (from.equals("east")
                    && MessageCodec.decode(bytes) instanceof FleetMessage.ToVoter(var request)
                    && last.isInstance(request)) {
                List.of("s0", "s2", "west")
                        .forEach(other -> hubs.world().network().cut(other, "east"));
            }
        });
        var _ = hubs.hub(EAST)
                .writeOff("s1", at(30), hubs.machine(EAST).machine().now());
        hubs.run(3);
        hubs.machine(EAST).kill();

        hubs.runUntil(80);

        assertIsFinalWithout(hubs.answer(WEST, "all", 60), "s1");
    }

    @Test
    void emptiedHubsThatHearNoSiteSayThatTheyHaveNoFleetToChange() {
        var alone = new TwoHubs(TestHooks.UNTOUCHED, 1);
        alone.stopSite(0);
        List.of(EAST, WEST).forEach(hub -> alone.restartOn(hub, new SimulatedHubStore()));
        alone.run(20);

        assertThat(alone.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s0", TwoHubs.at(20), now)))
                .asString()
                .contains("nothing has changed", "no fleet to change");
    }

    @ParameterizedTest(name = "{1} of {0} sites are lost")
    @CsvSource({"1, 1", "2, 2", "3, 2", "4, 2", "7, 3"})
    void noWriteOffIsMadeWithoutAQuorumAndTheReplyNamesRefounding(int sites, int lost) {
        TwoHubs hubs = cluster(sites);
        IntStream.range(0, lost).forEach(hubs::stopSite);
        hubs.run(20);

        for (int site = 0; site < lost; site++) {
            assertThat(writeOff(hubs, "s" + site))
                    .asString()
                    .contains("nothing has changed", "skycube refound")
                    .doesNotContain("noted");
        }

        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
    }

    @Test
    void afterALostDiskAWriteOffWaitsForAnAbsentVoterRatherThanCostFinals() {
        TwoHubs hubs = cluster(3);
        hubs.stopSite(1);
        hubs.runUntil(70);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(20);
        hubs.separate("s2", "east", "west");
        hubs.run(20);

        writeOff(hubs, "s1");
        hubs.join("s2", "east", "west");
        hubs.run(20);
        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);
        hubs.run(20);

        assertIsFinalWithout(hubs.answer(WEST, "all", 50), "s1");
    }

    @Test
    void aWriteOffThatChangedNothingDoesNotTakeEffectWithALaterOne() {
        var hubs = new TwoHubs(new UnconfirmedRelease(), 8);
        hubs.machine(WEST).kill();
        assertThat(writeOff(hubs, "s1"))
                .isInstanceOfSatisfying(
                        ChangeOutcome.Unsettled.class,
                        outcome -> assertThat(outcome.reason()).doesNotContain("noted"));
        hubs.machine(WEST).start();
        List.of(0, 1, 2).forEach(hubs::stopSite);
        List.of(EAST, WEST).forEach(hubs::reboot);
        hubs.run(20);

        writeOff(hubs, "s0");
        assertThat(writeOff(hubs, "s2"))
                .isInstanceOfSatisfying(
                        ChangeOutcome.Unsettled.class,
                        outcome -> assertThat(outcome.reason()).contains("take effect together"));

        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s3", "s4", "s5", "s6", "s7");
    }

    @Test
    void aWriteOffThatStayedNotedIsForgottenOnceItsSiteIsBack() {
        var hubs = new TwoHubs(new UnconfirmedRelease(), 8);
        List.of("s0", "s1", "s2").forEach(site -> hubs.separate(site, "east", "west"));
        List.of(EAST, WEST).forEach(hubs::reboot);
        hubs.run(20);
        assertThat(writeOff(hubs, "s2")).asString().contains("stays noted");
        hubs.join("s2", "east", "west");
        hubs.run(20);
        hubs.separate("s2", "east", "west");
        hubs.run(20);

        writeOff(hubs, "s0");
        writeOff(hubs, "s1");

        assertThat(hubs.hub(EAST).fleet().site("s2").orElseThrow().writeOff()).isEmpty();
    }

    @Test
    void anEmptiedHubThatHearsOnlyTheOverriddenOneOfTwoSitesMakesNoFinal() {
        TwoHubs hubs = cluster(2);
        hubs.put(EAST, "rest", COUNT + " WHERE site <> 's0'");
        hubs.separate("s1", "east", "west");
        hubs.run(20);
        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);

        hubs.separate("west", "east", "s0");
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.join("west", "s1");
        hubs.runUntil(140);

        assertIsFinalWithout(hubs.answer(EAST, "rest", 100), "s1");
        assertThat(hubs.answer(WEST, "rest", 100).exact()).isTrue();
        assertThat(hubs.answer(WEST, "rest", 100).isFinal()).isFalse();
    }

    @Test
    void aHubAndOneOfTwoSitesThatAreLostTogetherAreGivenUpTogether() {
        TwoHubs hubs = cluster(2);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.runUntil(45);
        hubs.stopSite(1);
        hubs.machine(WEST).kill();
        hubs.machine(EAST).setLostHub(Optional.of("west"));
        hubs.askToRemoveOtherAt(EAST);
        hubs.runUntil(80);
        assertThat(hubs.status(EAST).warnings()).singleElement().asString().contains("[s1] are out of reach");

        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);
        hubs.runUntil(120);

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
        assertIsFinalWithout(hubs.answer(EAST, "all", 60), "s1");
        assertThat(hubs.read(EAST, "s1", 60))
                .as("a window that only s1 can have recorded")
                .isInstanceOf(AnswerReply.Expired.class);
        assertIsFinalWithout(hubs.answer(EAST, "s1", 100), "s1");
    }

    @Test
    void aRemovalThatHasLostItsQuorumIsDecidedWithTheWriteOffs() {
        TwoHubs hubs = cluster(2);
        hubs.machine(WEST).kill();
        // A site that has yet to notice would say that west runs, and the removal would rightly be refused.
        hubs.run(10);
        motions.lose(VoteRequest.Fence.class);
        hubs.askToRemoveOtherAt(EAST);
        hubs.run(30);
        hubs.stopSite(1);
        hubs.run(20);
        motions.loseNone();

        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Made.class);

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
    }

    @Test
    void aRefoundingWithoutTheOnlySiteSparesWhatALostDiskMayHaveShown() {
        TwoHubs hubs = cluster(1);
        hubs.machine(WEST).kill();
        hubs.runUntil(60);
        assertThat(hubs.answer(EAST, "all", 40).isFinal()).isTrue();
        hubs.stopSite(0);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.machine(WEST).start();
        hubs.runUntil(90);

        hubs.refound(30, "s0");
        hubs.run(40);

        assertThat(hubs.read(WEST, "all", 40)).isInstanceOf(AnswerReply.Expired.class);
        assertIsFinalWithout(hubs.answer(WEST, "all", 70), "s0");
    }

    @Test
    void anOverrideWaitsForTheOtherHubToConsentAgainOnceTheSitesAreFenced() {
        TwoHubs hubs = cluster(2);
        hubs.separate("s1", "east", "west");
        hubs.run(20);
        motions.lose(VoteRequest.Fence.class);
        assertThat(writeOff(hubs, "s1")).isInstanceOf(ChangeOutcome.Unsettled.class);
        hubs.machine(WEST).kill();
        motions.loseNone();
        hubs.run(20);
        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
        assertThat(hubs.status(EAST).whyFinalsWait()).get().asString().contains("the other hub");

        hubs.machine(WEST).start();
        hubs.run(30);

        assertIsFinalWithout(hubs.answer(WEST, "all", 35), "s1");
    }

    @Test
    void aRetiredSiteVotesUntilItHasHandedOver() {
        TwoHubs hubs = cluster(3);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.withUntil(hubs.machine(EAST).file(), "s1", at(60)));
        hubs.machine(EAST).start();
        hubs.runUntil(55);
        assertThat(hubs.hub(WEST).fleet().voters()).containsExactly("s0", "s1", "s2");

        hubs.runUntil(75);

        assertThat(hubs.hub(WEST).fleet().voters()).containsExactly("s0", "s2");
    }

    @Test
    void anEditThatTheSitesMayHaveAcceptedIsNotCalledRefusedOnceItsTimeHasPassed() {
        TwoHubs hubs = cluster(3);
        var isAccepting = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (LostMotions.requestIn(bytes).orElse(null) instanceof VoteRequest.Accept
                    && !isAccepting.getAndSet(true)) {
                for (String site : List.of("s0", "s1", "s2")) {
                    List.of("east", "west")
                            .forEach(hub -> hubs.world().network().cut(site, hub));
                }
            }
        });
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.withUntil(hubs.machine(EAST).file(), "s1", at(45)));
        hubs.machine(EAST).start();
        hubs.runUntil(70);

        assertThat(hubs.hub(EAST).status(hubs.machine(EAST).machine().now()).warnings())
                .anyMatch(warning -> warning.contains("its edit waits"))
                .noneMatch(warning -> warning.contains("was refused"));

        hubs.join("east", "s0", "s1", "s2");
        hubs.join("west", "s0", "s1", "s2");
        hubs.run(30);

        assertThat(hubs.hub(EAST).fleet().site("s1").orElseThrow().until()).isEqualTo(at(45));
    }

    private TwoHubs cluster(int sites) {
        var hubs = new TwoHubs(motions, sites);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(25);
        return hubs;
    }

    private static ChangeOutcome writeOff(TwoHubs hubs, String site) {
        return hubs.call(EAST, (hub, now) -> hub.writeOff(site, at(30), now));
    }

    private static void assertIsFinalWithout(Answer answer, String... sites) {
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.writtenOff()).containsExactly(sites);
    }
}
