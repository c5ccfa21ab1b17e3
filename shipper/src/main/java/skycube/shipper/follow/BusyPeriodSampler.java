package skycube.shipper.follow;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.TimeSpan;

/**
 * Tells when a file was surely the one that its server wrote to: from the time of the line at a quarter of its length to
 * that of the line in its middle. Its ends would not do. The first lines may be those of slow requests, and a server's
 * old workers add more after it has moved on to the next file.
 */
final class BusyPeriodSampler {
    private static final int SAMPLE_BYTES = 64 << 10;

    /** @param lateMillis the time of the line at seven eighths of the file, until which it was probably still in use */
    record Times(TimeSpan busy, long lateMillis) {}

    private record Sampled(ListedFile.Id file, List<String> headers) {}

    private final LineFormat format;
    private final Map<Sampled, Optional<Times>> periods = new HashMap<>();

    BusyPeriodSampler(LineFormat format) {
        this.format = format;
    }

    /**
     * Empty if the file cannot be opened, or shows no record.
     *
     * @param headers those that hold unless the file has its own
     */
    Optional<Times> timesOf(ListedFile file, List<String> headers) throws IOException {
        var key = new Sampled(file.id(), headers);
        Optional<Times> period = periods.get(key);
        if (period == null) {
            period = new FolderSearch.Hit(file.log(), file)
                    .read(open -> sample(open, format.after(headers)))
                    .flatMap(span -> span);
            periods.put(key, period);
        }
        return period;
    }

    private static Optional<Times> sample(LogFile file, LineFormat reader) throws IOException {
        LogContent content = file.content().blocking();
        Optional<Long> first = TimeSpan.firstIn(LineBoundaries.whole(content.read(0, SAMPLE_BYTES)), reader);
        long size = file.isCompressed() ? sizeOf(content) : file.size();
        Optional<Long> early = lastBefore(size / 4, content, reader).or(() -> first);
        Optional<Long> middle = lastBefore(size / 2, content, reader).or(() -> early);
        Optional<Long> late = lastBefore(size - size / 8, content, reader);
        return TimeSpan.of(early.or(() -> middle), middle).map(busy -> new Times(busy, late.orElse(busy.lastMillis())));
    }

    private static Optional<Long> lastBefore(long offset, LogContent content, LineFormat reader) throws IOException {
        int length = (int) Math.min(offset, SAMPLE_BYTES);
        return TimeSpan.lastIn(LineBoundaries.whole(content.read(offset - length, length)), reader);
    }

    private static long sizeOf(LogContent content) throws IOException {
        long size = 0;
        for (int read; (read = content.read(size, LineBoundaries.BATCH_BYTES).length) > 0; ) {
            size += read;
        }
        return size;
    }
}
