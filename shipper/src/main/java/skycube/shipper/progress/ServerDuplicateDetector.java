package skycube.shipper.progress;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LogFile;

/**
 * Tells where the server itself may have written lines that equal sampled ones, so that they prove no copy.
 *
 * <p>A server may write each request to two logs. And workers that buffer their lines each write the same seconds, in
 * which a repeated request, such as a health check, makes equal lines. They do so in one file, or after {@code
 * copytruncate} also at the start of the next. Either way those lines are recent, whereas a copy goes back in time.
 */
public final class ServerDuplicateDetector {
    /** How long a worker is taken to hold its lines at most. */
    public static final long FLUSH_MILLIS = 10_000;

    private final LogFile file;
    private final FileMatch match;
    private final byte[] unread;
    private final LineFormat format;
    private final Optional<TimeSpan> unreadTimes;
    private final Map<String, Integer> requestCounts = new HashMap<>();

    /** @param unread the first lines that follow the matching part of the file */
    ServerDuplicateDetector(LogFile file, FileMatch match, byte[] unread, LineFormat format) {
        this.file = file;
        this.match = match;
        this.unread = unread;
        this.format = format;
        this.unreadTimes = TimeSpan.of(unread, format);
    }

    /** @param line an unread line of the file, with that time, which equals one of the source */
    boolean explain(FileProgress source, byte[] line, String time) {
        if (match.continuesText() && source == match.progress()) {
            return !goesBack(time) || isRepeatedRequest(line);
        }
        if (!source.livePath().isEmpty()) {
            return match.continuesText() && file.isLive() && !goesBack(time);
        }
        return mayFollow(source) && isRepeatedRequest(line);
    }

    private boolean goesBack(String time) {
        return TimeSpan.of(match.progress().lastMillis(), LineFormat.millisOf(time))
                .filter(step -> step.lastMillis() < step.firstMillis() - FLUSH_MILLIS)
                .isPresent();
    }

    /** Whether the file may be what the source's file became when it was emptied, or a copy that was then made of it. */
    private boolean mayFollow(FileProgress source) {
        if (unreadTimes.isEmpty() || source.times().isEmpty()) {
            return false;
        }
        TimeSpan now = unreadTimes.get();
        TimeSpan before = source.times().get();
        boolean isSuccessor = file.isLive()
                ? source.wasWrittenIn(file)
                : now.firstMillis() > before.firstMillis() + FLUSH_MILLIS && now.lastMillis() > before.lastMillis();
        return isSuccessor && now.firstMillis() >= before.lastMillis() - FLUSH_MILLIS;
    }

    private boolean isRepeatedRequest(byte[] line) {
        if (requestCounts.isEmpty()) {
            LineBoundaries.forwards(unread)
                    .forEach(each -> requestCounts.merge(format.withoutTime(each), 1, Integer::sum));
        }
        return requestCounts.getOrDefault(format.withoutTime(line), 0) > 1;
    }
}
