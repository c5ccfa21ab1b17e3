package skycube.app.ship;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The files of one log: {@code access.log} itself, and such as {@code access.log.1} or {@code access.log-20270104}. */
final class Generations implements Closeable {
    /** A server goes on writing to a file that was moved away until it is told to reopen its log. About 30 s. */
    private static final int MAX_IDLE_LOOKS = 150;

    private final Path path;
    private final Pattern names;
    /** By inode, oldest first. */
    private final Map<Long, LogFile> open = new LinkedHashMap<>();
    /** For files that have lost their name: how many looks ago they last yielded a line. */
    private final Map<Long, Integer> idleLooks = new HashMap<>();

    private @Nullable LogFile current;

    private record Listed(Path path, long inode, FileTime modified) {}

    Generations(Path path) {
        this.path = path;
        this.names = Pattern.compile(Pattern.quote(String.valueOf(path.getFileName())) + "([-._][-._\\d]+)?");
    }

    /** The file that had the log's own name at the last look. */
    @Nullable
    LogFile current() {
        return current;
    }

    /** Every file that is open, oldest first, with a fresh size and head. */
    List<LogFile> look() throws IOException {
        current = null;
        open.keySet().forEach(inode -> idleLooks.merge(inode, 1, Integer::sum));
        for (Listed listed : list()) {
            openIfNew(listed);
        }
        for (LogFile file : List.copyOf(open.values())) {
            if (idleLooks.getOrDefault(file.inode(), 0) > MAX_IDLE_LOOKS) {
                idleLooks.remove(file.inode());
                open.remove(file.inode());
                file.close();
            } else {
                file.look();
            }
        }
        return open.values().stream()
                .sorted(Comparator.comparing(file -> file == current))
                .toList();
    }

    void keepOpen(LogFile file) {
        idleLooks.remove(file.inode());
    }

    @Override
    public void close() throws IOException {
        for (LogFile file : open.values()) {
            file.close();
        }
    }

    private void openIfNew(Listed listed) throws IOException {
        try {
            LogFile file = open.get(listed.inode());
            if (file == null) {
                file = LogFile.open(listed.path(), listed.inode());
                open.put(listed.inode(), file);
            }
            keepOpen(file);
            current = listed.path().equals(path) ? file : current;
        } catch (NoSuchFileException _) {
            // It was rotated just now, and the next look finds it under its new name.
        }
    }

    private List<Listed> list() throws IOException {
        var listed = new ArrayList<Listed>();
        try (var folder = Files.newDirectoryStream(requireNonNull(path.getParent()), this::belongs)) {
            for (Path file : folder) {
                try {
                    listed.add(new Listed(file, LogFile.inodeOf(file), Files.getLastModifiedTime(file)));
                } catch (NoSuchFileException _) {
                    // As above.
                }
            }
        }
        listed.sort(Comparator.comparing(Listed::modified));
        return listed;
    }

    private boolean belongs(Path file) {
        return names.matcher(String.valueOf(file.getFileName())).matches() && Files.isRegularFile(file);
    }
}
