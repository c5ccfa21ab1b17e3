package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.ProgressTable;

/**
 * Keeps track of the logs of whose present file no record has been read. No text can lead to such a file once it has been
 * written to and moved unseen, so its inode and the time are noted instead.
 */
final class EmptyLogTracker {
    private static final Logger LOG = LoggerFactory.getLogger(EmptyLogTracker.class);
    private static final long NO_FILE = 0;

    /**
     * @param inode {@link #NO_FILE} if the log did not exist
     * @param sinceMillis a file that was last changed before this has no line that the log got since
     */
    record Seen(long inode, long createdMicros, long sinceMillis) {
        boolean is(ListedFile file) {
            return inode == file.id().inode() && createdMicros == file.createdMicros();
        }

        void write(ByteWriter out) {
            out.fixed(inode).fixed(createdMicros).fixed(sinceMillis);
        }

        static Seen read(ByteReader in) {
            return new Seen(in.fixed(), in.fixed(), in.fixed());
        }
    }

    private final List<Path> logs;
    private final SortedMap<Path, Seen> seen;
    private final ProgressTable table;
    private final MovedFileFinder movedFiles;
    private final RotatedLocationTracker places;
    private final FolderSearch search;
    private final MissingLinesReporter missingLines;
    /** For each log, when its present file had last been changed at the latest look of this process. */
    private final Map<Path, Optional<FileTime>> lastChanged = new HashMap<>();

    /** @param seen the map that is stored, which this keeps up to date */
    EmptyLogTracker(
            List<Path> logs,
            SortedMap<Path, Seen> seen,
            ProgressTable table,
            MovedFileFinder movedFiles,
            RotatedLocationTracker places,
            FolderSearch search,
            MissingLinesReporter missingLines) {
        this.missingLines = missingLines;
        this.search = search;
        this.places = places;
        this.logs = logs;
        this.seen = seen;
        this.table = table;
        this.movedFiles = movedFiles;
        seen.keySet().retainAll(logs);
    }

    /**
     * Returns whether there are more files to follow.
     *
     * @param all every file of the logs, as of that time
     */
    boolean update(List<LogFile> all, long nowMillis) throws IOException {
        boolean isFound = false;
        FolderSearch.Pass pass = search.newPass();
        for (Path log : logs) {
            List<LogFile> files =
                    all.stream().filter(file -> file.listed().log().equals(log)).toList();
            Optional<LogFile> live = files.stream().filter(LogFile::isLive).findFirst();
            Seen now = new Seen(
                    live.map(LogFile::inode).orElse(NO_FILE),
                    live.map(file -> file.listed().createdMicros()).orElse(0L),
                    nowMillis - ListedFile.TICK_MILLIS);
            Seen before = seen.get(log);
            // Between two looks, the very same file may have been filled, copied and emptied.
            Optional<FileTime> changed = live.map(file -> file.listed().modified());
            boolean hasChanged = !changed.equals(lastChanged.put(log, changed));
            if (before != null && (hasChanged || before.inode() != now.inode())) {
                isFound |= findSuccessors(log, before, files, pass);
                seen.remove(log);
            }
            if (live.isPresent() ? !hasRecordRead(live.get()) : Files.notExists(log)) {
                seen.putIfAbsent(log, now);
            } else {
                seen.remove(log);
            }
        }
        return isFound;
    }

    private boolean hasRecordRead(LogFile file) {
        return table.lastLiveAt(file.listed().path()).stream()
                .anyMatch(text -> text.wasWrittenIn(file) && text.hasRecordBefore(text.end()));
    }

    private boolean findSuccessors(Path log, Seen before, List<LogFile> files, FolderSearch.Pass pass)
            throws IOException {
        Optional<LogFile> same =
                files.stream().filter(file -> before.is(file.listed())).findFirst();
        if (same.filter(LogFile::hasName).isEmpty() && movedFiles.find(log, before)) {
            pass.onPlaceLearnt();
            return true;
        }
        boolean isFound = places.followByName(log, before.sinceMillis(), pass);
        boolean mayHaveCopy = files.stream()
                .anyMatch(file -> !file.isLive() && file.listed().modified().toMillis() >= before.sinceMillis());
        if (before.inode() != NO_FILE && same.isEmpty() && !isFound && !mayHaveCopy) {
            missingLines.noteSign();
            LOG.warn(
                    "The file that was {} is gone, and no record of it was read. If it got any and was moved, add its new"
                            + " name to the arguments",
                    log);
        }
        return isFound;
    }
}
