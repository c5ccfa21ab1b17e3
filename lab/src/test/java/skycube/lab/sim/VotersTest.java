package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetMotion;
import skycube.wire.FleetSite;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage;
import skycube.wire.VoteReply.Verdict;
import skycube.wire.VoteReply.Vote;
import skycube.wire.vote.Ballot;
import skycube.wire.vote.FinalWindowClaims;

/** What the votes cost in bytes and in windows, which ways they take, and what a voter with a stolen key cannot do. */
@Execution(CONCURRENT)
class VotersTest {
    @Test
    void aSitesShareOfTheVotesDoesNotGrowWithTheFleet() {
        long amongSix = voteBytesOfOneSite(6);

        // Longer names take a byte more for each witnessed log, and the hubs' claims may fall into other batches.
        assertThat(voteBytesOfOneSite(Integer.getInteger("skycube.votes.sites", 24)))
                .isPositive()
                .isLessThan(amongSix * 11 / 10);
    }

    @Test
    void aHubThatReachesNoSiteItselfGetsItsVotesThroughTheOther() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.cut(WEST, "s0", "s1", "s2");
        hubs.runUntil(40);
        var relayed = new AtomicLong();
        hubs.world().network().addTap((_, to, bytes, _) -> {
            if (to.equals("west")
                    && MessageCodec.decode(bytes) instanceof PeerMessage.Relayed(var _, FleetMessage.FromVoter _)) {
                relayed.incrementAndGet();
            }
        });
        hubs.runUntil(70);

        assertThat(hubs.answer(WEST, "all", 50).isFinal()).isTrue();
        assertThat(relayed).hasPositiveValue();
    }

    /** The site's new chain must be checked against its earlier marks first, which must not take the 2 s that readers wait. */
    @ParameterizedTest(name = "after {0} s")
    @ValueSource(ints = {20, 57})
    void aSitesReturnShowsNoCompleteAnswerBeforeItsFinal(int outageSeconds) {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.runUntil(30);
        List<Answer> shown = hubs.follow(EAST, "all", OptionalLong.empty());
        hubs.separate("east", "west", "s1");
        hubs.separate("west", "s0", "s2");
        hubs.run(outageSeconds);
        hubs.join("east", "s1");
        hubs.run(30);

        assertThat(shown)
                .filteredOn(answer -> answer.exact() && answer.sites().size() == 3)
                .filteredOn(answer -> answer.sites().stream().allMatch(Answer.Coverage::complete))
                .anyMatch(answer -> answer.window().start() == at(40))
                .allMatch(Answer::isFinal);
    }

    @Test
    void aStolenKeyCannotInventAnAcceptedVersion() {
        var thief = new LyingSite();
        var hubs = new TwoHubs(thief, 5);
        Fleet fleet = hubs.hub(EAST).fleet();
        Fleet invented = fleet.with(fleet.site("s1").orElseThrow().with(new FleetSite.WriteOff(0, at(30))))
                .succeeding(fleet, fleet.version() + 1);
        var accepted = Optional.of(FleetMotion.unsigned(fleet.digest(), new Ballot(1, 1), Optional.of(invented)));
        changeVotes(
                thief,
                vote -> new Vote(vote.id(), vote.verdict(), vote.version(), vote.promised(), accepted, vote.claims()));

        assertThat(writeOffS4(hubs)).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s0", "s1", "s2", "s3");
    }

    @Test
    void aStolenKeyCannotInventABallotThatNoHubCouldOutbid() {
        var thief = new LyingSite();
        var hubs = new TwoHubs(thief, 5);
        hubs.put(EAST, "all", COUNT);
        long digest = hubs.hub(EAST).fleet().digest();
        var highest = Optional.of(FleetMotion.unsigned(digest, new Ballot(Long.MAX_VALUE, 1), Optional.empty()));
        changeVotes(
                thief,
                vote -> new Vote(
                        vote.id(), Verdict.FENCED, vote.version(), highest, Optional.empty(), FinalWindowClaims.NONE));
        hubs.runUntil(40);

        assertThat(hubs.answer(EAST, "all", 25).isFinal()).isTrue();
        assertThat(writeOffS4(hubs)).isInstanceOf(ChangeOutcome.Made.class);
    }

    @Test
    void aWindowThatALostSiteNeverSealedIsFinalOnceItsWriteOffMovesEarlierAfterAReboot() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.runUntil(23);
        hubs.stopSite(1);
        hubs.runUntil(45);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(40), now));
        hubs.runUntil(70);
        reboot(hubs, WEST);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(0), now));
        hubs.run(30);

        assertThat(hubs.read(EAST, "all", 30))
                .isInstanceOfSatisfying(AnswerReply.Found.class, VotersTest::isFinalWithoutS1);
    }

    @Test
    void aVoterThatIsOnlyAMomentAwaySparesAWriteOffItsOverride() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.runUntil(23);
        hubs.stopSite(1);
        hubs.runUntil(40);
        reboot(hubs, WEST);
        hubs.separate("s2", "east", "west");
        hubs.runWhile(
                () -> hubs.world().timeline().now() - hubs.world().network().deliveredAt("s2", "east") < 7_000);
        hubs.join("s2", "east", "west");

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(0), now));
        hubs.run(30);

        assertThat(hubs.read(EAST, "all", 30))
                .isInstanceOfSatisfying(AnswerReply.Found.class, VotersTest::isFinalWithoutS1);
    }

    private static void isFinalWithoutS1(AnswerReply.Found found) {
        assertThat(found.answer().isFinal()).isTrue();
        assertThat(found.answer().writtenOff()).containsExactly("s1");
    }

    private static void reboot(TwoHubs hubs, int hub) {
        hubs.machine(hub).kill();
        hubs.machine(hub).reboot();
        hubs.machine(hub).start();
        hubs.run(20);
    }

    private static ChangeOutcome writeOffS4(TwoHubs hubs) {
        return hubs.call(EAST, (hub, now) -> hub.writeOff("s4", at(100), now));
    }

    private static void changeVotes(LyingSite thief, UnaryOperator<Vote> lie) {
        thief.replaceMessages(message -> List.of(
                message instanceof FleetMessage.FromVoter(Vote vote)
                        ? new FleetMessage.FromVoter(lie.apply(vote))
                        : message));
    }

    /** Both ways and with both hubs, in one minute of a query with windows of 5 s. */
    private static long voteBytesOfOneSite(int sites) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(40);
        var total = new AtomicLong();
        hubs.world().network().addTap((from, to, bytes, _) -> {
            if ((from.equals("s3") || to.equals("s3")) && isAboutVote(MessageCodec.decode(bytes))) {
                total.addAndGet(bytes.length);
            }
        });
        hubs.runUntil(100);
        assertThat(hubs.answer(EAST, "all", 80).isFinal()).isTrue();
        System.out.printf("a site's votes among %d sites: %d bytes a minute%n", sites, total.get());
        return total.get();
    }

    private static boolean isAboutVote(Message message) {
        return message instanceof PeerMessage.Relayed(var _, Message inner)
                ? isAboutVote(inner)
                : message instanceof FleetMessage.ToVoter || message instanceof FleetMessage.FromVoter;
    }
}
