package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.MessageCodec;
import skycube.wire.VoteRequest;

/** A hub has a quorum of the sites record a claim before it makes a window final. */
@Execution(CONCURRENT)
class FinalClaimsTest {
    private static final String OF_S0 = COUNT + " WHERE site = 's0'";

    private final LostMotions motions = new LostMotions();

    @Test
    void withoutAQuorumAnAnswerIsExactAndCompleteButNotFinal() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.put(EAST, "s0", OF_S0);
        hubs.separate("s1", "east", "west");
        hubs.separate("s2", "east", "west");
        hubs.runUntil(60);

        Answer open = hubs.answer(EAST, "s0", 30);
        assertThat(open.exact()).isTrue();
        assertThat(open.sites()).singleElement().matches(Answer.Coverage::complete);
        assertThat(open.isFinal()).isFalse();
        assertThat(hubs.status(EAST).whyFinalsWait()).get().asString().contains("2 of the 3 sites", "[s1, s2]");

        hubs.join("s2", "west");
        hubs.run(20);

        assertThat(hubs.answer(EAST, "s0", 30).isFinal())
                .as("with a vote that the other hub relays")
                .isTrue();
        assertThat(hubs.answer(EAST, "s0", 30).rows().page(0, 9))
                .isEqualTo(open.rows().page(0, 9));
        assertThat(hubs.status(EAST).whyFinalsWait()).isEmpty();
    }

    @Test
    void aClaimThatGetsNoReplyHoldsTheExactAnswerBackForTwoSecondsAtMost() {
        var hubs = new TwoHubs(motions);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(30);
        motions.lose(VoteRequest.Claim.class);
        var claimedAt = new ArrayList<Long>();
        hubs.world().network().addTap((from, _, bytes, now) -> {
            if (from.equals("east")
                    && MessageCodec.decode(bytes) instanceof FleetMessage.ToVoter(VoteRequest.Claim claim)
                    && claim.claims().latestEnd() == at(40)) {
                claimedAt.add(now);
            }
        });
        var completeAt = new ArrayList<Long>();
        hubs.follow(EAST, "all", OptionalLong.of(at(35)), answer -> {
            if (answer.window().end() == at(40) && answer.sites().stream().allMatch(Answer.Coverage::complete)) {
                completeAt.add(hubs.world().timeline().now());
            }
        });

        hubs.runUntil(55);

        assertThat(completeAt.getFirst() - claimedAt.getFirst()).isBetween(1_000L, 2_000L);
        assertThat(hubs.answer(EAST, "all", 35).isFinal()).isFalse();
    }

    @Test
    void whileClaimsAreGrantedNoReaderSeesACompleteAnswerThatIsNotFinal() {
        TwoHubs hubs = TwoHubs.countingAll();
        List<Answer> shown = hubs.follow(EAST, "all", OptionalLong.of(at(20)));

        hubs.runUntil(90);

        assertThat(shown)
                .filteredOn(answer ->
                        answer.sites().size() == 3 && answer.sites().stream().allMatch(Answer.Coverage::complete))
                .hasSizeGreaterThan(10)
                .allMatch(Answer::isFinal);
    }

    @Test
    void aHundredQueriesNeedNoMoreBytesOfClaimsThanOne() {
        assertThat(bytesOfClaimsInAMinute(100)).isPositive().isLessThanOrEqualTo(bytesOfClaimsInAMinute(1) * 11 / 10);
    }

    @Test
    void oneOfTwoSitesIsEnoughForItsOwnWindowsWhileTheOtherHubIsHeard() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2);
        hubs.put(EAST, "s0", OF_S0);
        hubs.stopSite(1);
        hubs.runUntil(60);
        assertThat(hubs.isFinal(EAST, "s0", 40)).isTrue();

        hubs.machine(WEST).kill();
        hubs.runUntil(100);

        assertThat(hubs.isFinal(EAST, "s0", 80)).isFalse();
        assertThat(hubs.status(EAST).whyFinalsWait()).get().asString().contains("neither the other hub nor [s1]");
    }

    @Test
    void aSecondProcessOfAHubLeavesItsClaimsAtTheSites() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.runUntil(25);
        SimulatedHubStore own = hubs.machine(EAST).copyOfDisk();
        hubs.separate("west", "east", "s1");
        hubs.restartOn(EAST, hubs.machine(EAST).copyOfDisk());
        hubs.runUntil(60);
        assertThat(hubs.answer(EAST, "all", 40).isFinal()).isTrue();

        hubs.stopSite(1);
        hubs.restartOn(EAST, own);
        hubs.reconnect(WEST);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.run(20);

        assertThat(hubs.read(WEST, "all", 40)).isInstanceOf(AnswerReply.Expired.class);
        assertThat(hubs.answer(WEST, "all", 70).isFinal())
                .as("a window that nobody has claimed")
                .isTrue();
    }

    @Test
    void bothHubsCanBeEmptiedInTurnAsSoonAsEachIsHealthy() {
        TwoHubs hubs = TwoHubs.countingAll();
        for (int query = 0; query < 20; query++) {
            hubs.put(EAST, "q" + query, "SELECT count(*) + " + query + " AS n FROM requests");
        }
        hubs.runUntil(240);
        hubs.stopSite(1);
        hubs.world().network().setRate("east", "west", 10_000);

        for (int hub : List.of(WEST, EAST)) {
            hubs.restartOn(hub, new SimulatedHubStore());
            hubs.runWhile(() -> hubs.machine(hub)
                    .serving()
                    .filter(it -> it.healthWaitsFor().isEmpty())
                    .isEmpty());
            assertThat(hubs.hub(hub).healthWaitsFor()).isEmpty();
        }
        hubs.run(30);

        for (int query = 0; query < 20; query++) {
            assertThat(hubs.answer(EAST, "q" + query, 40).isFinal())
                    .as("q" + query)
                    .isTrue();
        }
    }

    @Test
    void aVoteThatNeedsARestoredSiteAssumesNoClaimsIfALaterOneCanCollectThem() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 6);
        hubs.put(EAST, "s3", COUNT + " WHERE site = 's3'");
        SimulatedLog copy = hubs.world().sites().get(1).log().copy();
        hubs.runUntil(30);
        hubs.restartSiteOn(1, copy);
        hubs.stopSite(3);
        hubs.runUntil(60);
        hubs.reboot(WEST);
        hubs.runUntil(80);
        hubs.separate("s4", "east", "west");
        hubs.run(10);

        FleetSite moved = hubs.hub(EAST).fleet().site("s0").orElseThrow().withRegion("r1", at(0));
        assertThat(hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.putSite(moved, now)))
                .isEqualTo(new ChangeOutcome.Made());
        hubs.join("s4", "east", "west");
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s3", at(30), now));
        hubs.run(20);

        assertThat(hubs.isFinal(EAST, "s3", 40)).isTrue();
    }

    @Test
    void aLostSiteIsNotClaimedBecauseManyOthersAreFurtherBehind() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 8);
        List.of("s6", "s7").forEach(site -> hubs.put(EAST, site, COUNT + " WHERE site = '" + site + "'"));
        hubs.runUntil(30);
        hubs.stopSite(6);
        hubs.runUntil(60);
        hubs.reboot(WEST);
        hubs.runUntil(80);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s6", at(30), now));
        hubs.run(20);

        assertThat(hubs.isFinal(EAST, "s6", 40)).isTrue();
    }

    private static long bytesOfClaimsInAMinute(int queries) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        for (int query = 0; query < queries; query++) {
            hubs.put(EAST, "q" + query, "SELECT count(*) + " + query + " AS n FROM requests");
        }
        hubs.runUntil(100);
        var bytes = new AtomicLong();
        hubs.world().network().addTap((_, to, message, _) -> {
            if (to.equals("s0") && MessageCodec.decode(message) instanceof FleetMessage.ToVoter(VoteRequest.Claim _)) {
                bytes.addAndGet(message.length);
            }
        });
        hubs.run(60);
        return bytes.get();
    }
}
