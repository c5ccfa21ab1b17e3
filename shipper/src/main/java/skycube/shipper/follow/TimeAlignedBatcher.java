package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skycube.cube.BinarySearch;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.CompressedContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.ServerDuplicateDetector;
import skycube.shipper.progress.TimeSpan;

/**
 * Shares a batch among logs that are behind, so that all of them get to the same time. A site holds its seal only as far
 * back as a producer has got. If a quiet log reached the present first, a busy one's lines would be booked late.
 */
final class TimeAlignedBatcher {
    /** A batch is filled until it has this much. The rest is for lines of the same time. */
    private static final int FILL_BYTES = LineBoundaries.BATCH_BYTES * 3 / 4;

    private final ProgressTable table;
    private final UnsentLineReader unsent;
    private final LineFormat format;

    TimeAlignedBatcher(ProgressTable table, UnsentLineReader unsent, LineFormat format) {
        this.table = table;
        this.unsent = unsent;
        this.format = format;
    }

    /**
     * How many bytes each file may add to the next batch. One that is not listed may add what fits.
     *
     * @param unfinished each log's files in the order of their age
     * @param isForBacklog whether the lines will queue. Those of a log that is far behind then stay in their files, for
     *     as long as those have names, since every punctual line would have to wait behind them.
     */
    Map<LogFile, Integer> shares(List<LogFile> unfinished, boolean isForBacklog) throws IOException {
        var byLog = unfinished.stream()
                .collect(Collectors.groupingBy(file -> file.listed().log(), TreeMap::new, Collectors.toList()));
        if (byLog.size() < 2 && !isForBacklog) {
            return Map.of();
        }
        var shares = new HashMap<LogFile, Integer>();
        var next = new LinkedHashMap<LogFile, byte[]>();
        try {
            for (List<LogFile> files : byLog.values()) {
                Optional<Map<LogFile, byte[]>> ofLog = nextLinesOf(files);
                ofLog.ifPresent(next::putAll);
                if (ofLog.isEmpty() && isForBacklog) {
                    files.stream().filter(LogFile::hasName).forEach(file -> shares.put(file, 0));
                }
            }
        } catch (CompressedContent.NotReached _) {
            return shares; // That can take long, and new lines do not wait for it.
        }
        if (bytesUntil(Long.MAX_VALUE, next.values()) >= FILL_BYTES) {
            long untilMillis = earliestThatFills(next.values());
            next.forEach((file, lines) -> shares.put(file, bytesUntil(untilMillis, lines)));
        }
        return shares;
    }

    /** Empty if the log is far behind what was read of another. Its lines are late as it is, and must hold up none. */
    private Optional<Map<LogFile, byte[]>> nextLinesOf(List<LogFile> filesOfLog) throws IOException {
        var next = new LinkedHashMap<LogFile, byte[]>();
        int bytes = 0;
        for (LogFile file : filesOfLog) {
            if (bytes >= FILL_BYTES) {
                next.put(file, new byte[0]); // It waits for the older ones.
                continue;
            }
            byte[] lines = unsent.peek(file);
            bytes += lines.length;
            if (bytes >= FILL_BYTES && isFarBehind(file, lines)) {
                return Optional.empty();
            }
            if (lines.length > 0) {
                next.put(file, lines);
            }
        }
        return Optional.of(next);
    }

    private boolean isFarBehind(LogFile file, byte[] lines) {
        return TimeSpan.of(lines, format).stream()
                .anyMatch(times -> table.texts().stream()
                        .filter(text -> !text.livePath().isEmpty() && !text.isOfSameLogAs(file))
                        .flatMap(text -> text.lastMillis().stream())
                        .anyMatch(reached -> times.lastMillis() < reached - ServerDuplicateDetector.FLUSH_MILLIS));
    }

    private long earliestThatFills(Collection<byte[]> next) {
        return BinarySearch.first(0, Long.MAX_VALUE, millis -> bytesUntil(millis, next) >= FILL_BYTES);
    }

    private long bytesUntil(long millis, Collection<byte[]> next) {
        return next.stream().mapToLong(lines -> bytesUntil(millis, lines)).sum();
    }

    /** Where the first line after that time starts, if the lines are in order. */
    private int bytesUntil(long millis, byte[] lines) {
        return millis == Long.MAX_VALUE
                ? lines.length
                : (int) BinarySearch.first(0, lines.length, index -> millisAt((int) index, lines) > millis);
    }

    private long millisAt(int index, byte[] lines) {
        byte[] line = Arrays.copyOfRange(lines, LineBoundaries.start(lines, index), LineBoundaries.end(lines, index));
        return format.millisOfLine(line).orElse(0L);
    }
}
