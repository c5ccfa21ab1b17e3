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
import skycube.site.log.state.Commands;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.store.Checkpoint;

class ReplicaTest {
    private static final long START = 1_800_000_000_000L;

    private final List<String> advanced = new ArrayList<>();
    private final Replica replica = new Replica(Schema.CDN, (producer, _) -> advanced.add(producer));
    private long index;

    @Test
    void aRefusedBatchIsNotItsProducersProgress() {
        replica.reset(Checkpoint.origin(new MemoryRecords()));
        apply(new Command.Seal(START, 0));

        save(new Sender("p", 5, 99));
        assertThat(advanced).containsExactly("p");

        save(new Sender("p", 4, 99));
        assertThat(advanced).as("after an older number").containsExactly("p");
    }

    private void save(Sender sender) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(START, "d", "/", 200, 1, 1);
        Batch batch = builder.build();
        apply(new Command.Save(new Submission(sender, batch, List.of(), 0), BatchCodec.encode(batch)));
    }

    private void apply(Command command) {
        byte[] entry =
                RaftEntries.pack(++index, List.of(Commands.encode(command))).getFirst();
        replica.apply(new EntryId(1, index), entry);
    }
}
