package skycube.shipper.progress;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import skycube.formats.LineFormat;
import skycube.shipper.files.LineFingerprint;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileMatch.Kind;

/** Finds the cases in which a file's lines may be saved already, though its match says that they are new. */
public final class PossibleDuplicateDetector {
    private final ProgressTable table;
    private final LineFormat format;

    public PossibleDuplicateDetector(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    /**
     * Says what is doubtful about the file, if anything is.
     *
     * @param hasMoreLines whether the file has lines after the part that matches
     * @param all every file of the logs
     */
    public Optional<String> about(LogFile file, FileMatch match, boolean hasMoreLines, List<LogFile> all)
            throws IOException {
        String path = file.listed().path().toString();
        if (hasMoreLines && !isExact(match)) {
            return Optional.of(
                    path + " begins like a file of which " + match.progress().end() + " bytes were read,"
                            + " but is not known to be the same after byte " + match.sameUntil()
                            + ". It may be an older copy, or have been edited");
        }
        if (hasMoreLines && !match.sharesRecord() && holdsEndOfPredecessor(file, all)) {
            return Optional.of(path + " begins differently than it did, but still holds the last line that was read."
                    + " Its start may have been cut off or edited");
        }
        return originalOf(file, match, all).map(original -> repeats(file, original));
    }

    public static String holdsLinesOf(FileProgress source, LogFile file) {
        String other =
                source.lastRead().map(read -> "what was then " + read.path()).orElse("a file that is gone");
        return file.listed().path() + " holds lines that were read from " + other
                + ". It may have been edited, cut at its start or joined to another file";
    }

    static String repeatsGoneFile(LogFile file) {
        return file.listed().path() + " begins with the same records as a rotated file that is gone."
                + " It may be a copy, or another log with equal lines";
    }

    static String repeats(LogFile file, LogFile other) {
        return file.listed().path() + " begins with the same records as "
                + other.listed().path() + ". It may be a copy, or another log with equal lines";
    }

    /**
     * Whether the file is another log that merely begins with the same few records as a text that was read. An older or
     * an edited copy would have taken the place of the file that holds that text.
     */
    public boolean beginsAlikeByChance(LogFile file, FileMatch match, List<LogFile> all) throws IOException {
        FileProgress progress = match.progress();
        if (match.kind() != Kind.BRANCHES || !progress.isInOpening(match.sameUntil())) {
            return false;
        }
        for (LogFile other : all) {
            boolean holdsText = other.isCompressed()
                    ? progress.finishedArchive() == other.fingerprint()
                    : progress.compareWith(other.content()).kind() == Kind.COMPLETE;
            if (holdsText && other != file && other.hasName()) {
                return true;
            }
        }
        return false;
    }

    /** Files part ways after a common header all the time, but not after a common record. */
    private static boolean isExact(FileMatch match) {
        return switch (match.kind()) {
            case COMPLETE -> !match.progress().skipsTheRest();
            case BRANCHES -> !match.sharesRecord();
            case DIFFERS, SHORTER -> false;
        };
    }

    /** Rotation never copies to a live file, so one that repeats the records of a file that still exists is suspect. */
    private static Optional<LogFile> originalOf(LogFile file, FileMatch match, List<LogFile> all) throws IOException {
        FileProgress progress = match.progress();
        if (file.isLive() && match.sharesRecord() && progress.inode() != file.inode()) {
            for (LogFile other : all) {
                if (progress.wasWrittenIn(other)
                        && other.hasName()
                        && !other.isCompressed()
                        && progress.compareWith(other.content()).kind() == Kind.COMPLETE) {
                    return Optional.of(other);
                }
            }
        }
        return Optional.empty();
    }

    /** The predecessor is a text that was at this path, and has not turned up as a rotated file. */
    private boolean holdsEndOfPredecessor(LogFile file, List<LogFile> all) throws IOException {
        for (FileProgress predecessor : table.lastLiveAt(file.listed().path())) {
            if (file.isLive()
                    && predecessor.hasRecordBefore(predecessor.end())
                    && !wasMovedOutOfSight(predecessor, all)
                    && holdsRecord(file.content(), predecessor.lastLine())) {
                return true;
            }
        }
        return false;
    }

    private static boolean wasMovedOutOfSight(FileProgress text, List<LogFile> all) throws IOException {
        for (LogFile file : all) {
            if (!file.hasName() && text.wasWrittenIn(file) && file.isInSomeFolder()) {
                return true;
            }
        }
        return false;
    }

    private boolean holdsRecord(LogContent content, LineFingerprint wanted) throws IOException {
        return content.holdsLine(
                line -> wanted.compareWith(line) == LineFingerprint.Found.SAME && format.hasRecord(line));
    }
}
