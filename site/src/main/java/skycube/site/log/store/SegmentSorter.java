package skycube.site.log.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;
import skycube.cube.Schema;
import skycube.site.log.store.SegmentRepairer.Source;

/**
 * Replaces this node's plain segment files by sorted ones, which it copies from a peer or makes itself. Both forms hold the same
 * batches, and the new file is checked and synced before it takes the old one's name. So the node has a whole copy at every moment, and
 * the log need not know of the change. One thread makes the calls.
 */
public final class SegmentSorter {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentSorter.class);

    public enum Step {
        NONE_DUE,
        /** A segment is due, but no peer has sorted it. */
        AWAITS_PEER,
        COPIED,
        /** This node has sorted a segment, or has found that there is no need to. */
        DONE
    }

    private final SegmentStore store;
    private final SegmentFolder folder;
    private final Supplier<List<Source>> peers;
    private final SortedFileWriter writer;

    /** @param memoryBytes about how much heap it may use */
    public SegmentSorter(
            SegmentStore store, SegmentFolder folder, Supplier<List<Source>> peers, Schema schema, long memoryBytes) {
        this.store = store;
        this.folder = folder;
        this.peers = peers;
        writer = new SortedFileWriter(schema, memoryBytes);
    }

    /**
     * Sees to the oldest plain segment that had ended by that sealed time.
     *
     * @param maySort whether this node does the work if no peer has done it
     * @throws IOException if the new file could not be written. The old one is untouched.
     */
    public Step step(long endedBy, boolean maySort) throws IOException {
        SegmentFolder.Suspects unverified = folder.unverified();
        Optional<SegmentIndex.Content> due = store.dueForSorting(endedBy, Set.copyOf(unverified.names()));
        if (due.isEmpty() || unverified.index() == null) {
            return Step.NONE_DUE;
        }
        Path file = folder.file(due.get().name());
        if (SegmentFile.isSorted(file) || Files.notExists(file)) {
            store.noteSorted(due.get(), file.toFile().length());
            return Step.DONE;
        }
        try {
            return replace(due.get(), maySort, unverified);
        } finally {
            Files.deleteIfExists(folder.sortedDraft());
        }
    }

    private Step replace(SegmentIndex.Content content, boolean maySort, SegmentFolder.Suspects atStart)
            throws IOException {
        Path draft = folder.sortedDraft();
        boolean isCopied = copy(content, draft);
        if (!isCopied && !maySort) {
            return Step.AWAITS_PEER;
        }
        if (isCopied || sort(content, draft)) {
            FileOperations.sync(draft);
            folder.replace(content.name(), draft, atStart);
        }
        return isCopied ? Step.COPIED : Step.DONE;
    }

    private boolean copy(SegmentIndex.Content content, Path draft) throws IOException {
        for (Source peer : peers.get()) {
            if (hasShorterFile(peer, content)
                    && SegmentRepairer.pull(peer, content, draft)
                    && Files.size(draft) < content.length()
                    && SegmentFile.isSound(draft, content)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasShorterFile(Source peer, SegmentIndex.Content content) {
        try {
            return peer.read(content.name(), content.length() - 1).length == 0;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns whether the draft should replace the file. */
    private boolean sort(SegmentIndex.Content content, Path draft) throws IOException {
        Path plain = folder.file(content.name());
        if (!SegmentFile.isSound(plain, content)) {
            folder.suspect(List.of(content.name()));
            return false;
        }
        try {
            writer.write(plain, content, draft);
            SegmentFile.verify(draft, content);
            if (Files.size(draft) < content.length()) {
                return true;
            }
        } catch (RuntimeException e) {
            LOG.warn("{} stays as it is, because it could not be sorted", plain, e);
        }
        store.noteSorted(content, content.length());
        return false;
    }
}
