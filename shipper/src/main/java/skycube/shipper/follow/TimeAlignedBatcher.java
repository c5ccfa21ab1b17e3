package skycube.shipper.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skycube.cube.BinarySearch;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.CompressedContent;
import skycube.shipper.files.DecompressorBudget;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.ServerDuplicateDetector;
import skycube.shipper.progress.TimeSpan;

/**
 * Shares a batch among logs that are behind, so that all of them get to the same time. A site holds its seal only as far
 * back as a producer has got. If a quiet log reached the present first, a busy one's lines would be booked late.
 * Compressed files take part only if they are few. Otherwise they are read one after the other, while the lease waits.
 */
final class TimeAlignedBatcher {
    /** A batch is filled until it has this much. The rest is for lines of the same time. */
    private static final int FILL_BYTES = LineBoundaries.BATCH_BYTES * 3 / 4;

    /** Some lines of a file, at their offsets among its unread ones, with the time of the last. */
    private record Piece(LogFile file, UnreadLines of, int start, int end, long lastMillis) {}

    private record Reached(FileProgress text, long millis) {}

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
        boolean alignsArchives = DecompressorBudget.hasRoomFor(unfinished);
        var byLog = unfinished.stream()
                .filter(file -> alignsArchives || !file.isCompressed())
                .collect(Collectors.groupingBy(file -> file.listed().log(), TreeMap::new, Collectors.toList()));
        if (byLog.size() < 2 && !isForBacklog) {
            return Map.of();
        }
        var shares = new HashMap<LogFile, Integer>();
        var next = new LinkedHashMap<LogFile, UnreadLines>();
        List<Reached> reached = reachedByLiveTexts();
        try {
            for (List<LogFile> files : byLog.values()) {
                Optional<Map<LogFile, UnreadLines>> ofLog = nextLinesOf(files, reached);
                ofLog.ifPresent(next::putAll);
                if (ofLog.isEmpty() && isForBacklog) {
                    files.stream().filter(LogFile::hasName).forEach(file -> shares.put(file, 0));
                }
            }
        } catch (CompressedContent.NotReached _) {
            return shares; // That can take long, and new lines do not wait for it.
        }
        if (next.values().stream().mapToLong(UnreadLines::length).sum() >= FILL_BYTES) {
            shares.putAll(earliestLines(next));
        }
        return shares;
    }

    /** Empty if the log is far behind what was read of another. Its lines are late as it is, and must hold up none. */
    private Optional<Map<LogFile, UnreadLines>> nextLinesOf(List<LogFile> filesOfLog, List<Reached> reached)
            throws IOException {
        var next = new LinkedHashMap<LogFile, UnreadLines>();
        int bytes = 0;
        for (LogFile file : filesOfLog) {
            if (bytes >= FILL_BYTES) {
                next.put(file, UnreadLines.NONE); // It waits for the older ones.
                continue;
            }
            UnreadLines lines = unsent.peek(file);
            bytes += lines.length();
            if (bytes >= FILL_BYTES && isFarBehind(file, lines, reached)) {
                return Optional.empty();
            }
            if (lines.length() > 0) {
                next.put(file, lines);
            }
        }
        return Optional.of(next);
    }

    /** The furthest comes first. */
    private List<Reached> reachedByLiveTexts() {
        return table.texts().stream()
                .filter(text -> !text.livePath().isEmpty())
                .flatMap(text -> text.lastMillis().map(millis -> new Reached(text, millis)).stream())
                .sorted(Comparator.comparingLong(Reached::millis).reversed())
                .toList();
    }

    private boolean isFarBehind(LogFile file, UnreadLines lines, List<Reached> reached) throws IOException {
        long othersMillis = reached.stream()
                .filter(other -> !other.text.isOfSameLogAs(file))
                .mapToLong(Reached::millis)
                .findFirst()
                .orElse(0);
        return TimeSpan.of(lines.lastLines(), format)
                .filter(times -> times.lastMillis() < othersMillis - ServerDuplicateDetector.FLUSH_MILLIS)
                .isPresent();
    }

    /** Merges the files piece by piece until the batch is filled, and then cuts each at the time that was reached. */
    private Map<LogFile, Integer> earliestLines(Map<LogFile, UnreadLines> next) throws IOException {
        int pieceBytes = Math.ceilDiv(LineBoundaries.BATCH_BYTES - FILL_BYTES, next.size() + 1);
        var shares = new HashMap<LogFile, Integer>();
        var pieces = new PriorityQueue<>(Comparator.comparingLong(Piece::lastMillis));
        for (var unread : next.entrySet()) {
            shares.put(unread.getKey(), 0);
            pieceAt(0, pieceBytes, unread.getKey(), unread.getValue()).ifPresent(pieces::add);
        }
        long untilMillis = 0;
        for (int bytes = 0;
                bytes < FILL_BYTES && pieces.poll() instanceof Piece piece;
                bytes += piece.end - piece.start) {
            untilMillis = piece.lastMillis;
            shares.put(piece.file, piece.end);
            pieceAt(piece.end, pieceBytes, piece.file, piece.of).ifPresent(pieces::add);
        }
        for (Piece piece : pieces) {
            shares.put(piece.file, piece.start + bytesUntil(untilMillis, piece.of.linesAt(piece.start, pieceBytes)));
        }
        return shares;
    }

    private Optional<Piece> pieceAt(int start, int bytes, LogFile file, UnreadLines unread) throws IOException {
        byte[] lines = unread.linesAt(start, bytes);
        return lines.length == 0
                ? Optional.empty()
                : Optional.of(new Piece(file, unread, start, start + lines.length, millisAt(lines.length - 1, lines)));
    }

    /** Where the first line after that time starts, if the lines are in order. */
    private int bytesUntil(long millis, byte[] lines) {
        if (lines.length == 0 || millisAt(0, lines) > millis) {
            return 0; // Among many logs, most have no line for a given batch.
        }
        return (int) BinarySearch.first(0, lines.length, index -> millisAt((int) index, lines) > millis);
    }

    private long millisAt(int index, byte[] lines) {
        byte[] line = Arrays.copyOfRange(lines, LineBoundaries.start(lines, index), LineBoundaries.end(lines, index));
        return format.millisOfLine(line).orElse(0L);
    }
}
