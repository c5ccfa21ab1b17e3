package skycube.shipper.follow;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;

/**
 * A file's fingerprint, or <em>mark</em>, is a hash of how it begins. This class tells which ones a file may have, and
 * when a site must be given one.
 */
final class FileFingerprints {
    /** A site forgets a mark after eight days, so that of a file which is still read is set again. */
    private static final long RENEWAL_NANOS = Duration.ofHours(12).toNanos();

    /** Those eight days, and two by which a shipper may have been behind. */
    private static final long FORGOTTEN_MILLIS = Duration.ofDays(10).toMillis();

    /** More than a header and the few records that a mark covers. */
    private static final int OPENING_LINES = 12;

    /** A text, and its beginning as the present format reads it. */
    record Reread(FileProgress text, FileProgress beginning) {
        long mark() {
            return beginning.openingHashes().getLast();
        }
    }

    /** When each text was last marked. */
    private final Map<FileProgress, Long> markedAtNanos = new HashMap<>();

    /** Not for a rotated file that is so old that the site has forgotten its mark, and would reject its lines. */
    static boolean isWorthAskingFor(ListedFile file) {
        return file.role() != ListedFile.Role.ROTATED
                || file.listedMillis() - file.modified().toMillis() < FORGOTTEN_MILLIS;
    }

    /**
     * Every mark that a shipper may have set for this file, depending on how long the file was then. If this format finds
     * no record in it, that shipper's may have.
     */
    static List<Long> possibleFor(LogFile file, LineFormat format) throws IOException {
        FileProgress text = beginningOf(file, Long.MAX_VALUE, format);
        return text.hasRecordBefore(text.end()) ? text.openingHashes() : text.hashesOfFirstLines(OPENING_LINES);
    }

    /** Whether the file is long enough to have its final mark. */
    static boolean hasWholeOpening(LogFile file, LineFormat format) throws IOException {
        return beginningOf(file, Long.MAX_VALUE, format).hasWholeOpening();
    }

    /** Where a file's records begin depends on the format, which may have changed since the file was begun. */
    static List<Reread> rereadIn(LineFormat format, LogFile file, ProgressTable table) throws IOException {
        var changed = new ArrayList<Reread>();
        for (FileProgress text : table.beginningLike(file)) {
            FileProgress beginning = beginningOf(file, text.end(), format);
            if (beginning.hasOtherFirstRecordThan(text)) {
                changed.add(new Reread(text, beginning));
            }
        }
        return changed;
    }

    private static FileProgress beginningOf(LogFile file, long end, LineFormat format) throws IOException {
        try (LogContent content = file.content()) {
            var text = new FileProgress(0, List.of(), 0);
            byte[] lines = LineBoundaries.whole(content.read(0, (int) Math.min(end, LineBoundaries.BATCH_BYTES)));
            if (lines.length > 0) {
                text.add(0, lines, format);
            }
            return text;
        }
    }

    /** Whether the text's mark must be set before its next lines are sent. The caller then sees to that. */
    boolean takeDue(FileProgress text, long nowNanos) {
        markedAtNanos.values().removeIf(markedAt -> nowNanos - markedAt > RENEWAL_NANOS);
        return !text.openingHashes().isEmpty() && markedAtNanos.putIfAbsent(text, nowNanos) == null;
    }
}
