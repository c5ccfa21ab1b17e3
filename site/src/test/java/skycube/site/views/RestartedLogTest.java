package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.RecordsBehindException;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentStore;

/** The log starts anew from its checkpoint, as it does on a full disk, while the cube goes on. */
class RestartedLogTest {
    @TempDir
    Path folder;

    @Test
    void aSealedSliceAfterTheCheckpointDoesNotPassForEmpty() throws IOException {
        var segments = new SegmentFolder(folder.resolve("records"));
        var store = new SegmentStore(segments, Schema.CDN);
        var checkpoints = new CheckpointFile(folder.resolve("checkpoint"), store, segments);
        var cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN, Oracle.PLACE, () -> store, List::of, new MemoryPaneStore(), Runnable::run, Rig.plain()));
        var slice = new Span(Rig.START, Rig.START + Span.SLICE_MILLIS);
        LogState log = checkpoints.load().state();
        log.apply(new Command.Seal(slice.start(), 0));
        log.announceTo(cube);
        checkpoints.save(checkpoints.draft(1, 0, log));
        Batch batch = new Draws(new SplittableRandom(1)).batch(20, slice::start);
        log.apply(new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
        log.apply(new Command.Seal(slice.end(), 0));
        SpanSnapshotReader look = cube.look(Draws.speedBy(Filter.all(), "domain"), slice);
        assertThat(look.load().join().size()).isPositive();

        checkpoints.load();

        assertThat(look.load())
                .failsWithin(Duration.ZERO)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(RecordsBehindException.class);
    }
}
