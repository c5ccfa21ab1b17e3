package skycube.app.answers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import skycube.cube.Keys;

/**
 * The folder for the revisions that cursors hold and memory does not. A node cannot do without room on its disk, so they
 * take no more than a quarter of what is free. Safe for any thread.
 */
final class CursorFolder {
    private static final int FREE_SHARES = 4;

    /** Sorting takes a whole revision into memory, so whoever does it holds this. */
    final Object sorting = new Object();

    private final Path path;
    private final long maxBytes;
    private final AtomicLong files = new AtomicLong();
    private final AtomicLong heldBytes = new AtomicLong();
    private final Map<Object, KeyFile> byLineage = new HashMap<>();

    CursorFolder(Path path, long maxBytes) throws IOException {
        this.path = Files.createDirectories(path);
        this.maxBytes = maxBytes;
        try (Stream<Path> left = Files.list(path)) {
            for (Path file : left.toList()) {
                Files.delete(file);
            }
        }
    }

    long heldBytes() {
        return heldBytes.get();
    }

    BlockFile newFile(String kind) {
        return new BlockFile(this, path.resolve(files.incrementAndGet() + "." + kind));
    }

    /** The one file for all snapshots of those keys, until each who took it has given it back. */
    synchronized KeyFile take(Keys keys) {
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

    void release(long bytes) {
        heldBytes.addAndGet(-bytes);
    }
}
