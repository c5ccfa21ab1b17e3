package skycube.shipper.follow;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFile;
import skycube.shipper.files.LogFinder;
import skycube.shipper.files.LogLocks;
import skycube.shipper.files.OpenFiles;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;

/**
 * The half of the shipper that reads. It updates the checkpoint's progress, locations and headers, and leaves saving
 * them to its caller.
 */
public final class LogFollower implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
    /** A listing can miss a file in the midst of a rotation, so its absence is reported only if it lasts. */
    private static final long VANISHED_MILLIS = 5_000;

    public enum Mode {
        FOLLOW,
        /** The looks follow each other at once, so a file's absence cannot be waited out. */
        ONCE,
        /** The lines go to the backlog. */
        AHEAD
    }

    /**
     * @param isBehind whether so much was read that more is likely to be waiting
     * @param isDone whether nothing was read, and nothing is left
     */
    public record Look(BatchLines batchLines, boolean isBehind, boolean isDone) {}

    public interface MarkSetter {
        void set(List<Long> marks) throws IOException, InterruptedException;
    }

    private final FollowOptions options;
    private final List<Path> logs;
    private final Set<Path> earlierLogs;
    private final ProgressTable progress;
    private final ShortNewLogs shortNewLogs;
    private final FileFingerprints fingerprints = new FileFingerprints();
    private final LogLocks locks;
    private final OpenFiles files;
    private final MovedFileFinder movedFiles;
    private final MissedSymlinkTargetFinder missedTargets;
    private final EmptyLogTracker emptyLogs;
    private final UnsentLineReader unsent;
    private final FileHeaders headers;
    private final MissingHeaderRestorer missingHeaders;
    private final LogReader reader;
    private final OldestUnreadTimeFinder oldestUnread;
    private final MissingLinesReporter missingLines;
    private final Set<Path> newLogs;
    private final List<FileFingerprints.Reread> begunInOtherFormat = new ArrayList<>();

    public LogFollower(
            FollowOptions options,
            ProgressTable progress,
            LogLocations locations,
            Map<String, List<String>> storedHeaders)
            throws IOException {
        this.options = options;
        this.progress = progress;

        logs = options.logs().stream().map(LogFinder::checked).distinct().toList();
        earlierLogs = Set.copyOf(locations.logs().keySet());
        locations.logs().keySet().retainAll(logs);
        locks = new LogLocks(options.cluster());
        var finder = new LogFinder(logs, locations.logs(), locations.places(), locks);
        files = new OpenFiles(finder, locks);
        shortNewLogs = new ShortNewLogs(options.format());
        oldestUnread = new OldestUnreadTimeFinder(progress, options.format());
        missingLines = new MissingLinesReporter(progress);
        newLogs = NewLogHistorySkipper.among(logs, earlierLogs, progress);
        headers = new FileHeaders(options.format(), progress, logs, storedHeaders);
        unsent = new UnsentLineReader(progress, options.format(), options.whenUnsure());
        var search = new FolderSearch(finder, options.state());
        missedTargets = new MissedSymlinkTargetFinder(options, progress, locations, storedHeaders, search);
        missingHeaders = new MissingHeaderRestorer(options.format(), search, logs);
        var places = new RotatedLocationTracker(search, locations.places(), progress, unsent, options);
        movedFiles = new MovedFileFinder(search, places, missingLines);
        emptyLogs =
                new EmptyLogTracker(logs, locations.emptyLogs(), progress, movedFiles, places, search, missingLines);
        reader = new LogReader(files, progress, unsent, options.format(), missingLines);
    }

    /** Skips what is not to be sent, and returns the marks of the new logs, for which the site must be asked. */
    public List<Long> begin(boolean isFirstStart) throws IOException {
        long nowMillis = System.currentTimeMillis();
        missedTargets.beforeLook(nowMillis);
        List<LogFile> found = files.look();
        headers.readBeginnings(found);
        for (LogFile file : found) {
            if (FileFingerprints.isWorthAskingFor(file.listed())) {
                begunInOtherFormat.addAll(FileFingerprints.rereadIn(options.format(), file, progress));
            }
        }
        List<Long> marksToAsk = skipPast(found, isFirstStart);
        emptyLogs.update(found, nowMillis);
        return marksToAsk;
    }

    public Look read(Mode mode) throws IOException {
        progress.advance(1);
        long nowMillis = System.currentTimeMillis();
        missedTargets.beforeLook(nowMillis);
        LogReader.Batch batch = reader.read(mode == Mode.AHEAD);
        boolean hasFoundFile = emptyLogs.update(batch.files(), nowMillis);
        hasFoundFile |= findVanished(batch, mode == Mode.ONCE);
        LinesRead lines = batch.lines();
        missingLines.afterLook(batch);
        long throughMillis = hasFoundFile || files.wasDenied()
                ? BatchLines.UNKNOWN
                : oldestUnread.among(batch.unfinished(), nowMillis);
        return new Look(
                new BatchLines(chunksOf(lines), throughMillis),
                lines.size() >= LineBoundaries.BATCH_BYTES / 2,
                batch.isCaughtUp() && !hasFoundFile && lines.parts().isEmpty());
    }

    public List<Path> logs() {
        return logs;
    }

    /** Gives the lines that are sent next any {@code #Fields} lines that they lack. */
    public BatchLines withHeaders(BatchLines lines) throws IOException {
        var chunks = new ArrayList<RawLineChunk>();
        for (RawLineChunk chunk : lines.parts()) {
            chunks.add(missingHeaders.complete(chunk));
        }
        return new BatchLines(chunks, lines.throughMillis());
    }

    /** Whether the log has surely not been followed before this start. */
    public boolean isNew(Path log) {
        return newLogs.contains(log);
    }

    /** From now on, a log's last record is read although it lacks its line feed. */
    public void stopWaitingForLineFeeds() {
        unsent.stopWaitingForLineFeeds();
    }

    /** See {@link MissingLinesReporter#lastSignMillis}. */
    public long missingLinesMillis() {
        return missingLines.lastSignMillis();
    }

    /** Says which files end in bytes that may hold lines and could not be read. */
    public List<String> unreadableEnds() {
        return reader.unreadableEnds();
    }

    /** Notes where the files are, and keeps those with unread lines open, so that they can be read later. */
    public void holdUnread() throws IOException {
        missedTargets.beforeLook(System.currentTimeMillis());
        reader.holdUnread();
    }

    public List<LogFile> filesWithAnyOf(List<Long> someMarks) throws IOException {
        var marked = new ArrayList<LogFile>();
        for (LogFile file : files.look()) {
            if (!Collections.disjoint(someMarks, FileFingerprints.possibleFor(file, options.format()))) {
                marked.add(file);
            }
        }
        return marked;
    }

    /**
     * Gives the site the marks by which a new state would ask for the files that were begun in another format. Their texts
     * are corrected only after that, so a crash cannot leave a mark unset.
     */
    public void adaptToFormat(MarkSetter site) throws IOException, InterruptedException {
        if (!begunInOtherFormat.isEmpty()) {
            site.set(begunInOtherFormat.stream()
                    .map(FileFingerprints.Reread::mark)
                    .toList());
            begunInOtherFormat.forEach(reread -> reread.text().correctFirstRecord(reread.beginning()));
            begunInOtherFormat.clear();
        }
    }

    /** See {@link ShortNewLogs}. */
    public List<Long> takeMarksToClaim() {
        return shortNewLogs.takeMarksToClaim();
    }

    /** Counts all that the files hold as read. */
    public void skip(List<LogFile> someFiles) throws IOException {
        for (LogFile file : someFiles) {
            unsent.skip(file);
        }
    }

    @Override
    public void close() throws IOException {
        locks.close();
        files.close();
    }

    private List<Long> skipPast(List<LogFile> found, boolean isFirstStart) throws IOException {
        var marksToAsk = new ArrayList<Long>();
        if (isFirstStart && options.fromEnd()) {
            skip(found);
            return marksToAsk;
        }
        if (isFirstStart) {
            LOG.info("{} holds no state, so each log is sent from its start", options.state());
        }
        logs().stream().filter(this::isNew).forEach(shortNewLogs::add);
        for (LogFile file : found) {
            if (shortNewLogs.contains(file.listed().log())
                    && file.listed().role() != ListedFile.Role.ROTATED
                    && FileFingerprints.hasWholeOpening(file, options.format())) {
                shortNewLogs.remove(file.listed().log());
            }
            if (!earlierLogs.contains(file.listed().log())
                    && FileFingerprints.isWorthAskingFor(file.listed())
                    && !progress.knowsFirstRecordOf(file)) {
                marksToAsk.addAll(FileFingerprints.possibleFor(file, options.format()));
            }
        }
        NewLogHistorySkipper.skipRotated(newLogs, found, progress, unsent, options.format());
        return marksToAsk;
    }

    /** A doubt about a log may pass once the file that it replaced is found, so it does not wait for the usual search. */
    private boolean findVanished(LogReader.Batch batch, boolean once) throws IOException {
        boolean isFound = false;
        if (batch.isCaughtUp()) {
            for (FileProgress text : progress.vanished(once ? 1 : VANISHED_MILLIS)) {
                isFound |= movedFiles.locate(text, logs);
            }
            progress.forgetUnseen();
        } else if (batch.hasDoubt()) {
            for (FileProgress text : progress.vanished(1)) {
                isFound |= movedFiles.find(text);
            }
        }
        return isFound;
    }

    private List<RawLineChunk> chunksOf(LinesRead lines) throws IOException {
        var chunks = new ArrayList<RawLineChunk>();
        for (LinesRead.Part part : lines.parts()) {
            byte[] withHeaders = headers.putBefore(part);
            boolean needsClaim = shortNewLogs.onLines(part.file().listed().log(), part.text(), withHeaders);
            chunks.add(new RawLineChunk(
                    part.file().listed().log().toString(),
                    withHeaders,
                    RawLineChunk.Origin.LOG,
                    part.text().openingHashes(),
                    fingerprints.takeDue(part.text(), System.nanoTime()) || needsClaim));
        }
        return chunks;
    }
}
