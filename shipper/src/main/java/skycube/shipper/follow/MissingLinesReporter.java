package skycube.shipper.follow;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.TimeSpan;

/**
 * Reports the signs of lines that are in no file that the shipper can find. It cannot save those, so it says so and
 * ships on. Other classes that find such a sign tell it by {@link #noteSign}.
 */
final class MissingLinesReporter {
    private static final Logger LOG = LoggerFactory.getLogger(MissingLinesReporter.class);

    /** Times in whole seconds leave gaps of that size in any log. */
    private static final long MIN_GAP_MILLIS = 2_000;
    /** Requests that come at random leave a gap of this many usual intervals once in 22,000 times. */
    private static final int UNUSUAL_INTERVALS = 10;

    private final ProgressTable table;
    private final Set<FileProgress> known;
    private final Set<String> earlierLogs;
    /** The texts that were begun before the shipper first caught up, and so probably while it was stopped. */
    private final List<FileProgress> begunInStop = new ArrayList<>();

    private boolean hasCaughtUp;
    private volatile long lastSignMillis;

    MissingLinesReporter(ProgressTable table) {
        this.table = table;
        known = new HashSet<>(table.texts());
        earlierLogs = known.stream().map(FileProgress::log).collect(Collectors.toSet());
    }

    void noteSign() {
        lastSignMillis = System.currentTimeMillis();
    }

    /** It is 0 until this process has found one. Any thread may call it. */
    long lastSignMillis() {
        return lastSignMillis;
    }

    void afterLook(LogReader.Batch look) throws IOException {
        for (LinesRead.Part part : look.lines().parts()) {
            if (known.add(part.text())) {
                onNewText(part.text());
            }
        }
        if (!hasCaughtUp && look.isCaughtUp()) {
            hasCaughtUp = true;
            begunInStop.forEach(this::checkGapBefore);
            begunInStop.clear();
            for (LogFile file : look.files()) {
                if (file.isLive()
                        && file.size() == 0
                        && table.texts().stream().anyMatch(text -> text.wasWrittenIn(file))) {
                    reportTruncation(file.listed().log().toString());
                }
            }
        }
    }

    private void onNewText(FileProgress text) {
        known.retainAll(new HashSet<>(table.texts()));
        if (table.texts().stream().anyMatch(other -> other != text && other.sharesFileWith(text))) {
            reportTruncation(text.log());
        }
        if (!hasCaughtUp && earlierLogs.contains(text.log())) {
            begunInStop.add(text);
        }
    }

    private void reportTruncation(String log) {
        noteSign();
        LOG.warn(
                "{} was emptied in place, as by copytruncate. Any lines that were written between the copy and the"
                        + " truncation are in no file, and are not saved. Rotate by renaming instead",
                log);
    }

    private void checkGapBefore(FileProgress text) {
        text.times()
                .ifPresent(times -> table.texts().stream()
                        .filter(other -> other != text && other.log().equals(text.log()))
                        .filter(other -> other.times()
                                .filter(span -> span.firstMillis() <= times.firstMillis())
                                .isPresent())
                        .max(Comparator.comparing(other -> other.lastMillis().orElseThrow()))
                        .ifPresent(before -> checkGap(before, text)));
    }

    private void checkGap(FileProgress before, FileProgress after) {
        TimeSpan earlier = before.times().orElseThrow();
        TimeSpan later = after.times().orElseThrow();
        long busyMillis = earlier.lastMillis() - earlier.firstMillis() + later.lastMillis() - later.firstMillis();
        long usualMillis = busyMillis / Math.max(1, before.estimatedLines() + after.estimatedLines());
        if (later.firstMillis() - earlier.lastMillis() > Math.max(MIN_GAP_MILLIS, UNUSUAL_INTERVALS * usualMillis)) {
            noteSign();
            LOG.warn(
                    "The files of {} have a gap from {} to {}. Unless its server was idle then,"
                            + " a file came and went while the shipper was stopped,"
                            + " and its lines are not saved. If you have that file, add it to the arguments",
                    after.log(),
                    Instant.ofEpochMilli(earlier.lastMillis()),
                    Instant.ofEpochMilli(later.firstMillis()));
        }
    }
}
