package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.DataFolder;
import skycube.app.FolderOwner;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.SharedMemoryFolder;

/**
 * The {@link WriteGapCheck}'s newest marker, kept in shared memory, where it outlives the process but not the machine. A store
 * that has that write is no old copy. Without the hint a hub only waits until it has heard another node.
 *
 * <p>A hub has one hint, whichever folder it runs on. So a run on one folder ends what the hint said of another.
 *
 * <pre>
 * version:1 marker folder
 * </pre>
 */
final class SharedMemoryWriteMarker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryWriteMarker.class);
    private static final int VERSION = 1;

    private record Content(byte[] marker, String folder) {}

    private final Path home;
    private final Path file;
    private final String folder;
    private @Nullable RandomAccessFile out;

    /** @param home the folder for all of this user's hints */
    SharedMemoryWriteMarker(Path home, Path data) throws IOException {
        this.home = home;
        folder = data.toAbsolutePath().normalize().toString();
        file = fileOf(home, DataFolder.ownerOf(data).orElse(folder));
    }

    /**
     * Lets the hub of a refounded cluster keep its hint. Without that, it could not tell which of the windows that waited for the lost
     * sites have had a final, and they would all be 410.
     */
    static void inherit(Path home, FolderOwner owner) {
        Path present = fileOf(home, owner.name());
        try {
            for (String name : owner.formerNames().reversed()) {
                Path former = fileOf(home, name);
                if (Files.exists(former) && Files.notExists(present)) {
                    Files.move(former, present);
                }
                Files.deleteIfExists(former); // It must not vouch for an old copy once the present hint is gone.
            }
        } catch (IOException e) {
            LOG.debug("The hub does without its hint from before the refounding: {}", e.toString());
        }
    }

    private static Path fileOf(Path home, String owner) {
        return home.resolve("hubs")
                .resolve(UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)).toString());
    }

    Optional<byte[]> recall() {
        try {
            SharedMemoryFolder.requireOwn(home);
            return read(file).map(Content::marker);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** The hub is about to write to a store that the hint does not describe, so the one that it does will be old. */
    void forget() throws IOException {
        if (recall().isPresent()) {
            Files.deleteIfExists(file);
        }
    }

    /** Until this call, {@link #write} does nothing. It also deletes the hints of data folders that are gone. */
    void begin() {
        if (out != null) {
            return;
        }
        try {
            SharedMemoryFolder.requireOwn(home);
            for (Path other : FileOperations.list(Files.createDirectories(home.resolve("hubs")))) {
                if (read(other)
                        .filter(hint -> Files.notExists(Path.of(hint.folder)))
                        .isPresent()) {
                    Files.deleteIfExists(other);
                }
            }
            out = new RandomAccessFile(file.toFile(), "rw");
        } catch (IOException e) {
            LOG.warn("Cannot keep a hint in {}, so a restart will need another node: {}", home, e.toString());
            if (recall().isPresent()) {
                giveUp(e);
            }
        }
    }

    void write(byte[] marker) {
        try {
            if (out != null) {
                out.seek(0);
                out.write(new ByteWriter()
                        .oneByte(VERSION)
                        .bytes(marker)
                        .text(folder)
                        .toArray());
            }
        } catch (IOException e) {
            giveUp(e);
        }
    }

    /** A hint that has fallen behind would vouch for an old copy, so the hub must not go on beside one. */
    private void giveUp(IOException cause) {
        close();
        if (!file.toFile().delete()) {
            throw new UncheckedIOException(cause);
        }
    }

    @Override
    public void close() {
        try {
            if (out != null) {
                out.close();
            }
        } catch (IOException _) {
            // Nothing is buffered, so nothing is lost.
        }
        out = null;
    }

    private static Optional<Content> read(Path file) {
        try {
            var in = new ByteReader(Files.readAllBytes(file));
            return in.oneByte() == VERSION ? Optional.of(new Content(in.bytes(), in.text())) : Optional.empty();
        } catch (IOException | CorruptException _) {
            return Optional.empty();
        }
    }
}
