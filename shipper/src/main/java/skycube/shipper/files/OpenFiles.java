package skycube.shipper.files;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Holds every file of the logs open, so that one that is moved away or deleted can still be read to its end. */
public final class OpenFiles implements Closeable {
    /** A server goes on writing to a file that was moved away until it is told to reopen its log. About 30 s. */
    private static final int MAX_IDLE_LOOKS = 150;

    private static final Comparator<LogFile> OLDEST_FIRST = Comparator.comparing(LogFile::isLive)
            .thenComparing(file -> file.listed().modified())
            .thenComparing(file -> file.listed().path(), Comparator.reverseOrder());

    private final LogFinder finder;
    private final LogLocks locks;
    private final DecompressorBudget decompressors = new DecompressorBudget();
    private final Map<ListedFile.Id, LogFile> open = new HashMap<>();
    /** The look at which each open file last had a name, or lines that were still to be read. */
    private final Map<ListedFile.Id, Long> lastNeeded = new HashMap<>();

    private long looks;
    /** A rotation may set a new file's owner only after making it, so a denial is fatal only at first or if it lasts. */
    private long deniedUntilLook;

    private boolean wasDenied;

    public OpenFiles(LogFinder finder, LogLocks locks) {
        this.locks = locks;
        this.finder = finder;
    }

    /** Every open file, the rotated ones first and the oldest of them first. */
    public List<LogFile> look() throws IOException {
        looks++;
        open.values().forEach(LogFile::notFound);
        openListedFiles();
        for (LogFile file : List.copyOf(open.values())) {
            if (looks - lastNeeded.getOrDefault(file.listed().id(), looks) > MAX_IDLE_LOOKS) {
                release(file);
            } else {
                file.refresh();
            }
        }
        return open.values().stream().sorted(OLDEST_FIRST).toList();
    }

    public void keepOpen(LogFile file) {
        lastNeeded.put(file.listed().id(), looks);
    }

    /** Keeps this file's decompressor open while others are read. */
    public void keepPlaceIn(LogFile file) {
        decompressors.spare(file.content());
    }

    /** Whether the last look found a file that it was not allowed to open. */
    public boolean wasDenied() {
        return wasDenied;
    }

    @Override
    public void close() throws IOException {
        for (LogFile file : open.values()) {
            file.close();
        }
    }

    private void release(LogFile file) throws IOException {
        lastNeeded.remove(file.listed().id());
        open.remove(file.listed().id());
        locks.release(file.listed());
        file.close();
    }

    private void openListedFiles() throws IOException {
        wasDenied = false;
        for (ListedFile listed : finder.find()) {
            try {
                openIfNew(listed);
            } catch (NoSuchFileException _) {
                // It was rotated just now, and the next look finds it under its new name.
            } catch (AccessDeniedException e) {
                if (looks > deniedUntilLook) {
                    throw e;
                }
                wasDenied = true;
            }
        }
        if (!wasDenied) {
            deniedUntilLook = looks + MAX_IDLE_LOOKS;
        }
    }

    private void openIfNew(ListedFile listed) throws IOException {
        LogFile file = open.get(listed.id());
        if (file == null) {
            file = new LogFile(openChannel(listed), listed, decompressors);
            open.put(listed.id(), file);
            locks.claim(listed);
        }
        file.foundAs(listed);
        keepOpen(file);
    }

    /**
     * A file that was deleted just after it was opened is kept, since no later look could find it.
     *
     * @throws NoSuchFileException if the file that was opened may not be the one that was listed
     */
    private static FileChannel openChannel(ListedFile listed) throws IOException {
        var channel = FileChannel.open(listed.path());
        try {
            if (!ListedFile.Id.of(listed.path()).equals(listed.id())
                    && !LogFile.namesOfOpenFile(listed.id()).equals(OptionalInt.of(0))) {
                throw new NoSuchFileException(listed.path().toString());
            }
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }
}
