package skycube.site.log.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.site.log.state.LogState;

/** Keeps the newest checkpoint, and the segment files in step with it. One thread at a time makes the calls. */
public final class CheckpointFile {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);

    /** Listing the folder costs as much as there are segments, so stray files are looked for only this seldom. */
    private static final int CHECKPOINTS_PER_SWEEP = 64;

    private final Path file;
    private final SegmentStore store;
    private final SegmentFolder folder;
    private int savedSinceLoad;

    /** A checkpoint that is on the heap only. */
    public static final class Draft {
        private final byte[] bytes;
        private final SegmentStore.Chores chores;
        /** The names of all its segments, if the folder is to be swept of others. */
        private final Optional<Set<Long>> kept;

        private Draft(byte[] bytes, SegmentStore.Chores chores, Optional<Set<Long>> kept) {
            this.kept = kept;
            this.bytes = bytes;
            this.chores = chores;
        }
    }

    public CheckpointFile(Path file, SegmentStore store, SegmentFolder folder) {
        this.file = file;
        this.store = store;
        this.folder = folder;
    }

    /** Resets the store to the checkpoint. A damaged one counts as none. */
    public Checkpoint load() throws IOException {
        Checkpoint checkpoint = Checkpoint.origin(store);
        try {
            checkpoint = Files.exists(file) ? Checkpoint.decode(Files.readAllBytes(file), store) : checkpoint;
        } catch (CorruptException e) {
            LOG.warn("{} is damaged, so the state will come from the peers: {}", file, e.getMessage());
        }
        store.reset(checkpoint.records());
        savedSinceLoad = 0;
        return checkpoint;
    }

    /** Quick. Nothing may be applied meanwhile. */
    public Draft draft(long term, long index, LogState state) {
        ByteWriter out = Checkpoint.begin(term, index);
        SegmentStore.Chores chores = store.writeIndex(out);
        state.write(out);
        boolean sweeps = savedSinceLoad % CHECKPOINTS_PER_SWEEP == 0;
        return new Draft(Checkpoint.finish(out), chores, sweeps ? Optional.of(store.names()) : Optional.empty());
    }

    /** Slow. The log may be applied meanwhile. */
    public void save(Draft draft) throws IOException {
        store.flush();
        folder.sync(draft.chores.unsynced());
        replace(draft.bytes);
        folder.delete(draft.chores.expired());
        store.markDone(draft.chores);
        if (draft.kept.isPresent()) {
            folder.sweep(draft.chores.position(), draft.kept.get());
        }
        savedSinceLoad++;
    }

    /**
     * Adopts a peer's checkpoint, for the next {@link #load}. Segments that differ, or are not synced, turn suspect.
     */
    public void install(byte[] bytes) throws IOException {
        List<SegmentIndex.Content> wanted =
                Checkpoint.decode(bytes, store).records().contents();
        Set<SegmentIndex.Content> held = Set.copyOf(store.contents());
        store.flush();
        folder.sync(store.writeIndex(new ByteWriter()).unsynced());
        folder.retireIndex();
        folder.suspect(wanted.stream()
                .filter(content -> !held.contains(content))
                .map(SegmentIndex.Content::name)
                .toList());
        replace(bytes);
    }

    /** A checkpoint vouches for every file that it names and that has no marker. */
    private void replace(byte[] bytes) throws IOException {
        folder.markSuspects();
        FileOperations.replace(file, bytes);
    }
}
