package skycube.app.answers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import skycube.cube.FileOperations;
import skycube.cube.NumberedKeySet;
import skycube.duckdb.SharedCapacity;

/**
 * The folder for the revisions that cursors hold. A node cannot do without room on its disk, so they take no more than a
 * quarter of what is free, together with those left over from earlier processes. Each token has its {@linkplain SharedCapacity share} of that. Safe for any thread.
 */
final class CursorFolder {
    private static final int FREE_SHARES = 4;

    /** See {@link FileOperations#sync}. A test replaces it, to learn what a power cut would leave. */
    interface Syncer {
        void sync(Path path) throws IOException;
    }

    /** Sorting takes a whole revision into memory, so whoever does it holds this. */
    final Object sorting;

    private final Path path;
    private final Syncer syncer;
    /** Random at first, so that no name is that of a leftover. */
    private final AtomicLong files;

    private final SharedCapacity room;
    /** New files count against this owner's share. */
    private final String owner;

    /** All shares of the folder have this one map, so it is its own lock. */
    private final Map<KeyFile.Id, KeyFile> keyFiles;
    /** With their sizes. */
    private final Map<Path, Long> leftovers;

    CursorFolder(Path path, long maxBytes) throws IOException {
        this(path, maxBytes, FileOperations::sync);
    }

    CursorFolder(Path path, long maxBytes, Syncer syncer) throws IOException {
        FileOperations.makeFolder(path);
        this.path = path;
        this.syncer = syncer;
        sorting = new Object();
        files = new AtomicLong(new SecureRandom().nextLong(1L << 62));
        room = new SharedCapacity(maxBytes);
        owner = "";
        keyFiles = new HashMap<>();
        leftovers = new ConcurrentHashMap<>();
        try (Stream<Path> left = Files.list(path)) {
            for (Path file : left.toList()) {
                long bytes = Files.size(file);
                leftovers.put(file, bytes);
                room.take(owner, bytes);
            }
        }
    }

    private CursorFolder(CursorFolder whole, String owner) {
        this.owner = owner;
        path = whole.path;
        syncer = whole.syncer;
        sorting = whole.sorting;
        files = whole.files;
        room = whole.room;
        keyFiles = whole.keyFiles;
        leftovers = whole.leftovers;
    }

    /** The same folder, for writing on behalf of a token's owner. */
    CursorFolder shareOf(String newOwner) {
        return new CursorFolder(this, newOwner);
    }

    long heldBytes() {
        return room.held();
    }

    List<Path> leftovers(String kind) {
        return leftovers.keySet().stream()
                .filter(file -> file.toString().endsWith("." + kind))
                .toList();
    }

    /** One thread at a time. */
    void deleteLeftovers() {
        leftovers.forEach(this::delete);
        leftovers.clear();
    }

    Path resolve(String name) {
        return path.resolve(name);
    }

    void sync(Path file) throws IOException {
        syncer.sync(file);
    }

    /** Makes the names of the files in it outlast a power cut. */
    void syncNames() throws IOException {
        syncer.sync(path);
    }

    BlockFile newFile(String kind) {
        return new BlockFile(this, resolve(files.incrementAndGet() + "." + kind));
    }

    /** The owner's one file for all snapshots of those keys, until each who took it has given it back. */
    KeyFile take(NumberedKeySet keys) {
        synchronized (keyFiles) {
            KeyFile file = keyFiles.computeIfAbsent(
                    new KeyFile.Id(owner, keys.lineage()), id -> new KeyFile(id, newFile("keys")));
            file.users++;
            return file;
        }
    }

    void giveBack(KeyFile file) {
        synchronized (keyFiles) {
            if (--file.users == 0) {
                keyFiles.remove(file.id);
                file.delete();
            }
        }
    }

    void reserve(long bytes) throws IOException {
        if (!room.tryTakeAll(owner, bytes, (path.toFile().getUsableSpace() + heldBytes()) / FREE_SHARES)) {
            throw new IOException(path + " holds " + heldBytes() + " bytes, and has no more room for this token");
        }
    }

    void delete(Path file, long bytes) {
        release(bytes);
        try {
            Files.deleteIfExists(file);
        } catch (IOException _) {
            // The next process finds it left over.
        }
    }

    void release(long bytes) {
        room.giveBack(owner, bytes);
    }
}
