package skycube.shipper.follow;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;

/**
 * Puts the {@code #Fields} lines that hold in a file before each run of its lines. The run then means the same whenever it
 * is sent, and whatever other files have as many columns.
 */
final class FileHeaders {
    private static final int BEGINNING_BYTES = 16 << 10;

    private record Known(long offset, LineFormat reader) {}

    private final LineFormat format;
    private final Map<FileProgress, Known> byText = new WeakHashMap<>();

    /** A file that begins without a header goes on from its log's last one. */
    private final Map<String, List<String>> byLog;

    /** Each log's headers at the start: those that were stored, or else those at the beginnings of all its files. */
    private final Map<String, List<String>> foundByLog = new HashMap<>();

    /** For a log with none stored, those of the files that are older than each one. */
    private final Map<LogFile, List<String>> foundBefore = new WeakHashMap<>();

    /** Likewise, those with which each file begins, by its marks. */
    private final Map<Long, List<String>> foundByMark = new HashMap<>();

    private final Map<String, LineFormat> sendersByLog = new HashMap<>();

    /** @param byLog the last headers of each log, which this keeps up to date */
    FileHeaders(LineFormat format, Map<String, List<String>> byLog) {
        this.format = format;
        this.byLog = byLog;
    }

    /** @param files each log's in the order of their age */
    void readBeginnings(List<LogFile> files) throws IOException {
        byLog.values()
                .removeIf(
                        ofOtherFormat -> !format.after(ofOtherFormat).headers().equals(ofOtherFormat));
        foundByLog.putAll(byLog);
        for (LogFile file : files) {
            String log = file.listed().log().toString();
            if (!format.headers().isEmpty() && !byLog.containsKey(log)) {
                LineFormat reader = readerFor(log);
                foundBefore.put(file, reader.headers());
                search(file, BEGINNING_BYTES, reader);
                foundByLog.put(log, reader.headers());
                FileFingerprints.possibleFor(file, format).forEach(mark -> foundByMark.put(mark, reader.headers()));
            }
        }
    }

    LineFormat readerFor(String log) {
        return format.after(foundByLog.getOrDefault(log, List.of()));
    }

    /**
     * For the chunk that is sent next. One that release 0.2.0 or another format has put into the backlog has no headers before it.
     * It rests on those of its file, or if that is gone, of the log's earlier chunks.
     */
    LineFormat readerOf(RawLineChunk chunk) {
        for (long mark : chunk.marks()) {
            if (foundByMark.remove(mark) instanceof List<String> ofFile) {
                sendersByLog.put(chunk.log(), format.after(ofFile));
            }
        }
        return sendersByLog.computeIfAbsent(chunk.log(), this::readerFor);
    }

    byte[] putBefore(LinesRead.Part part) throws IOException {
        if (format.headers().isEmpty()) {
            return part.lines();
        }
        String log = part.file().listed().log().toString();
        LineFormat reader = readerAt(part, log);
        byte[] lines = reader.withHeadersBefore(part.lines());
        byLog.put(log, reader.headers());
        byText.put(part.text(), new Known(part.offset() + part.lines().length, reader));
        return lines;
    }

    /** After a start, the part of the file that was sent is searched once, since a header may stand anywhere. */
    private LineFormat readerAt(LinesRead.Part part, String log) throws IOException {
        if (byText.get(part.text()) instanceof Known known && known.offset == part.offset()) {
            return known.reader;
        }
        LineFormat reader = format.after(byLog.getOrDefault(
                log, foundBefore.getOrDefault(part.file(), readerFor(log).headers())));
        search(part.file(), part.offset(), reader);
        return reader;
    }

    private static void search(LogFile file, long end, LineFormat reader) throws IOException {
        for (long at = 0; at < end; ) {
            int length = (int) Math.min(end - at, LineBoundaries.BATCH_BYTES);
            byte[] lines = LineBoundaries.whole(file.content().read(at, length));
            LineBoundaries.forwards(lines).forEach(reader::noteIfHeader);
            at += lines.length > 0 ? lines.length : length;
        }
    }
}
