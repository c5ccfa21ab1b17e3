package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.site.SiteLog.Submission;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

class LogDigestsTest {
    private static final long START = 1_800_000_000_000L;

    @Test
    void twoHistoriesOfOneEpochShareOnlyTheMarksBeforeTheyPart() {
        LogState first = begun();
        SealDigest shared = saveAndSeal(first, 7, 1);
        LogState second = restarted(first);

        SealDigest lost = saveAndSeal(first, 8, 2);
        saveAndSeal(second, 9, 2);

        assertThat(second.position()).isEqualTo(first.position());
        assertThat(read(second, shared, lost).found().sealDigests())
                .contains(shared)
                .doesNotContain(lost);
        assertThat(saveAndSeal(second, 5, 3)).isNotEqualTo(saveAndSeal(first, 5, 3));
    }

    @Test
    void aNodeThatStartsFromACheckpointHasTheSameMarks() {
        LogState running = begun();
        SealDigest early = saveAndSeal(running, 7, 1);
        LogState restarted = restarted(running);

        assertThat(restarted.newestMark()).isEqualTo(early);
        assertThat(saveAndSeal(restarted, 8, 2)).isEqualTo(saveAndSeal(running, 8, 2));
        assertThat(read(restarted, early)).isEqualTo(read(running, early));
    }

    @Test
    void nodesThatWereUpgradedAtDifferentTimesAgreeFromTheNextEpochOn() {
        LogState early = begun();
        saveAndSeal(early, 7, 1);
        LogState late = LogState.read(checkpointOf(early), new MemoryRecords(), 9);
        SealDigest unknown = saveAndSeal(early, 8, 2);
        assertThat(saveAndSeal(late, 8, 2)).isEqualTo(SealDigest.NONE);

        List.of(early, late).forEach(state -> state.apply(new Command.BeginEpoch(2, 22, START)));

        assertThat(saveAndSeal(late, 9, 3)).isEqualTo(saveAndSeal(early, 9, 3));
        assertThat(read(late, unknown).knownFrom()).isGreaterThan(unknown.sealedBefore());
    }

    private static LogState begun() {
        var state = new LogState(new MemoryRecords());
        state.apply(new Command.BeginEpoch(1, 11, START));
        state.apply(new Command.Seal(START, 0));
        return state;
    }

    private static LogState restarted(LogState state) {
        return LogState.read(checkpointOf(state), new MemoryRecords());
    }

    private static ByteReader checkpointOf(LogState state) {
        var out = new ByteWriter();
        state.write(out);
        return new ByteReader(out.toArray());
    }

    private static VoteReply.LogRead read(LogState state, SealDigest... sealDigests) {
        List<Long> times =
                List.of(sealDigests).stream().map(SealDigest::sealedBefore).toList();
        return (VoteReply.LogRead) state.vote(new VoteRequest.ReadLog(1, times));
    }

    private static SealDigest saveAndSeal(LogState state, long bytes, int slice) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(START, "example.org", "/", 200L, bytes, 1L);
        Batch batch = builder.build();
        state.apply(new Command.Save(new Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
        state.apply(new Command.Seal(START + 5_000L * slice, 0));
        return state.newestMark();
    }
}
