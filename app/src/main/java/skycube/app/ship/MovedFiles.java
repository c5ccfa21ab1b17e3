package skycube.app.ship;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.ship.ListedFile.Role;
import skycube.cube.Disk;

/**
 * Searches a log's folder and its subfolders for a file that has vanished, as with logrotate's {@code olddir} and
 * {@code extension}. Only a file's text shows that it belongs to the log, since any name there may be another log's.
 */
final class MovedFiles {
    static final int MAX_PLACES_PER_LOG = 8;

    private static final int MAX_DEPTH = 3;
    private static final int MAX_ENTRIES = 10_000;
    private static final Logger LOG = LoggerFactory.getLogger(MovedFiles.class);

    private final LogFinder finder;
    private final List<RotationPlace> places;
    /** The search keeps out of it, because closing the file that is locked there would release the lock. */
    private final Path state;

    /** @param places the list that the finder reads, to which this adds */
    MovedFiles(LogFinder finder, List<RotationPlace> places, Path state) throws IOException {
        this.state = state.toRealPath();
        this.finder = finder;
        this.places = places;
    }

    /** Returns whether the text was found. If not, it warns of lines that may be unread. It does either only once. */
    boolean locate(FileProgress text) throws IOException {
        LastRead last = text.lastRead().orElseThrow();
        boolean isFound = false;
        for (Path log : finder.realPathsOf(last.log())) {
            Path folder = log.resolveSibling(".").normalize();
            for (Path path : entriesUnder(folder)) {
                Optional<ListedFile> file = fileHolding(text, path, last.log());
                if (file.isPresent()) {
                    LOG.info("The file that was {} is now {}. Following the files there", last.path(), path);
                    learn(RotationPlace.of(
                            LogFinder.nameOf(log),
                            folder.relativize(path.resolveSibling(".").normalize()),
                            LogFinder.nameOf(path),
                            Math.min(
                                    last.modifiedMillis(), file.get().modified().toMillis())));
                    isFound = true;
                }
            }
        }
        if (!isFound && (last.hasMore() || !text.livePath().isEmpty())) {
            LOG.error(
                    "The file that was {} is gone, after {} bytes of it were read. Any later lines are not saved."
                            + " If it was moved, add its new name to the arguments",
                    last.path(),
                    text.end());
        }
        text.forgetLastRead();
        return isFound;
    }

    private void learn(RotationPlace place) {
        List<RotationPlace> ofLog = places.stream()
                .filter(old -> old.logName().equals(place.logName()))
                .toList();
        Optional<RotationPlace> same = ofLog.stream()
                .filter(old -> old.since(0).equals(place.since(0)))
                .findFirst();
        if (same.isPresent() || ofLog.size() >= MAX_PLACES_PER_LOG) {
            places.remove(same.orElseGet(ofLog::getFirst));
        }
        places.add(place.since(Math.min(place.sinceMillis(), same.orElse(place).sinceMillis())));
    }

    /** The nearest entries come first, and links to folders are not followed. */
    private List<Path> entriesUnder(Path folder) throws IOException {
        var entries = new ArrayList<>(List.of(folder));
        for (int next = 0; next < entries.size() && entries.size() < MAX_ENTRIES; next++) {
            Path entry = entries.get(next);
            if (entry.getNameCount() - folder.getNameCount() < MAX_DEPTH
                    && !entry.equals(state)
                    && Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
                try {
                    entries.addAll(Disk.list(entry));
                } catch (FileSystemException _) {
                    // A folder that cannot be listed belongs to somebody else, or has just gone.
                }
            }
        }
        return entries.subList(0, Math.min(entries.size(), MAX_ENTRIES));
    }

    private static Optional<ListedFile> fileHolding(FileProgress text, Path path, Path log) throws IOException {
        try {
            Optional<ListedFile> listed = ListedFile.at(path, log, Role.ROTATED);
            if (listed.isEmpty()) {
                return listed;
            }
            try (var file = new LogFile(FileChannel.open(path), listed.get())) {
                file.refresh();
                return holds(file.content(), text) ? listed : Optional.empty();
            }
        } catch (FileSystemException _) {
            return Optional.empty(); // A file that cannot be opened could not be followed either.
        }
    }

    private static boolean holds(Content content, FileProgress text) throws IOException {
        while (true) {
            try {
                return content.key() == text.key()
                        && text.sharesFirstRecordWith(content)
                        && text.compareWith(content).kind() == Match.Kind.COMPLETE;
            } catch (CompressedContent.NotReached _) {
                // The comparison goes on from where decompressing has got to.
            }
        }
    }
}
