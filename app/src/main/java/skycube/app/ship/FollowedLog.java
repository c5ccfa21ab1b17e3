package skycube.app.ship;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads one log through both kinds of rotation. After a rename, a cursor stays with its file. After copy and truncate,
 * it moves to the copy, and the original starts again from nothing. Either may happen while the shipper is down.
 */
final class FollowedLog implements Closeable {
    /**
     * A file can be missed in the midst of a rotation, so a cursor outlives its file until this many more have gone.
     */
    private static final int MAX_STRAY_CURSORS = 16;

    private final Path path;
    private final Generations generations;
    private final Map<LogFile, FileCursor> placed = new LinkedHashMap<>();
    /** Those that no file fits at present, newest first. */
    private final List<FileCursor> strays;

    FollowedLog(Path path, List<FileCursor> cursors) {
        this.path = path;
        this.generations = new Generations(path);
        this.strays = new ArrayList<>(cursors);
    }

    /** For a log that was never followed. Files rotated before now count as read. */
    static FollowedLog begin(Path path, boolean fromEnd) throws IOException {
        var log = new FollowedLog(path, List.of());
        for (LogFile file : log.generations.look()) {
            if (file.size() > 0 && (fromEnd || file != log.generations.current())) {
                log.placed.put(file, new FileCursor(file.inode(), file.head(), file.endOfLines()));
            }
        }
        return log;
    }

    Path path() {
        return path;
    }

    List<FileCursor> cursors() {
        return Stream.concat(placed.values().stream(), strays.stream()).toList();
    }

    /** Adds new lines, those of older files first, until {@code lines} holds about that many bytes. */
    void readInto(ByteArrayOutputStream lines, int limit) throws IOException {
        List<LogFile> files = generations.look();
        place(files);
        for (LogFile file : files) {
            FileCursor cursor = placed.get(file);
            if (cursor != null || !isCopyInTheMaking(file)) {
                long offset = cursor == null ? 0 : cursor.offset();
                int room = limit - lines.size();
                boolean fillsTheBatch = file.size() - offset > room;
                append(file, offset, file.linesAt(offset, Math.max(0, room), room == limit), lines);
                if (fillsTheBatch) {
                    files.forEach(generations::keepOpen);
                    return;
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        generations.close();
    }

    private void append(LogFile file, long offset, byte[] read, ByteArrayOutputStream lines) {
        if (read.length > 0) {
            lines.writeBytes(read);
            if (read[read.length - 1] != '\n') {
                lines.write('\n');
            }
            placed.put(file, new FileCursor(file.inode(), file.head(), offset + read.length));
            generations.keepOpen(file);
        }
    }

    private void place(List<LogFile> files) {
        strays.addAll(0, placed.values());
        placed.clear();
        for (LogFile file : files) {
            claim(file, cursor -> cursor.isAt(file));
        }
        for (LogFile file : files) {
            if (file != generations.current() && !placed.containsKey(file)) {
                // A copy may be shorter than the cursor, if lines were read between the copying and the truncating.
                claim(file, cursor -> file.beginsLike(cursor.head()));
            }
        }
        strays.subList(Math.min(MAX_STRAY_CURSORS, strays.size()), strays.size())
                .clear();
    }

    private void claim(LogFile file, Predicate<FileCursor> fits) {
        strays.stream().filter(fits).findFirst().ifPresent(cursor -> {
            strays.remove(cursor);
            placed.put(file, cursor);
        });
    }

    /** Until the original is truncated, its lines are read there. */
    private boolean isCopyInTheMaking(LogFile file) {
        LogFile current = generations.current();
        return file != current
                && ((current != null && file.beginsLike(current.head()))
                        || placed.keySet().stream().anyMatch(other -> file.beginsLike(other.head())));
    }
}
