package skycube.lab.sim.world;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;
import skycube.site.log.state.LogState;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentRepairer;
import skycube.site.log.store.SegmentStore;
import skycube.site.views.CubeSettings;
import skycube.site.views.FolderPaneStore;
import skycube.site.views.SiteCube;

/**
 * One site node on a real folder: the real log state, segments, checkpoints, cube and roll-up. It applies each command at
 * once, without Raft. Its background tasks wait until {@link #runTasks}.
 */
final class FileBackedSiteNode {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Path folder;
    private final SegmentFolder segments;
    private final SegmentStore store;
    private final CheckpointFile checkpoints;
    private final LogState state;
    private final SiteCube cube;
    private List<RollUpCopySource> peers = List.of();

    /** @param peer the node from which this one copies all that it needs, if its site is not new */
    FileBackedSiteNode(
            Path folder, Schema schema, SiteLocation place, long memoryBytes, Optional<FileBackedSiteNode> peer)
            throws IOException {
        this.folder = Files.createDirectories(folder);
        segments = new SegmentFolder(folder.resolve("segments"));
        store = new SegmentStore(segments, schema);
        checkpoints = new CheckpointFile(folder.resolve("checkpoint"), store, segments);
        if (peer.isPresent()) {
            checkpoints.load();
            peer.get().checkpoint();
            checkpoints.install(Files.readAllBytes(peer.get().folder.resolve("checkpoint")));
            peers = List.of(peer.get().cube);
        }
        state = checkpoints.load().state();
        peer.ifPresent(this::copySegments);
        cube = new SiteCube(new SiteCube.Parts(
                schema,
                place,
                () -> store,
                () -> peers,
                new UnsyncedPaneStore(new FolderPaneStore(folder.resolve("panes"))),
                tasks::add,
                CubeSettings.defaults().withLimits(memoryBytes, 2)));
    }

    Path folder() {
        return folder;
    }

    LogState state() {
        return state;
    }

    RetentionHorizon horizon() {
        return store.horizon();
    }

    SiteCube cube() {
        return cube;
    }

    void forgetPeer() {
        peers = List.of();
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** Expired segments are deleted only here. */
    void checkpoint() throws IOException {
        checkpoints.save(checkpoints.draft(state.epochTerm(), state.position(), state));
    }

    private void copySegments(FileBackedSiteNode peer) {
        var segmentRepairer = new SegmentRepairer(store, segments, () -> List.of(peer::readSegment), () -> 0);
        try {
            if (segments.suspectCount() > 0) {
                segmentRepairer.turn();
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot copy the segments", e);
        }
    }

    private byte[] readSegment(long name, long offset) throws IOException {
        try (InputStream in = Files.newInputStream(segments.file(name))) {
            in.skipNBytes(offset);
            return in.readNBytes(SegmentRepairer.CHUNK_BYTES);
        }
    }
}
