package skycube.app.ship;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shipper's reading half. It changes the checkpoint's progress and whereabouts, and leaves saving them to its caller. */
final class LogFollower implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
    /** A listing can miss a file in the midst of a rotation, so its absence is reported only if it lasts. */
    private static final long VANISHED_MILLIS = 5_000;

    /**
     * @param isBehind whether so much was read that more is likely to be waiting
     * @param isDone whether nothing was read, and nothing is left
     */
    record Look(List<Records> records, boolean isBehind, boolean isDone) {}

    private final Shipper.Options options;
    private final List<Path> logs;
    private final Set<Path> earlierLogs;
    private final ProgressTable progress;
    private final SiteMarks marks;
    private final LogLocks locks;
    private final OpenFiles files;
    private final MovedFiles movedFiles;
    private final UnsentLines unsent;
    private final LogReader reader;
    private final FormatCheck formatCheck;

    LogFollower(Shipper.Options options, ProgressTable progress, Whereabouts whereabouts, SiteMarks marks)
            throws IOException {
        this.options = options;
        this.progress = progress;
        this.marks = marks;
        logs = options.logs().stream().map(LogFinder::checked).distinct().toList();
        earlierLogs = Set.copyOf(whereabouts.logs().keySet());
        whereabouts.logs().keySet().retainAll(logs);
        locks = new LogLocks(options.cluster());
        var finder = new LogFinder(logs, whereabouts.logs(), whereabouts.places(), locks);
        files = new OpenFiles(finder);
        movedFiles = new MovedFiles(finder, whereabouts.places(), options.state());
        unsent = new UnsentLines(progress, options.format(), options.whenUnsure());
        reader = new LogReader(files, progress, unsent);
        formatCheck = new FormatCheck(options.format(), options.whenUnsure());
    }

    /** Skips what is not to be sent, and returns the marks of the new logs, for which the site must be asked. */
    List<Long> begin(boolean isFirstStart) throws IOException {
        List<LogFile> found = files.look();
        var marksToAsk = new ArrayList<Long>();
        if (isFirstStart && options.fromEnd()) {
            skip(found);
            return marksToAsk;
        }
        if (isFirstStart) {
            LOG.info("{} holds no state, so each log is sent from its start", options.state());
        }
        for (LogFile file : found) {
            if (!earlierLogs.contains(file.listed().log()) && !progress.knowsFirstRecordOf(file)) {
                marksToAsk.addAll(SiteMarks.possibleFor(file, options.format()));
            }
        }
        NewLogs.skipRotated(NewLogs.among(logs, earlierLogs, progress), found, progress, unsent, options.format());
        return marksToAsk;
    }

    /** @param once whether the looks follow each other at once, so that a file's absence cannot be waited out */
    Look read(boolean once) throws IOException {
        progress.advance(1);
        LogReader.Batch batch = reader.read();
        boolean hasFoundFile = false;
        if (batch.isCaughtUp()) {
            for (FileProgress text : progress.vanished(once ? 1 : VANISHED_MILLIS)) {
                hasFoundFile |= movedFiles.locate(text);
            }
            progress.forgetUnseen();
        }
        LinesRead lines = batch.lines();
        formatCheck.check(lines.parts());
        return new Look(
                lines.parts().stream().map(this::toRecords).toList(),
                lines.size() >= UnsentLines.BATCH_BYTES / 2,
                batch.isCaughtUp() && !hasFoundFile && lines.parts().isEmpty());
    }

    /** Notes where the files are, and keeps those with unread lines open, so that they can be read later. */
    void holdUnread() throws IOException {
        reader.holdUnread();
    }

    List<LogFile> filesWithAnyOf(List<Long> someMarks) throws IOException {
        var marked = new ArrayList<LogFile>();
        for (LogFile file : files.look()) {
            if (!Collections.disjoint(someMarks, SiteMarks.possibleFor(file, options.format()))) {
                marked.add(file);
            }
        }
        return marked;
    }

    /** Counts all that the files hold as read. */
    void skip(List<LogFile> someFiles) throws IOException {
        for (LogFile file : someFiles) {
            unsent.skip(file);
        }
    }

    @Override
    public void close() throws IOException {
        locks.close();
        files.close();
    }

    private Records toRecords(LinesRead.Part part) {
        return new Records(
                options.format().toJsonLines(part.lines()),
                part.text().openingHashes(),
                marks.takeDue(part.text(), System.nanoTime()));
    }
}
