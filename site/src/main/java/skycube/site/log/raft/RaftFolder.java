package skycube.site.log.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Properties;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;

/**
 * Ratis's own files. Before each start they are cut down to what is sound: an unbroken run of entries that continues
 * the checkpoint. Dropping entries is safe only because the {@link RollbackGuard} never relies on the disk.
 *
 * <p>If one copy of the folder was put over another, their files may meet at an index by chance. Ratis closes a file
 * before it opens the next, and stores a term before any entry of it. A file that breaks either rule is of the other copy.
 */
class RaftFolder {
    private static final Logger LOG = LoggerFactory.getLogger(RaftFolder.class);

    /** The sound beginning of a segment file. */
    private static final class Sound {
        long entries;
        long bytes = SegmentedRaftLogFormat.getHeaderLength();
        EntryId last = EntryId.NONE;
        boolean contradictsCheckpoint;
    }

    private final Path folder;
    private @Nullable Path openSegment;
    private String openSegmentIdentity = "";
    private volatile long syncedTerm;

    RaftFolder(Path root) {
        this.folder = root.resolve(RatisSettings.GROUP.getUuid().toString()).resolve("current");
    }

    void prepare(EntryId checkpoint, long leastTerm) throws IOException {
        FileOperations.makeFolder(folder);
        EntryId last = keepSoundEntries(checkpoint);
        // The members never change, and their addresses are the topology's to say.
        Files.deleteIfExists(folder.resolve("raft-meta.conf"));
        storeTerm(Math.max(
                Math.max(storedTerm().orElse(0), leastTerm),
                last.max(checkpoint).term()));
    }

    /**
     * Makes sure that the next start finds at least this term. Ratis does not sync the rename of the file that holds it.
     * And if writing that file fails, Ratis goes on in the new term, whose entries would then pass for another copy's.
     * Safe for any thread.
     */
    void syncTerm(long term) throws IOException {
        if (term > syncedTerm) {
            syncNewTerm(term);
        }
    }

    /** The stored term stays. */
    void dropAll() throws IOException {
        drop(segments().reversed().stream().map(LogSegmentPath::getPath).toList(), "the site's log goes on without it");
        sync();
    }

    /** Ratis syncs a new segment's content but not its name. Call this before each flush, from the flushing thread. */
    void syncIfSegmentIsNew() throws IOException {
        if (openSegment != null && openSegmentIdentity.equals(identity(openSegment))) {
            return;
        }
        for (Path file : FileOperations.list(folder)) {
            if (isOpen(file)) {
                openSegment = file;
                openSegmentIdentity = identity(file);
            }
        }
        sync();
    }

    private synchronized void syncNewTerm(long term) throws IOException {
        if (storedTerm().orElse(0) < term) {
            storeTerm(term);
        } else if (term > syncedTerm) {
            sync();
            syncedTerm = term;
        }
    }

    /** The vote is left out: the gate refuses to vote again in any term that this node may have known. */
    private void storeTerm(long term) throws IOException {
        FileOperations.replace(folder.resolve("raft-meta"), ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
        syncedTerm = term;
    }

    private void sync() throws IOException {
        FileOperations.sync(folder);
    }

    private EntryId keepSoundEntries(EntryId checkpoint) throws IOException {
        var kept = new ArrayList<Path>();
        EntryId last = EntryId.NONE;
        boolean contradicts = false;
        boolean isLastOpen = false;
        long storedTerm = storedTerm().orElse(Long.MAX_VALUE);
        for (LogSegmentPath segment : segments()) {
            long start = firstIndex(segment.getPath());
            if (kept.isEmpty() || isLastOpen || start != last.index() + 1) {
                if (start > checkpoint.index() + 1 || start <= last.index()) {
                    drop(List.of(segment.getPath()), "it does not continue the entries before it");
                    continue;
                }
                drop(kept, "the checkpoint covers the gap after it");
                kept.clear();
            }
            Sound sound = read(segment, start, checkpoint);
            if (sound.entries == 0) {
                drop(List.of(segment.getPath()), "it has no sound entry");
            } else if (sound.last.term() > storedTerm) {
                drop(List.of(segment.getPath()), "its term is later than the folder's");
            } else {
                kept.add(closeOff(segment.getPath(), start, sound));
                last = sound.last;
                isLastOpen = isOpen(segment.getPath());
                contradicts |= sound.contradictsCheckpoint;
            }
        }
        if (contradicts || last.index() < checkpoint.index()) {
            drop(kept, "the checkpoint supersedes it");
        }
        return last;
    }

    private List<LogSegmentPath> segments() throws IOException {
        return FileOperations.list(folder).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(segment -> firstIndex(segment.getPath())))
                .toList();
    }

    private static boolean isOpen(Path segment) {
        return segment.getFileName().toString().startsWith("log_inprogress_");
    }

    private static long firstIndex(Path segment) {
        return Long.parseLong(segment.getFileName().toString().replaceFirst("\\D+(\\d+).*", "$1"));
    }

    private static Sound read(LogSegmentPath segment, long start, EntryId checkpoint) {
        var sound = new Sound();
        var file = segment.getPath().toFile();
        try {
            LogSegment.readSegmentFile(
                    file, segment.getStartEnd(), RatisSettings.MAX_ENTRY, CorruptionPolicy.EXCEPTION, null, entry -> {
                        if (entry.getIndex() != start + sound.entries) {
                            throw new CorruptException("entry " + entry.getIndex() + " is out of place");
                        }
                        int size = entry.getSerializedSize();
                        sound.entries++;
                        sound.bytes += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
                        sound.last = new EntryId(entry.getTerm(), entry.getIndex());
                        sound.contradictsCheckpoint |=
                                entry.getIndex() == checkpoint.index() && entry.getTerm() != checkpoint.term();
                    });
        } catch (IOException | RuntimeException e) {
            LOG.warn("{} is torn or damaged after {} entries: {}", file, sound.entries, e.toString());
        }
        return sound;
    }

    /**
     * It is synced too: a process that was killed may have left entries in the page cache only. A file that was open is
     * first written over with its own bytes, since Linux counts the pages of a sync that failed as written.
     */
    private Path closeOff(Path file, long start, Sound sound) throws IOException {
        try (var channel = FileChannel.open(file, WRITE)) {
            var again = ByteBuffer.wrap(FileOperations.read(file, 0, isOpen(file) ? (int) sound.bytes : 0));
            while (again.hasRemaining()) {
                channel.write(again);
            }
            channel.truncate(sound.bytes).force(true);
        }
        return Files.move(file, folder.resolve("log_" + start + "-" + sound.last.index()), ATOMIC_MOVE);
    }

    private static void drop(List<Path> files, String reason) throws IOException {
        for (Path file : files) {
            LOG.info("Deleting {}: {}", file, reason);
            Files.delete(file);
        }
    }

    private OptionalLong storedTerm() {
        try {
            var properties = new Properties();
            properties.load(new StringReader(Files.readString(folder.resolve("raft-meta"))));
            return OptionalLong.of(Long.parseLong(properties.getProperty("term")));
        } catch (IOException | IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }

    /** Tells a file from a later one of the same name, which a truncation of the log can make. */
    private static String identity(Path file) throws IOException {
        try {
            var attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.creationTime();
        } catch (NoSuchFileException _) {
            return "";
        }
    }
}
