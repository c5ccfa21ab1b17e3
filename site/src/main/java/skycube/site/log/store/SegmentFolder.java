package skycube.site.log.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.FileOperations;

/**
 * The folder of segment files, and which of them are under suspicion. A suspect has an empty file beside it, so that a
 * crash in the middle of a repair is not forgotten. Safe for any thread.
 */
public final class SegmentFolder {
    private static final String RECORDS = ".records";
    private static final String SUSPECT = ".suspect";
    private static final String LOST = ".lost";

    /** The suspects at one moment, the newest first. A verdict on them counts only while that index is in force. */
    record Suspects(List<Long> names, @Nullable Object index) {}

    private final Path folder;
    private final TreeSet<Long> suspects = new TreeSet<>();
    private final TreeSet<Long> givenUp = new TreeSet<>();
    /** Stands for the index by which files are judged. It is null while the store's index is not the checkpoint's. */
    private @Nullable Object indexInForce;

    private boolean suspectsAll;

    public SegmentFolder(Path folder) {
        this.folder = folder;
    }

    public Path file(long name) {
        return path(name, RECORDS);
    }

    public synchronized int suspectCount() {
        return suspects.size();
    }

    /** The suspects, and those that were given up. */
    public synchronized int unverifiedCount() {
        return suspects.size() + givenUp.size();
    }

    /** Has every file verified that the next index names, since a folder that was copied may be damaged anywhere. */
    public synchronized void suspectAllAtNextLoad() {
        suspectsAll = true;
    }

    /** Stops waiting for the repair of those. Reading what is damaged in them fails. */
    synchronized void giveUp(Set<Long> names) throws IOException {
        for (long name : names) {
            FileOperations.replace(lossNote(name), new byte[0]);
        }
        givenUp.addAll(names);
        suspects.removeAll(names);
        notifyAll();
    }

    /** Whether an operator has accepted the loss of that segment, in this process or an earlier one. */
    boolean isLossAccepted(long name) {
        return Files.exists(lossNote(name));
    }

    synchronized boolean isGivenUp(long name) {
        return givenUp.contains(name);
    }

    synchronized Suspects givenUp() {
        return new Suspects(List.copyOf(givenUp.descendingSet()), indexInForce);
    }

    Path scratchFile() {
        return folder.resolve("pulled");
    }

    Path sortedDraft() {
        return folder.resolve("sorted");
    }

    /** The suspects, and those that were given up. */
    synchronized Suspects unverified() {
        return new Suspects(Stream.concat(suspects.stream(), givenUp.stream()).toList(), indexInForce);
    }

    /**
     * Gives a synced file the segment's name, unless the segment has been deleted or suspected, or the index replaced, since that list
     * was made. The folder needs no sync, because either file will do after a crash.
     */
    synchronized void replace(long name, Path draft, Suspects earlier) throws IOException {
        if (indexInForce == earlier.index() && !suspects.contains(name) && Files.exists(file(name))) {
            Files.move(draft, file(name), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /**
     * Suspects what was suspect before, what is missing or short, and the newest, which a crash is likeliest to harm.
     */
    synchronized void inspect(List<SegmentIndex.Content> contents) throws IOException {
        FileOperations.makeFolder(folder);
        suspects.clear();
        suspect(contents.stream()
                .filter(content -> suspectsAll || isMarkedOrShort(content))
                .map(SegmentIndex.Content::name)
                .toList());
        if (!contents.isEmpty()) {
            suspects.add(contents.getLast().name());
        }
        suspectsAll = false;
        indexInForce = new Object();
        notifyAll();
    }

    /** No suspect is cleared from now until {@link #inspect} brings the next index. */
    synchronized void retireIndex() {
        indexInForce = null;
    }

    /** Gives a marker to the suspect that {@link #inspect} left without one, which may not be the newest next time. */
    synchronized void markSuspects() throws IOException {
        suspect(List.copyOf(suspects));
    }

    synchronized void suspect(List<Long> names) throws IOException {
        FileOperations.makeFolder(folder);
        suspects.addAll(names);
        suspects.removeAll(givenUp);
        notifyAll();
        List<Path> unmarked =
                names.stream().map(this::marker).filter(Files::notExists).toList();
        for (Path marker : unmarked) {
            Files.createFile(marker);
        }
        if (!unmarked.isEmpty()) {
            FileOperations.sync(folder);
        }
    }

    /** Returns false, and leaves the suspect, if another index has been adopted since it was listed among those. */
    synchronized boolean clear(long name, Suspects among) throws IOException {
        if (indexInForce == null || indexInForce != among.index()) {
            return false;
        }
        Files.deleteIfExists(lossNote(name));
        Files.deleteIfExists(marker(name));
        suspects.remove(name);
        givenUp.remove(name);
        notifyAll();
        return true;
    }

    /** Waits up to that long for there to be any. */
    synchronized Suspects awaitSuspects(Duration patience) throws InterruptedException {
        if (suspects.isEmpty()) {
            wait(patience.toMillis());
        }
        return new Suspects(List.copyOf(suspects.descendingSet()), indexInForce);
    }

    synchronized boolean awaitCleared(long name, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        for (long left = patience.toNanos(); suspects.contains(name) && left > 0; left = deadline - System.nanoTime()) {
            wait(left / 1_000_000 + 1);
        }
        return !suspects.contains(name);
    }

    void sync(Collection<Long> names) throws IOException {
        for (long name : names) {
            if (Files.exists(file(name))) {
                FileOperations.sync(file(name));
            } else {
                suspect(List.of(name));
            }
        }
        FileOperations.sync(folder);
    }

    void delete(List<Long> names) throws IOException {
        for (long name : names) {
            Files.deleteIfExists(file(name));
            Files.deleteIfExists(marker(name));
            Files.deleteIfExists(lossNote(name));
        }
    }

    /** Deletes the segments up to that position that are not among those kept. */
    void sweep(long position, Set<Long> kept) throws IOException {
        for (Path file : FileOperations.list(folder)) {
            String text = file.getFileName().toString();
            if (text.matches("\\d{16}\\.(records|suspect|lost)")) {
                long name = Long.parseLong(text.substring(0, 16));
                if (name <= position && !kept.contains(name)) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private boolean isMarkedOrShort(SegmentIndex.Content content) {
        return Files.exists(marker(content.name())) || !SegmentFile.isLongEnough(file(content.name()), content);
    }

    private Path lossNote(long name) {
        return path(name, LOST);
    }

    private Path marker(long name) {
        return path(name, SUSPECT);
    }

    /** A formatter would take a tenth as long as writing an entry's batches does. */
    private Path path(long name, String ending) {
        String digits = Long.toString(name);
        return folder.resolve("0".repeat(Math.max(0, 16 - digits.length())) + digits + ending);
    }
}
