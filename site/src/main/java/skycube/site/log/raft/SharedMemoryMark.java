package skycube.site.log.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.SharedMemoryFolder;

/**
 * Keeps the highest {@link ProgressMark} that a node has shown in shared memory, which outlives the process but not the
 * machine. This <em>hint</em> may be lost at the cost only of time. It counts only beside a data folder that the same
 * run has stamped, so it cannot mislead a folder that has been in use elsewhere since, or a new site's at the same
 * path. An old copy of the folder may still fit an old hint, so a peer must confirm the hint too: see {@link
 * NodeIncarnationTable}.
 *
 * <pre>
 * version:1 run:8 term:8 lastTerm:8 lastIndex:8 folder count (node incarnation:8)* checksum:8
 * the stamp in the data folder is run:8
 * </pre>
 */
public final class SharedMemoryMark implements Closeable {
    private static final int VERSION = 2;
    private static final String REQUESTS = "requests";
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryMark.class);

    private record Content(long run, ProgressMark mark, String folder, Map<String, Long> incarnations) {}

    private final Path home;
    private final Path file;
    private final Path folder;
    private final long run = new SecureRandom().nextLong();
    private @Nullable RandomAccessFile out;
    private boolean hasBegun;
    private ProgressMark mark = ProgressMark.NONE;
    private Map<String, Long> incarnations = Map.of();

    /** @param home the folder for all of this user's hints; without it the node does without a hint */
    public SharedMemoryMark(Path home, Path folder) {
        this.home = home;
        this.folder = folder.toAbsolutePath().normalize();
        this.file = home.resolve(
                UUID.nameUUIDFromBytes(this.folder.toString().getBytes(UTF_8)).toString());
    }

    /** Where this folder's node lists its unanswered requests. That file is deleted with the hint, once the folder is gone. */
    public Path requestsFile() throws IOException {
        SharedMemoryFolder.requireOwn(home);
        return Files.createDirectories(home.resolve(REQUESTS)).resolve(file.getFileName());
    }

    /** What the last run on this folder had shown, if that is known. */
    Optional<ProgressMark> recall() {
        return recallContent().map(Content::mark);
    }

    Map<String, Long> recallIncarnations() {
        return recallContent().map(Content::incarnations).orElse(Map.of());
    }

    private Optional<Content> recallContent() {
        try {
            SharedMemoryFolder.requireOwn(home);
            long stamp = new ByteReader(Files.readAllBytes(stampFile())).fixed();
            return read(file).filter(content -> content.run() == stamp);
        } catch (IOException | CorruptException e) {
            LOG.debug("No hint for {}", folder, e);
            return Optional.empty();
        }
    }

    /** The stamp goes first, and must not fail: it is what voids an earlier run's hint if this one cannot be kept. */
    synchronized void begin(ProgressMark first) throws IOException {
        if (!hasBegun) {
            FileOperations.replace(stampFile(), new ByteWriter().fixed(run).toArray());
            hasBegun = true;
            try {
                SharedMemoryFolder.requireOwn(home);
                sweep();
                Files.deleteIfExists(file);
                out = new RandomAccessFile(file.toFile(), "rw");
            } catch (IOException e) {
                LOG.warn("Cannot keep a hint in {}, so a restart will need both other nodes: {}", home, e.toString());
            }
        }
        write(first);
    }

    synchronized void write(ProgressMark newMark) {
        mark = newMark;
        save();
    }

    synchronized void write(Map<String, Long> newIncarnations) {
        incarnations = newIncarnations;
        save();
    }

    private void save() {
        var bytes = new ByteWriter().oneByte(VERSION).fixed(run);
        mark.write(bytes);
        NodeIncarnationTable.write(incarnations, bytes.text(folder.toString()));
        bytes.fixed(FileOperations.checksum(bytes.toArray(), 0, bytes.size()));
        try {
            if (out != null) {
                out.seek(0);
                out.write(bytes.toArray());
            }
        } catch (IOException e) {
            // A hint that has fallen behind would be worse than none.
            out = null;
            if (!file.toFile().delete()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (out != null) {
            out.close();
        }
    }

    private Path stampFile() {
        return folder.resolve("run");
    }

    /** Deletes the hints of data folders that are gone. */
    private void sweep() throws IOException {
        for (Path other : FileOperations.list(home)) {
            if (read(other)
                    .filter(content -> Files.notExists(Path.of(content.folder())))
                    .isPresent()) {
                Files.deleteIfExists(home.resolve(REQUESTS).resolve(other.getFileName()));
                Files.deleteIfExists(other);
            }
        }
    }

    private static Optional<Content> read(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            var in = new ByteReader(bytes);
            int version = in.oneByte();
            var content = new Content(in.fixed(), ProgressMark.read(in), in.text(), NodeIncarnationTable.read(in));
            int checksum = FileOperations.checksum(bytes, 0, bytes.length - in.remaining());
            return version == VERSION && in.fixed() == checksum ? Optional.of(content) : Optional.empty();
        } catch (IOException | CorruptException _) {
            return Optional.empty();
        }
    }
}
