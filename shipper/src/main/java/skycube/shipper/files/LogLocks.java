package skycube.shipper.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import skycube.shipper.refusal.ShipperStopException;

/**
 * Keeps two shippers on one machine from sending the same log to the same cluster. The locks are on the log's folder,
 * because a lock on the log could block the server that writes it, and a shipper may not be allowed to make a file.
 * Hard links can put one file into any folder, so each open file also has a lock on the root folder.
 */
public final class LogLocks implements Closeable {
    private record Held(ListedFile.Id id, FolderLocks locks, Set<String> names) {}

    private static final Path ROOT = Path.of("/");

    private final String cluster;
    private final Map<Path, Held> byFolder = new HashMap<>();

    /** @param cluster any text that all shippers to one cluster share */
    public LogLocks(String cluster) {
        this.cluster = cluster;
    }

    /** @throws ShipperStopException if another shipper follows one of these logs, or one whose files overlap with its files */
    void claim(Path folder, Set<String> logs) throws IOException {
        try {
            Held held = heldFor(folder);
            for (String log : logs) {
                if (held.names().add(log) && !tryClaim(held.locks(), log)) {
                    throw followedByAnother(folder.resolve(log));
                }
            }
        } catch (NoSuchFileException _) {
            // The folder is being moved, and holds nothing to read until it is back.
        }
    }

    /**
     * The file must stay open until it is released, so that no other file gets its inode.
     *
     * @throws ShipperStopException if another shipper has the file open, under whatever name
     */
    void claim(ListedFile file) throws IOException {
        FolderLocks locks = heldFor(ROOT).locks();
        locks.lock(place(file));
        if (locks.isLockedByAnother(place(file))) {
            throw followedByAnother(file.path());
        }
    }

    void release(ListedFile file) throws IOException {
        heldFor(ROOT).locks().unlock(place(file));
    }

    @Override
    public void close() {
        byFolder.values().forEach(held -> held.locks().close());
        byFolder.clear();
    }

    private Held heldFor(Path folder) throws IOException {
        var id = ListedFile.Id.of(folder);
        Held held = byFolder.get(folder);
        if (held != null && held.id().equals(id)) {
            return held;
        }
        var fresh = new Held(id, FolderLocks.open(folder), new HashSet<>());
        byFolder.put(folder, fresh);
        if (held != null) {
            held.locks().close();
        }
        return fresh;
    }

    /** It locks before it looks, so of two shippers that start together at least one sees the other. */
    private boolean tryClaim(FolderLocks locks, String log) {
        locks.lock(place("log", log));
        RotatedNames.logsOf(log).forEach(parent -> locks.lock(place("rotated", parent)));
        return !locks.isLockedByAnother(place("log", log))
                && !locks.isLockedByAnother(place("rotated", log))
                && RotatedNames.logsOf(log).stream().noneMatch(parent -> locks.isLockedByAnother(place("log", parent)));
    }

    private static ShipperStopException followedByAnother(Path log) {
        return new ShipperStopException(
                "another shipper follows " + log + ", so each line would be saved twice. Stop one of the two");
    }

    private long place(ListedFile file) {
        return place("file", file.id().device() + ":" + file.id().inode());
    }

    private long place(String kind, String log) {
        byte[] text = String.join("/", cluster, kind, log).getBytes(UTF_8);
        return LineFingerprint.hash(text, 0, text.length) >>> 2;
    }
}
