package skycube.shipper.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.FileOperations;

/** Lists the files in a log's folder and its subfolders, among which a file that has vanished may be. */
public final class FolderSearch {
    private static final int MAX_DEPTH = 3;
    private static final int MAX_ENTRIES = 10_000;
    private static final Pattern COUNTER_OR_DATE = Pattern.compile("\\.\\d{1,3}|[-._]\\d{4}-?\\d{2}-?\\d{2}[-_\\d]*");

    /** @param logFile the log, or a file to which it has been a link, under whose folder the file lies */
    public record Hit(Path logFile, ListedFile file) {
        public Path folder() {
            return folderOf(file.path());
        }

        public boolean isBesideLog() {
            return folder().equals(folderOf(logFile));
        }

        public boolean hasRotatedName() {
            return isRotatedName(logFile, file.path());
        }

        public RotatedFileLocation place(long sinceMillis) {
            return RotatedFileLocation.of(
                    LogFinder.nameOf(logFile),
                    folderOf(logFile).relativize(folder()),
                    LogFinder.nameOf(file.path()),
                    sinceMillis);
        }

        public long modifiedMillis() {
            return file.modified().toMillis();
        }

        /** Opens the file for as long as the reader takes. Empty if it cannot be opened, and so not be followed either. */
        public <T> Optional<T> read(Reader<T> reader) throws IOException {
            try (var open = new LogFile(FileChannel.open(file.path()), file)) {
                open.notFound(); // It is none of the files that are followed, and must not pass for one.
                open.refresh();
                return Optional.of(reader.read(open));
            } catch (FileSystemException _) {
                return Optional.empty();
            }
        }
    }

    public interface Reader<T> {
        T read(LogFile file) throws IOException;
    }

    /** Serves the searches of one look. Hundreds of logs are rotated together, so it goes through each folder only once. */
    public final class Pass {
        private final Map<Path, List<Path>> entriesByFolder = new HashMap<>();
        private @Nullable Set<ListedFile.Id> followed;

        public List<Hit> filesAround(Path log, BiPredicate<Path, Path> isWanted) throws IOException {
            var hits = new ArrayList<Hit>();
            for (Path logFile : finder.realPathsOf(log)) {
                for (Path path : entries(folderOf(logFile))) {
                    try {
                        if (isWanted.test(logFile, path)) {
                            ListedFile.at(path, log, ListedFile.Role.ROTATED)
                                    .ifPresent(file -> hits.add(new Hit(logFile, file)));
                        }
                    } catch (FileSystemException _) {
                        // A file that cannot be examined could not be followed either.
                    }
                }
            }
            return hits;
        }

        public boolean isFollowed(Hit hit) throws IOException {
            followed = followed == null ? followed() : followed;
            return followed.contains(hit.file().id());
        }

        public void onPlaceLearnt() {
            followed = null;
        }

        private List<Path> entries(Path folder) throws IOException {
            List<Path> entries = entriesByFolder.get(folder);
            entries = entries == null ? entriesUnder(folder) : entries;
            entriesByFolder.put(folder, entries);
            return entries;
        }
    }

    private final LogFinder finder;
    /** The search keeps out of it, because closing the file that is locked there would release the lock. */
    private final Path state;

    public FolderSearch(LogFinder finder, Path state) throws IOException {
        this.finder = finder;
        this.state = state.toRealPath();
    }

    public List<Hit> filesAround(Path log) throws IOException {
        return newPass().filesAround(log, (_, _) -> true);
    }

    public Pass newPass() {
        return new Pass();
    }

    /** Whether it is the log, or has a name that rotation is known or likely to give its files. */
    public boolean mayBeFileOf(Path logFile, Path file) {
        return file.equals(logFile)
                || isRotatedName(logFile, file)
                || isRotatedNameWithExtension(logFile, file)
                || finder.hasPlaceFor(LogFinder.nameOf(logFile), LogFinder.nameOf(file));
    }

    public static boolean isRotatedName(Path logFile, Path file) {
        String logName = LogFinder.nameOf(logFile);
        String name = LogFinder.nameOf(file);
        return name.startsWith(logName) && RotatedNames.logsOf(name).contains(logName);
    }

    /**
     * Whether logrotate's {@code extension} may have given that name to a rotated file. A neighbouring log can have it
     * too.
     */
    public static boolean isRotatedNameWithExtension(Path logFile, Path file) {
        String logName = LogFinder.nameOf(logFile);
        int dot = logName.lastIndexOf('.');
        if (dot <= 0 || !LogFinder.nameOf(file).startsWith(logName.substring(0, dot))) {
            return false;
        }
        String name = RotatedNames.withoutCompression(LogFinder.nameOf(file));
        int end = name.length() - (logName.length() - dot);
        return end > dot
                && name.endsWith(logName.substring(dot))
                && COUNTER_OR_DATE.matcher(name).region(dot, end).matches();
    }

    /** The files that are followed as it is. */
    public Set<ListedFile.Id> followed() throws IOException {
        return finder.find().stream().map(ListedFile::id).collect(Collectors.toSet());
    }

    private static Path folderOf(Path file) {
        return file.resolveSibling(".").normalize();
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
                    entries.addAll(FileOperations.list(entry));
                } catch (FileSystemException _) {
                    // A folder that cannot be listed belongs to somebody else, or has just gone.
                }
            }
        }
        return entries.subList(0, Math.min(entries.size(), MAX_ENTRIES));
    }
}
