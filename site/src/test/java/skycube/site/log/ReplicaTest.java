package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.log.raft.EntryId;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.store.Checkpoint;
import skycube.wire.LogHistory;

class ReplicaTest {
    private static final long START = 1_800_000_000_000L;

    private final List<String> advanced = new ArrayList<>();
    private final Replica replica = new Replica(Schema.CDN, (producer, _) -> advanced.add(producer), _ -> {});
    private long term = 1;
    private long index;

    @Test
    void aRefusedBatchIsNotItsProducersProgress() {
        replica.reset(Checkpoint.origin(new MemoryRecords()));
        apply(new Command.BeginEpoch(term, 7, START));
        apply(new Command.Seal(START, 0));

        save(new Sender("p", 5, 99));
        assertThat(advanced).containsExactly("p");

        save(new Sender("p", 4, 99));
        assertThat(advanced).as("after an older number").containsExactly("p");
    }

    @Test
    void aLeaderWritesNothingBeforeItHasBegunItsOwnEpoch() {
        replica.reset(Checkpoint.origin(new MemoryRecords()));
        apply(new Command.BeginEpoch(term, 7, START));
        apply(new Command.Seal(START, 0));

        term = 3;
        apply(new Command.BeginEpoch(2, 8, START));
        save(new Sender("p", 5, 99));
        assertThat(replica.summary().position()).isEqualTo(1);

        apply(new Command.BeginEpoch(term, 9, START + 1));
        apply(new Command.BeginEpoch(term, 10, START + 2));
        save(new Sender("p", 5, 99));
        assertThat(replica.summary().position()).isEqualTo(2);
        assertThat(replica.summary().history().epochs())
                .containsExactly(
                        new LogHistory.Epoch(7, 0, 0, START, false),
                        new LogHistory.Epoch(9, 1, START, START + 1, false));
    }

    private void save(Sender sender) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(START, "d", "/", 200, 1, 1);
        Batch batch = builder.build();
        apply(new Command.Save(new Submission(sender, batch, List.of(), 0), BatchCodec.encode(batch)));
    }

    private void apply(Command command) {
        byte[] entry =
                RaftEntries.pack(++index, List.of(CommandCodec.encode(command))).getFirst();
        replica.apply(new EntryId(term, index), entry);
    }
}
