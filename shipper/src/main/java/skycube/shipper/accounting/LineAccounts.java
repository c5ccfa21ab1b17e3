package skycube.shipper.accounting;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.delivery.Verdict;
import skycube.shipper.follow.LogLines;
import skycube.shipper.format.Lines;
import skycube.shipper.state.LogStandings;
import skycube.shipper.state.PendingBatch;
import skycube.shipper.state.RejectedLines;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * The one rule for lines. The shipper is done with a line when it is saved and counts, or when it is bad among good
 * ones and is kept in {@link RejectedLines}. A bad line is always kept. While a log's newest lines are bad, the log is
 * <em>failing</em>, and the shipper is not done with them: it says why, its lease stands still, {@code --once} fails,
 * and the next start sends them again.
 */
public final class LineAccounts {
    private static final Logger LOG = LoggerFactory.getLogger(LineAccounts.class);

    private final ShipperCheckpoint checkpoint;
    private final LogStandings standings;
    private final RejectedLines rejected;
    private final Map<String, String> lastReasons = new HashMap<>();

    // These count from the start of the process. Only the shipper's thread writes them.
    private volatile long countedLines;
    private volatile long keptLines;
    private volatile long keptAgainLines;

    public LineAccounts(ShipperCheckpoint checkpoint, RejectedLines rejected) {
        this.checkpoint = checkpoint;
        this.standings = checkpoint.standings();
        this.rejected = rejected;
    }

    /** Ends the pending batch. */
    public void settle(Verdict.Receipt receipt) throws IOException {
        List<String> failedBefore = standings.failing();
        long keptBefore = keptLines + keptAgainLines;
        List<RejectedLines.Entry> bad = judge(checkpoint.pending(), receipt);
        if (bad.isEmpty()) {
            checkpoint.endBatch();
            return;
        }
        rejected.add(bad, Instant.now());
        checkpoint.endBatch();
        checkpoint.save();
        boolean hasDoubled = Long.highestOneBit(keptLines + keptAgainLines) > keptBefore;
        if (hasDoubled) {
            LOG.warn("{}, lately for this: {}", keptSoFar(), bad.getLast().reason());
        }
        standings.failing().stream()
                .filter(log -> hasDoubled || !failedBefore.contains(log))
                .forEach(log -> LOG.error("{}", whyFailing(log)));
    }

    public boolean isAnyLogFailing() {
        return !standings.failing().isEmpty();
    }

    public long countedLines() {
        return countedLines;
    }

    public long keptLines() {
        return keptLines + keptAgainLines;
    }

    /** Says what the shipper is not done with, at the end of a run that has read all. */
    public List<String> problems() {
        if (keptLines() > 0) {
            LOG.warn("{}, and {} count", keptSoFar(), countedLines);
        }
        if (!isAnyLogFailing() && keptLines >= Math.max(countedLines, LogStandings.FAILING_LINES)) {
            return List.of("most lines do not count: "
                    + lastReasons.values().iterator().next() + ". " + remedy());
        }
        return standings.failing().stream().map(this::whyFailing).toList();
    }

    private List<RejectedLines.Entry> judge(PendingBatch batch, Verdict.Receipt receipt) {
        var fates = new LineFates(batch.body(), receipt);
        var bad = new ArrayList<RejectedLines.Entry>();
        int number = 0;
        for (LogLines part : batch.parts()) {
            byte[] lines = part.lines();
            for (int at = 0, end; at < lines.length; at = end) {
                end = Lines.end(lines, at);
                LineFates.Fate fate = fates.of(++number);
                if (fate.kind() == LineFates.Kind.COUNTS) {
                    countedLines++;
                    standings.onGoodLine(part.log());
                } else if (fate.kind() != LineFates.Kind.NO_REQUEST) {
                    noteBad(part, fate);
                    bad.add(new RejectedLines.Entry(
                            part.log(),
                            fate.reason(),
                            Arrays.copyOfRange(lines, at, end),
                            fate.kind() == LineFates.Kind.UNKNOWN));
                }
            }
        }
        return bad;
    }

    /** A line that fails a second time says nothing about how its log goes on. */
    private void noteBad(LogLines part, LineFates.Fate fate) {
        lastReasons.put(part.log(), fate.reason());
        if (part.origin() == LogLines.Origin.REJECTED) {
            keptAgainLines++;
            return;
        }
        keptLines++;
        if (fate.kind() == LineFates.Kind.DOES_NOT_COUNT) {
            standings.onBadLine(part.log());
        }
    }

    private String keptSoFar() {
        return "%d lines do not count and are kept in %s".formatted(keptLines(), rejected.folder());
    }

    private String whyFailing(String log) {
        return "the newest lines of %s do not count: %s. %s"
                .formatted(log, lastReasons.getOrDefault(log, "see an earlier start's messages"), remedy());
    }

    private String remedy() {
        return "They are kept in %s. Mend --format, --log-format or --field and start again, which sends them"
                .formatted(rejected.folder());
    }
}
