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

/**
 * The folder for the revisions that cursors hold. A node cannot do without room on its disk, so they take no more than a
 * quarter of what is free, together with those left over from earlier processes. Safe for any thread.
 */
final class CursorFolder {
    private static final int FREE_SHARES = 4;

    /** See {@link FileOperations#sync}. A test replaces it, to learn what a power cut would leave. */
    interface Syncer {
        void sync(Path path) throws IOException;
    }

    /** Sorting takes a whole revision into memory, so whoever does it holds this. */
    final Object sorting = new Object();

    private final Path path;
    private final long maxBytes;
    private final Syncer syncer;
    /** Random at first, so that no name is that of a leftover. */
    private final AtomicLong files = new AtomicLong(new SecureRandom().nextLong(1L << 62));

    private final AtomicLong heldBytes = new AtomicLong();
    private final Map<Object, KeyFile> byLineage = new HashMap<>();
    /** With their sizes. */
    private final Map<Path, Long> leftovers = new ConcurrentHashMap<>();

    CursorFolder(Path path, long maxBytes) throws IOException {
        this(path, maxBytes, FileOperations::sync);
    }

    CursorFolder(Path path, long maxBytes, Syncer syncer) throws IOException {
        FileOperations.makeFolder(path);
        this.path = path;
        this.syncer = syncer;
        this.maxBytes = maxBytes;
        try (Stream<Path> left = Files.list(path)) {
            for (Path file : left.toList()) {
                long bytes = Files.size(file);
                leftovers.put(file, bytes);
                heldBytes.addAndGet(bytes);
            }
        }
    }

    long heldBytes() {
        return heldBytes.get();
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

    /** The one file for all snapshots of those keys, until each who took it has given it back. */
    synchronized KeyFile take(NumberedKeySet keys) {
        KeyFile file = byLineage.computeIfAbsent(keys.lineage(), lineage -> new KeyFile(lineage, newFile("keys")));
        file.users++;
        return file;
    }

    synchronized void giveBack(KeyFile file) {
        if (--file.users == 0) {
            byLineage.remove(file.lineage);
            file.delete();
        }
    }

    void reserve(long bytes) throws IOException {
        long allowed = Math.min(maxBytes, (path.toFile().getUsableSpace() + heldBytes()) / FREE_SHARES);
        if (heldBytes.addAndGet(bytes) > allowed) {
            release(bytes);
            throw new IOException(path + " may hold no more than " + allowed + " bytes");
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
        heldBytes.addAndGet(-bytes);
    }
}
