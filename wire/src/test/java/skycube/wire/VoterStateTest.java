package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.wire.VoteReply.Verdict;
import skycube.wire.VoteReply.Vote;
import skycube.wire.vote.Ballot;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;
import skycube.wire.vote.Quorum;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** Every request passes through its bytes, and the voter through its own after each, as if it had been restarted. */
class VoterStateTest {
    private static final FleetSite FRA =
            FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"));
    private static final Fleet FIRST = Fleet.draft(
                    new ClusterLayout(Schema.CDN, List.of("east", "west"), List.of()), 1_000)
            .founded(5)
            .with(FRA);
    private static final Fleet SECOND = FIRST.succeeding(FIRST, 2);
    private static final FinalWindowClaims EARLY = FinalWindowClaims.of(7, FinalsFrontier.everythingBy(60_000));
    private static final FinalWindowClaims LATE = FinalWindowClaims.of(9, FinalsFrontier.everythingBy(120_000));

    private VoterState votes = new VoterState();
    private Fleet fleet = FIRST;

    @Test
    void anyTwoQuorumsShareAVoterAndFromFourVotersOnTwo() {
        for (int voters = 1; voters <= Fleet.MAX_SITES; voters++) {
            int shared = Quorum.of(voters) + Quorum.forClaims(voters) - voters;
            assertThat(shared).isGreaterThanOrEqualTo(voters < 4 ? 1 : 2);
            assertThat(Quorum.of(voters)).isLessThanOrEqualTo(voters < 3 ? voters : voters - 1);
        }
        assertThat(List.of(Quorum.of(0), Quorum.of(3), Quorum.of(60))).containsExactly(0, 2, 31);
    }

    @Test
    void aFenceGetsEveryEarlierClaimAndStopsAllLaterOnes() {
        assertThat(claim(FIRST, EARLY).verdict()).isEqualTo(Verdict.GRANTED);
        assertThat(fence(FIRST, 1).claims()).isEqualTo(EARLY);

        assertThat(claim(FIRST, LATE).verdict()).isEqualTo(Verdict.FENCED);
        assertThat(fence(FIRST, 2).claims()).isEqualTo(EARLY);
    }

    @Test
    void aNewVersionLiftsTheFenceAndKeepsTheClaims() {
        claim(FIRST, EARLY);
        accept(FIRST, 3);
        fleet = SECOND;

        assertThat(claim(FIRST, LATE).verdict()).isEqualTo(Verdict.OTHER_VERSION);
        assertThat(claim(SECOND, LATE).verdict()).isEqualTo(Verdict.GRANTED);
        Vote promise = fence(SECOND, 1);
        assertThat(promise.claims()).isEqualTo(EARLY.with(LATE));
        assertThat(promise.accepted()).isEmpty();
    }

    @Test
    void anOlderVersionInTheCatalogLiftsNoFence() {
        fleet = SECOND;
        fence(SECOND, 1);
        fleet = FIRST;

        assertThat(claim(FIRST, LATE).verdict()).isEqualTo(Verdict.OTHER_VERSION);
        assertThat(claim(SECOND, LATE).verdict()).isEqualTo(Verdict.FENCED);
    }

    @Test
    void aHigherBallotLearnsOfTheProposalAndShutsOutTheLowerOne() {
        assertThat(accept(FIRST, 2).verdict()).isEqualTo(Verdict.GRANTED);
        assertThat(claim(FIRST, EARLY).verdict()).isEqualTo(Verdict.FENCED);
        assertThat(fence(FIRST, 1).verdict()).isEqualTo(Verdict.FENCED);

        assertThat(fence(FIRST, 3).accepted().flatMap(FleetMotion::next)).contains(SECOND);
        assertThat(fence(FIRST, 3).verdict()).isEqualTo(Verdict.GRANTED);
        assertThat(accept(FIRST, 2).promised().map(FleetMotion::ballot)).contains(new Ballot(3, 0));
    }

    @Test
    void aWitnessTakesOnlyATrailThatMeetsTheOneItHolds() {
        assertThat(witness(trail(1, 1, 3))).isEmpty();
        assertThat(witness(trail(1, 3, 5))).as("a continuation").isEmpty();
        assertThat(witness(trail(1, 2, 2))).as("a hub that is behind").isEmpty();

        assertThat(witness(trail(1, 6, 7))).as("a gap").containsEntry("fra", trail(1, 1, 5));
        SealDigestHistory fork = trail(1, 1, 3).with(trail(2, 4, 9).sealDigests());
        assertThat(witness(fork)).as("another history").containsEntry("fra", trail(1, 1, 5));
    }

    @Test
    void anAcceptedLossLetsAnotherHistoryBeWitnessed() {
        witness(trail(1, 1, 3));
        var log = LogHistory.EMPTY.with(new LogHistory.Epoch(9, 0, 0, 1_000, true));
        fleet = SECOND.with(FRA.with(new FleetSite.DataLoss(0, 9_000, log)));

        assertThat(witness(trail(2, 4, 5))).isEmpty();
        assertThat(witness(trail(1, 1, 6))).containsEntry("fra", trail(2, 4, 5));
    }

    @Test
    void aWitnessThatKnowsOfAStartRecordsNoMoreOfAHistoryWithoutIt() {
        long start = 10 * Span.SLICE_MILLIS;
        witness(trail(1, 1, 3));

        assertThat(witness(SealDigestHistory.EMPTY, start)).containsEntry("fra", trail(1, 1, 3));

        assertThat(witness(trail(1, 1, 2))).as("what it has already").isEmpty();
        assertThat(witness(trail(1, 1, 5))).containsEntry("fra", trail(1, 1, 3));
        assertThat(witness(trail(1, 1, 10), start)).isEmpty();
        assertThat(witness(trail(1, 1, 11)))
                .as("once the trail has passed the start")
                .isEmpty();
    }

    @Test
    void aTrailOfADayKeepsAMarkNearEveryAge() {
        SealDigestHistory digestHistory = SealDigestHistory.EMPTY;
        int seals = 17_280;
        for (int seal = 1; seal <= seals; seal++) {
            digestHistory = digestHistory.with(trail(1, seal, seal).sealDigests());
        }

        List<Long> ages = digestHistory.times().stream()
                .map(time -> seals + 1 - time / Span.SLICE_MILLIS)
                .toList();
        assertThat(ages)
                .hasSize(SealDigestHistory.MAX_MARKS)
                .startsWith((long) seals)
                .endsWith(2L, 1L);
        for (int i = 1; i < ages.size(); i++) {
            assertThat(ages.get(i - 1)).isLessThanOrEqualTo(3 * ages.get(i));
        }
    }

    private static SealDigestHistory trail(int history, long firstSlice, long lastSlice) {
        return new SealDigestHistory(LongStream.rangeClosed(firstSlice, lastSlice)
                .mapToObj(slice -> new SealDigest(slice * Span.SLICE_MILLIS, history))
                .toList());
    }

    private Map<String, SealDigestHistory> witness(SealDigestHistory digestHistory) {
        return witness(digestHistory, 0);
    }

    private Map<String, SealDigestHistory> witness(SealDigestHistory digestHistory, long start) {
        var request = new VoteRequest.Witness(
                1, fleet.digest(), new TreeMap<>(Map.of("fra", digestHistory)), new TreeMap<>(Map.of("fra", start)));
        return ((VoteReply.Witnessed) apply(request)).unmatched();
    }

    private Vote claim(Fleet under, FinalWindowClaims claims) {
        return (Vote) apply(new VoteRequest.Claim(1, under.digest(), claims));
    }

    private Vote fence(Fleet under, long round) {
        var motion = FleetMotion.unsigned(under.digest(), new Ballot(round, 0), Optional.empty());
        return (Vote) apply(new VoteRequest.Fence(1, motion));
    }

    private Vote accept(Fleet under, long round) {
        var motion = FleetMotion.unsigned(under.digest(), new Ballot(round, 0), Optional.of(SECOND));
        return (Vote) apply(new VoteRequest.Accept(1, motion));
    }

    private VoteReply apply(VoteRequest request) {
        VoteReply reply =
                votes.apply(ControlMessageCodec.decodeRequest(ControlMessageCodec.encode(request)), Optional.of(fleet));
        var out = new ByteWriter();
        votes.write(out);
        votes = VoterState.read(new ByteReader(out.toArray()));
        return ControlMessageCodec.decodeReply(ControlMessageCodec.encode(reply));
    }
}
