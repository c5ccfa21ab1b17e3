package skycube.shipper.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.LastReadFile;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.TimeSpan;

/**
 * Tells the time of the oldest line that is still to be read, which is how far the shipper may say that it has got. It
 * errs on the early side.
 */
final class OldestUnreadTimeFinder {
    private static final int PEEKED_BYTES = 16 << 10;

    private final ProgressTable table;
    private final LineFormat format;
    /** The time of the first line of each compressed file that has not been begun. */
    private final Map<LogContent, Optional<Long>> firstTimes = new WeakHashMap<>();

    OldestUnreadTimeFinder(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    /**
     * @param unfinished the files that a look has not read to their end, each log's in the order of their age
     * @param lookMillis the time of day just before that look
     */
    long among(List<LogFile> unfinished, long lookMillis) throws IOException {
        long oldest = lookMillis;
        var logsSeen = new HashSet<Path>();
        for (LogFile file : unfinished) {
            if (!logsSeen.contains(file.listed().log())) {
                Optional<FileProgress> text = table.withFirstRecordOf(file);
                if (text.filter(read -> isArchiveOfFinished(file, read)).isEmpty()) {
                    logsSeen.add(file.listed().log());
                    oldest = Math.min(oldest, nextIn(file, text).orElse(BatchLines.UNKNOWN));
                }
            }
        }
        for (FileProgress text : table.vanished(1)) {
            if (text.mayGoOn()) { // Its file is yet to be searched for.
                oldest = Math.min(oldest, text.lastMillis().orElse(BatchLines.UNKNOWN));
            }
        }
        return oldest;
    }

    /** Each night's archive takes minutes to compare with its text. That must not hold the finals. */
    private static boolean isArchiveOfFinished(LogFile file, FileProgress text) {
        return file.isCompressed()
                && !text.mayGoOn()
                && text.lastRead().filter(LastReadFile::wasLog).isEmpty();
    }

    /** Looking ahead in a compressed file would make it start over, so its last line that was read stands for the next. */
    private Optional<Long> nextIn(LogFile file, Optional<FileProgress> text) throws IOException {
        Optional<Long> lastRead = text.flatMap(FileProgress::lastMillis);
        if (!file.isCompressed()) {
            byte[] next = file.content().read(text.map(FileProgress::end).orElse(0L), PEEKED_BYTES);
            return TimeSpan.firstIn(LineBoundaries.whole(next), format).or(() -> lastRead);
        }
        if (text.isEmpty() && !firstTimes.containsKey(file.content())) {
            firstTimes.put(file.content(), TimeSpan.firstIn(file, format));
            file.content().close();
        }
        return text.isPresent() ? lastRead : firstTimes.getOrDefault(file.content(), Optional.empty());
    }
}
