package skycube.lab.power;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import skycube.cube.FileOperations;
import skycube.lab.client.Folders;

/**
 * A node's folder, and the {@link SyncRecorder}'s record of what is durable in it. A cut keeps only what POSIX promises, which is less than
 * most file systems do: a folder's changes may survive in any order, though a rename survives whole or not at all.
 */
final class VolatileDisk {
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = 4_096;

    /** What becomes of the changes that were not synced. */
    enum Loss {
        ALL,
        /** Each file keeps its new bytes up to some point, and each change to a folder survives or not. */
        TORN,
        /** Each sector of a file survives or not, and so does each change to a folder. */
        SCATTERED
    }

    private record Entry(boolean isFolder, String id, String name) {
        static Entry parse(String line) {
            String[] words = line.split(" ", 3);
            return new Entry(words[0].equals("d"), words[1], words[2]);
        }

        static Entry of(Path path) throws IOException {
            Map<String, Object> status = Files.readAttributes(path, "unix:ino,creationTime", LinkOption.NOFOLLOW_LINKS);
            long born = status.get("creationTime") instanceof FileTime time ? time.to(TimeUnit.NANOSECONDS) : 0;
            return new Entry(
                    Files.isDirectory(path), status.get("ino") + "-" + born, String.valueOf(path.getFileName()));
        }

        String line() {
            return (isFolder ? "d " : "f ") + id + " " + name;
        }

        boolean isTiedTo(Entry other) {
            return id.equals(other.id) || name.equals(other.name);
        }
    }

    private final Path folder;
    private final Path record;
    private int lostChanges;

    VolatileDisk(Path folder, Path record) throws IOException {
        this.folder = folder;
        this.record = record;
        Files.createDirectories(record);
        replace();
    }

    /** Has the node kill itself as it begins its next sync of a path that contains the text. */
    void armTrigger(String text) throws IOException {
        Files.writeString(record.resolve("trigger"), text);
    }

    boolean isTriggerArmed() {
        return Files.exists(record.resolve("trigger"));
    }

    void disarmTrigger() throws IOException {
        Files.deleteIfExists(record.resolve("trigger"));
    }

    /** Plants a bug: from now on, syncing a path that contains the text does nothing. */
    void ignoreSyncsOf(String text) throws IOException {
        Files.writeString(record.resolve("ignored"), text);
    }

    /** Puts an empty disk in its place. The node must be down. */
    void replace() throws IOException {
        Folders.delete(folder);
        Files.createDirectories(folder);
        recordAllAsSynced();
    }

    /** The node must be down. Returns how many files and renames lost something. */
    int cutPower(Loss loss, RandomGenerator random) throws IOException {
        lostChanges = 0;
        cutFolder(folder, loss, random);
        recordAllAsSynced();
        return lostChanges;
    }

    private void cutFolder(Path path, Loss loss, RandomGenerator random) throws IOException {
        List<Entry> synced = syncedEntries(Entry.of(path));
        List<Entry> present = presentEntries(path);
        var changed = new ArrayList<Entry>();
        Stream.concat(synced.stream(), present.stream())
                .filter(entry -> synced.contains(entry) != present.contains(entry))
                .forEach(changed::add);
        var kept = new ArrayList<>(present);
        while (!changed.isEmpty()) {
            List<Entry> change = takeOneChange(changed);
            if (loss == Loss.ALL || random.nextBoolean()) {
                undo(change, path, present);
                kept.removeAll(change);
            }
        }
        for (Entry entry : kept) {
            if (entry.isFolder) {
                cutFolder(path.resolve(entry.name), loss, random);
            } else {
                cutFile(path.resolve(entry.name), syncedBytes(entry), loss, random);
            }
        }
    }

    /** Takes the entries that renames have tied to the first one. */
    private static List<Entry> takeOneChange(List<Entry> changed) {
        var change = new ArrayList<>(List.of(changed.removeFirst()));
        for (int next = 0; next < change.size(); next++) {
            List<Entry> tied =
                    changed.stream().filter(change.get(next)::isTiedTo).toList();
            changed.removeAll(tied);
            change.addAll(tied);
        }
        return change;
    }

    private void undo(List<Entry> change, Path parent, Collection<Entry> present) throws IOException {
        lostChanges++;
        for (Entry entry : change) {
            if (present.contains(entry)) {
                Folders.delete(parent.resolve(entry.name));
            }
        }
        for (Entry entry : change) {
            if (!present.contains(entry)) {
                bringBack(entry, parent);
            }
        }
    }

    private void bringBack(Entry entry, Path parent) throws IOException {
        Path path = parent.resolve(entry.name);
        if (!entry.isFolder) {
            Files.write(path, syncedBytes(entry));
            return;
        }
        Files.createDirectory(path);
        for (Entry inner : syncedEntries(entry)) {
            bringBack(inner, path);
        }
    }

    /** A file that is unchanged is not touched, since a node takes a new change time for the sign of a copy. */
    private void cutFile(Path path, byte[] synced, Loss loss, RandomGenerator random) throws IOException {
        byte[] present = Files.readAllBytes(path);
        int firstChange = Arrays.mismatch(synced, present);
        if (firstChange < 0) {
            return;
        }
        lostChanges++;
        int length = loss == Loss.ALL || random.nextInt(4) == 0 ? synced.length : present.length;
        byte[] left = Arrays.copyOf(synced, length);
        int end = Math.min(length, present.length);
        if (loss == Loss.TORN && firstChange < end) {
            int tear = random.nextInt(firstChange, lastChange(left, present, firstChange, end) + 2);
            System.arraycopy(present, 0, left, 0, tear);
            left = random.nextBoolean() ? left : Arrays.copyOf(left, Math.max(tear, Math.min(synced.length, length)));
        } else if (loss == Loss.SCATTERED) {
            int unit = random.nextBoolean() ? SECTOR_BYTES : PAGE_BYTES;
            for (int at = 0; at < end; at += unit) {
                System.arraycopy(present, at, left, at, random.nextBoolean() ? Math.min(unit, end - at) : 0);
            }
        }
        Files.write(path, left);
    }

    /** A log file is made at its full length, so its changes end long before it does. */
    private static int lastChange(byte[] one, byte[] other, int first, int end) {
        int last = end - 1;
        while (last > first && one[last] == other[last]) {
            last--;
        }
        return last;
    }

    private void recordAllAsSynced() throws IOException {
        for (Path old : FileOperations.list(record)) {
            if (!old.endsWith("ignored")) {
                Files.delete(old);
            }
        }
        recordAsSynced(folder);
    }

    private void recordAsSynced(Path path) throws IOException {
        Entry entry = Entry.of(path);
        if (!entry.isFolder) {
            Files.copy(path, record.resolve(entry.id));
            return;
        }
        Files.write(
                record.resolve(entry.id),
                presentEntries(path).stream().map(Entry::line).toList());
        for (Path inner : FileOperations.list(path)) {
            recordAsSynced(inner);
        }
    }

    private static List<Entry> presentEntries(Path path) throws IOException {
        var entries = new ArrayList<Entry>();
        for (Path inner : FileOperations.list(path)) {
            entries.add(Entry.of(inner));
        }
        return entries;
    }

    private List<Entry> syncedEntries(Entry parent) throws IOException {
        Path listing = record.resolve(parent.id);
        return Files.exists(listing)
                ? Files.readAllLines(listing).stream().map(Entry::parse).toList()
                : List.of();
    }

    private byte[] syncedBytes(Entry file) throws IOException {
        Path bytes = record.resolve(file.id);
        return Files.exists(bytes) ? Files.readAllBytes(bytes) : new byte[0];
    }
}
