package skycube.shipper.follow;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.shipper.delivery.LeaseTime;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.LastReadFile;
import skycube.shipper.progress.ProgressTable;

/**
 * Tells the time of the oldest line that is still to be read, which is how far the shipper may say that it has got. It
 * follows the rule of {@link LeaseTime}: every file that may have unread lines counts, and one that tells no time holds the lease.
 */
final class OldestUnreadTimeFinder {
    private static final int PEEKED_BYTES = 16 << 10;
    private static final int TIMED_LINES = 16;
    private static final long NO_UNREAD_RECORD = Long.MAX_VALUE;

    /** @param isEmpty whether the file has nothing more, apart from headers and blank lines */
    private record Peek(List<Long> times, boolean isEmpty) {}

    private final ProgressTable table;
    private final LineFormat format;
    /** The times of the first lines of each compressed file that has not been begun. */
    private final Map<LogContent, Peek> firstTimes = new WeakHashMap<>();

    OldestUnreadTimeFinder(ProgressTable table, LineFormat format) {
        this.table = table;
        this.format = format;
    }

    /**
     * @param unfinished the files that a look has not read to their end
     * @param lookMillis the time of day just before that look
     */
    long among(List<LogFile> unfinished, long lookMillis) throws IOException {
        long oldest = lookMillis;
        for (LogFile file : unfinished) {
            Optional<FileProgress> text = table.withFirstRecordOf(file);
            // Each night's archive takes minutes to compare with its finished text. That holds the finals
            // only if the shipper has not seen the file's end.
            if (!file.isCompressed()
                    || text.map(known -> mayHaveMore(known) || known.mayHaveGrownUnseen())
                            .orElse(true)) {
                oldest = Math.min(oldest, nextIn(file, text));
            }
        }
        for (FileProgress text : table.vanished(1)) {
            if (mayHaveMore(text)) { // Its file is yet to be searched for.
                oldest = Math.min(oldest, earliest(text.lastMillis().stream()));
            }
        }
        return oldest;
    }

    private static boolean mayHaveMore(FileProgress text) {
        return text.mayGoOn() || text.lastRead().filter(LastReadFile::wasLog).isPresent();
    }

    private long nextIn(LogFile file, Optional<FileProgress> text) throws IOException {
        if (text.isEmpty()) {
            Peek first = firstLinesOf(file);
            return first.isEmpty ? NO_UNREAD_RECORD : earliest(first.times.stream());
        }
        // Looking ahead in a compressed file would make it start over, so its last line that was read stands for the
        // next.
        List<Long> next =
                file.isCompressed() ? List.of() : peek(file, text.get().end()).times;
        return earliest(next.isEmpty() ? text.get().lastMillis().stream() : next.stream());
    }

    private Peek firstLinesOf(LogFile file) throws IOException {
        Peek first = firstTimes.get(file.content()) instanceof Peek known ? known : peek(file, 0);
        if (file.isCompressed() && !first.isEmpty) {
            firstTimes.put(file.content(), first);
        }
        return first;
    }

    private Peek peek(LogFile file, long offset) throws IOException {
        byte[] bytes = file.content().read(offset, PEEKED_BYTES);
        byte[] lines = LineBoundaries.whole(bytes);
        return new Peek(
                LineBoundaries.forwards(lines)
                        .flatMap(line -> format.millisOfLine(line).stream())
                        .limit(TIMED_LINES)
                        .toList(),
                bytes.length < PEEKED_BYTES
                        && file.damage().isEmpty()
                        && LineBoundaries.forwards(lines)
                                .allMatch(line -> format.parse(line) instanceof ParsedLine.NoRequest));
    }

    private static long earliest(Stream<Long> times) {
        return LeaseTime.behind(times, System.currentTimeMillis());
    }
}
