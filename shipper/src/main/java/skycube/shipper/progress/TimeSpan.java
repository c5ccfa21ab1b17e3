package skycube.shipper.progress;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;

/** The times of the first and the last record of some lines. Those between are taken to be roughly in order. */
public record TimeSpan(long firstMillis, long lastMillis) {
    private static final int END_BYTES = 64 << 10;

    public static Optional<TimeSpan> of(Optional<Long> first, Optional<Long> last) {
        return first.flatMap(from -> last.map(to -> new TimeSpan(from, to)));
    }

    public static Optional<TimeSpan> of(byte[] lines, LineFormat format) {
        return of(firstIn(lines, format), lastIn(lines, format));
    }

    /** It decompresses all of a compressed file. */
    public static Optional<TimeSpan> of(LogFile file, LineFormat format) throws IOException {
        if (file.isCompressed()) {
            return ofAll(file.content().blocking(), format);
        }
        byte[] end = file.content().read(Math.max(0, file.size() - END_BYTES), END_BYTES);
        return of(firstIn(file, format), lastIn(LineBoundaries.whole(end), format));
    }

    public static Optional<Long> firstIn(LogFile file, LineFormat format) throws IOException {
        return firstIn(LineBoundaries.whole(file.content().read(0, END_BYTES)), format);
    }

    public static Optional<Long> firstIn(byte[] lines, LineFormat format) {
        return firstTime(LineBoundaries.forwards(lines), format);
    }

    /** Spans that only touch do not overlap, since a log's times may be whole seconds. */
    public boolean overlaps(TimeSpan other) {
        return firstMillis < other.lastMillis && other.firstMillis < lastMillis;
    }

    private static Optional<TimeSpan> ofAll(LogContent content, LineFormat format) throws IOException {
        Optional<Long> first = Optional.empty();
        Optional<Long> last = Optional.empty();
        byte[] lines;
        for (long at = 0;
                (lines = LineBoundaries.whole(content.read(at, LineBoundaries.BATCH_BYTES))).length > 0;
                at += lines.length) {
            first = first.isPresent() ? first : firstIn(lines, format);
            last = Stream.concat(lastIn(lines, format).stream(), last.stream()).findFirst();
        }
        return of(first, last);
    }

    public static Optional<Long> lastIn(byte[] lines, LineFormat format) {
        return firstTime(LineBoundaries.backwards(lines), format);
    }

    private static Optional<Long> firstTime(Stream<byte[]> lines, LineFormat format) {
        return lines.limit(FileProgress.MAX_HEADER_LINES)
                .flatMap(line -> format.millisOfLine(line).stream())
                .findFirst();
    }
}
