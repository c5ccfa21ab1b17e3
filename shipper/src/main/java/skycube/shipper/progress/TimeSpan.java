package skycube.shipper.progress;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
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

    /** For a file that is not compressed. */
    public static Optional<TimeSpan> of(LogFile file, LineFormat format) throws IOException {
        byte[] end = file.content().read(Math.max(0, file.size() - END_BYTES), END_BYTES);
        return of(firstIn(file, format), lastIn(LineBoundaries.whole(end), format));
    }

    public static Optional<Long> firstIn(LogFile file, LineFormat format) throws IOException {
        return firstIn(LineBoundaries.whole(file.content().read(0, END_BYTES)), format);
    }

    public static Optional<Long> firstIn(byte[] lines, LineFormat format) {
        return firstTime(LineBoundaries.forwards(lines), format);
    }

    private static Optional<Long> lastIn(byte[] lines, LineFormat format) {
        return firstTime(LineBoundaries.backwards(lines), format);
    }

    private static Optional<Long> firstTime(Stream<byte[]> lines, LineFormat format) {
        return lines.limit(FileProgress.MAX_HEADER_LINES)
                .flatMap(line -> format.millisOfLine(line).stream())
                .findFirst();
    }
}
