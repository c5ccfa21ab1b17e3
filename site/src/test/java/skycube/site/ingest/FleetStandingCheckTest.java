package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Submission;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetMotion;
import skycube.wire.VoteRequest;
import skycube.wire.VoterState;
import skycube.wire.vote.Ballot;

class FleetStandingCheckTest {
    private static final Fleet FOUNDED = Fleet.draft(
                    new ClusterLayout(
                            Schema.CDN,
                            List.of("east"),
                            List.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"))),
                    1)
            .founded(0);

    private VoterState votes = new VoterState();
    private Optional<Fleet> fleet = Optional.empty();
    private HubCheckResults hubChecks = HubCheckResults.NONE;
    private long sinceInFile = Long.MIN_VALUE;

    @Test
    void aSiteWithASinceSavesNothingUntilAHubHasFollowedItsLog() throws IOException {
        sinceInFile = NOW - 1_000;
        assertThat(reachesLog("fra", NOW)).isFalse();

        fleet = Optional.of(FOUNDED.with(FOUNDED.sites().getFirst().withTimes(sinceInFile, Long.MAX_VALUE)));
        assertThat(reachesLog("fra", NOW)).isFalse();

        hubChecks = new HubCheckResults(NOW, Optional.empty(), 0, RestoredLogVerdict.NONE);
        assertThat(reachesLog("fra", NOW)).isTrue();
    }

    @Test
    void aSiteSavesRecordsUntilItHearsOfAFleetThatLacksIt() throws IOException {
        assertThat(reachesLog("syd", NOW)).isTrue();

        fleet = Optional.of(FOUNDED);

        assertThat(reachesLog("syd", NOW)).isFalse();
        assertThat(reachesLog("fra", NOW)).isTrue();
    }

    @Test
    void aSiteThatHasAcceptedItsRetirementPutsOffLaterRecordsUntilTheVoteHasEnded() throws IOException {
        fleet = Optional.of(FOUNDED);
        Fleet retiring = FOUNDED.with(FOUNDED.sites().getFirst().withTimes(Long.MIN_VALUE, NOW + 1_000))
                .succeeding(FOUNDED, 2);
        votes.apply(
                new VoteRequest.Accept(
                        1, FleetMotion.unsigned(FOUNDED.digest(), new Ballot(1, 1), Optional.of(retiring))),
                fleet);

        assertThat(reachesLog("fra", NOW + 999)).isTrue();
        assertThat(reachesLog("fra", NOW + 1_000)).isFalse();

        fleet = Optional.of(FOUNDED.succeeding(FOUNDED, 2));

        assertThat(reachesLog("fra", NOW + 1_000)).isTrue();
    }

    /** A third ballot may yet find the retirement accepted at other sites. */
    @Test
    void aRetiringSitePutsOffLaterRecordsThroughARestartAlthoughItHasAcceptedAnotherVersionSince() throws IOException {
        fleet = Optional.of(FOUNDED);
        Fleet retiring = FOUNDED.with(FOUNDED.sites().getFirst().withTimes(Long.MIN_VALUE, NOW + 1_000));
        votes.apply(new VoteRequest.Fence(1, motion(1, retiring)), fleet);
        votes.apply(new VoteRequest.Accept(2, motion(2, FOUNDED)), fleet);

        var checkpoint = new ByteWriter();
        votes.write(checkpoint);
        votes = VoterState.read(new ByteReader(checkpoint.toArray()));

        assertThat(reachesLog("fra", NOW + 1_000)).isFalse();
    }

    private static FleetMotion motion(long round, Fleet next) {
        return FleetMotion.unsigned(FOUNDED.digest(), new Ballot(round, 1), Optional.of(next.succeeding(FOUNDED, 2)));
    }

    /** The log here never replies, so only a refusal completes. */
    private boolean reachesLog(String site, long time) throws IOException {
        byte[] line = GOOD.replaceFirst("\"ts\":\\d+", "\"ts\":" + time).getBytes(UTF_8);
        ParsedBody parsed = new NdjsonReader(Schema.CDN).read(new ByteArrayInputStream(line), NOW);
        var check = new FleetStandingCheck(
                site,
                sinceInFile != Long.MIN_VALUE,
                () -> hubChecks,
                () -> fleet,
                () -> fleet.map(votes::retirementsProposedAfter).orElse(Map.of()),
                _ -> new CompletableFuture<>());
        return !check.append(new Submission(null, parsed.batch(), List.of(), 0, new ParseContext(NOW, 0)))
                .isDone();
    }
}
