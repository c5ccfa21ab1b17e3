package skycube.shipper.follow;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;

/**
 * Puts the {@code #Fields} lines that hold in a file before each run of its lines. The run then means the same whenever it
 * is sent, and whatever other files have as many columns.
 */
final class FileHeaders {
    private static final int BEGINNING_BYTES = 16 << 10;

    private record Known(long offset, LineFormat reader) {}

    private final LineFormat format;
    private final ProgressTable table;
    private final List<Path> logs;
    private final Map<FileProgress, Known> byText = new WeakHashMap<>();

    /**
     * Each log's last headers, by its path. A file that begins without a header goes on from those, and they are then stored
     * under its text's key too.
     */
    private final Map<String, List<String>> stored;

    /** Each log's headers at the start: those that were stored, or else those at the beginnings of all its files. */
    private final Map<String, List<String>> foundByLog = new HashMap<>();

    /** For a log with none stored, those of the files that are older than each one. */
    private final Map<LogFile, List<String>> foundBefore = new WeakHashMap<>();

    /** @param stored the checkpoint's headers, which this keeps up to date */
    FileHeaders(LineFormat format, ProgressTable table, List<Path> logs, Map<String, List<String>> stored) {
        this.format = format;
        this.table = table;
        this.logs = logs;
        this.stored = stored;
    }

    /** @param files each log's in the order of their age */
    void readBeginnings(List<LogFile> files) throws IOException {
        stored.values()
                .removeIf(
                        ofOtherFormat -> !format.after(ofOtherFormat).headers().equals(ofOtherFormat));
        forgetUnused();
        foundByLog.putAll(stored);
        for (LogFile file : files) {
            String log = file.listed().log().toString();
            if (!format.headers().isEmpty() && !stored.containsKey(log)) {
                LineFormat reader = readerFor(log);
                foundBefore.put(file, reader.headers());
                search(file, BEGINNING_BYTES, reader);
                foundByLog.put(log, reader.headers());
            }
        }
    }

    private LineFormat readerFor(String log) {
        return format.after(foundByLog.getOrDefault(log, List.of()));
    }

    byte[] putBefore(LinesRead.Part part) throws IOException {
        if (format.headers().isEmpty()) {
            return part.lines();
        }
        String log = part.file().listed().log().toString();
        LineFormat reader = readerAt(part, log);
        List<String> before = reader.headers();
        byte[] lines = reader.withHeadersBefore(part.lines());
        boolean hasHeader = LineFormat.mayBeHeader(part.lines());
        if (part.offset() == 0 && !hasHeader) {
            forgetUnused();
            stored.put(keyOf(part.text()), before);
        }
        // A late line in an older file says nothing about the next file.
        if (hasHeader || part.file().isLog() || !stored.containsKey(log)) {
            stored.put(log, reader.headers());
        }
        byText.put(part.text(), new Known(part.offset() + part.lines().length, reader));
        return lines;
    }

    /** After a start, the part of the file that was sent is searched once, since a header may stand anywhere. */
    private LineFormat readerAt(LinesRead.Part part, String log) throws IOException {
        if (byText.get(part.text()) instanceof Known known && known.offset == part.offset()) {
            return known.reader;
        }
        List<String> ofLog = stored.getOrDefault(
                log, foundBefore.getOrDefault(part.file(), readerFor(log).headers()));
        // A new text may have the key of an older one that began alike.
        LineFormat reader = format.after(part.offset() == 0 ? ofLog : stored.getOrDefault(keyOf(part.text()), ofLog));
        search(part.file(), part.offset(), reader);
        return reader;
    }

    private void forgetUnused() {
        Set<String> used = Stream.concat(
                        logs.stream().map(Path::toString),
                        table.texts().stream().map(FileHeaders::keyOf))
                .collect(toSet());
        stored.keySet().retainAll(used);
    }

    private static String keyOf(FileProgress text) {
        return Long.toString(text.key());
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
