package skycube.shipper.accounting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.LogTimeParser;
import skycube.formats.ParsedLine;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.state.LogAcceptanceStates;
import skycube.shipper.state.PendingBatch;
import skycube.shipper.state.RejectedLineStore;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Decides what becomes of rejected lines. Each is always kept, and the lease waits for it if a corrected format might
 * still put it into its window:
 *
 * <ul>
 *   <li>A line without a time counts under no format, so nothing waits for it.
 *   <li>Any other makes its log <em>failing</em> until good lines follow. The shipper says why, the lease stands still,
 *       {@code --once} fails, and the next start sends the kept lines again.
 *   <li>If it is in another layout, good lines prove nothing about it. The lease then also waits until it counts or is
 *       given up, or the site has sealed its window.
 * </ul>
 *
 * <p>Until a format has let one line count, the lines that the user's own {@code only_if} or {@code skip} passes over are rejected too.
 */
public final class RejectedLinePolicy {
    private static final Logger LOG = LoggerFactory.getLogger(RejectedLinePolicy.class);

    /** A site takes no record whose time is further ahead. */
    private static final Duration MAX_AHEAD = Duration.ofMinutes(10);

    /** A short run may meet nothing but a little junk, and does not fail for fewer lines than this. */
    private static final int FEW_LINES = 4;

    private static final ReceiptLineOutcomes.Fate PASSED_OVER = new ReceiptLineOutcomes.Fate(
            ReceiptLineOutcomes.Kind.DOES_NOT_COUNT, "the format's only_if or skip has passed over every line so far");

    private final LineFormat format;
    private final ShipperCheckpoint checkpoint;
    private final LogAcceptanceStates acceptance;
    private final RejectedLineStore rejected;
    private final Map<String, String> lastReasons = new HashMap<>();

    // These count from the start of the process. Only the shipper's thread writes them.
    private volatile long countedLines;
    private volatile long keptLines;
    private volatile long keptAgainLines;

    public RejectedLinePolicy(LineFormat format, ShipperCheckpoint checkpoint, RejectedLineStore rejected) {
        this.format = format;
        this.checkpoint = checkpoint;
        this.acceptance = checkpoint.acceptance();
        this.rejected = rejected;
    }

    /** Ends the pending batch. */
    public void settle(BatchVerdict.Receipt receipt) throws IOException {
        List<String> failedBefore = acceptance.failing();
        long keptBefore = keptLines + keptAgainLines;
        boolean awaitedBefore = acceptance.awaitsLines();
        List<RejectedLineStore.Entry> bad = judge(checkpoint.pending(), receipt);
        acceptance.stopAwaitingBefore(receipt.sealedBeforeMillis());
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
        if (acceptance.awaitsLines() && !awaitedBefore) {
            LOG.error(
                    "The site's finals wait for lines in another layout. {}, or give them up with `skycube lease end`",
                    remedy());
        }
        acceptance.failing().stream()
                .filter(log -> hasDoubled || !failedBefore.contains(log))
                .forEach(log -> LOG.error("{}", whyFailing(log)));
    }

    /** Whether the site's finals must wait for kept lines. */
    public boolean holdsLease() {
        return acceptance.awaitsLines() || !acceptance.failing().isEmpty();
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
        if (acceptance.failing().isEmpty() && keptLines >= Math.max(countedLines, FEW_LINES)) {
            return List.of("most lines do not count: "
                    + lastReasons.values().iterator().next() + ". " + remedy());
        }
        return acceptance.failing().stream().map(this::whyFailing).toList();
    }

    private List<RejectedLineStore.Entry> judge(PendingBatch batch, BatchVerdict.Receipt receipt) {
        var fates = new ReceiptLineOutcomes(batch.body(), receipt);
        var bad = new ArrayList<RejectedLineStore.Entry>();
        if (receipt.hasSavedAny()) {
            checkpoint.onLineCounted();
        }
        int number = 0;
        for (RawLineChunk part : batch.parts()) {
            byte[] lines = part.lines();
            LineFormat reader = part.formatOr(format).fresh();
            List<String> headers = List.of();
            List<String> keptHeaders = List.of();
            for (int at = 0, end; at < lines.length; at = end) {
                end = LineBoundaries.end(lines, at);
                ReceiptLineOutcomes.Fate fate = fates.of(++number);
                if (fate.kind() == ReceiptLineOutcomes.Kind.NO_REQUEST
                        && !checkpoint.hasRouteCounted()
                        && reader.parse(Arrays.copyOfRange(lines, at, end)) instanceof ParsedLine.NoRequest passed
                        && passed.isByUsersRule()) {
                    fate = PASSED_OVER;
                }
                if (fate.kind() == ReceiptLineOutcomes.Kind.COUNTS) {
                    countedLines++;
                    acceptance.onGoodLine(part.log());
                } else if (fate.kind() == ReceiptLineOutcomes.Kind.NO_REQUEST) {
                    byte[] line = Arrays.copyOfRange(lines, at, end);
                    reader.noteIfHeader(line);
                    headers = LineFormat.mayBeHeader(line) ? reader.headers() : headers;
                } else {
                    if (!headers.equals(keptHeaders)) {
                        keptHeaders = headers;
                        keptHeaders.forEach(header -> bad.add(RejectedLineStore.Entry.ofHeader(part.log(), header)));
                    }
                    byte[] line = Arrays.copyOfRange(lines, at, end);
                    noteBad(part, reader, line, fate);
                    bad.add(new RejectedLineStore.Entry(
                            part.log(), fate.reason(), line, fate.kind() == ReceiptLineOutcomes.Kind.UNKNOWN));
                }
            }
        }
        return bad;
    }

    private void noteBad(RawLineChunk part, LineFormat reader, byte[] line, ReceiptLineOutcomes.Fate fate) {
        lastReasons.put(part.log(), fate.reason());
        boolean mayCount = fate.kind() == ReceiptLineOutcomes.Kind.DOES_NOT_COUNT;
        ParsedLine parsed = reader.parse(line);
        if (parsed instanceof ParsedLine.NoRequest(byte[] record, boolean isByUsersRule) && isByUsersRule) {
            mayCount = record.length > 0; // An idle server writes messages too, and must not hold the finals.
        } else if (parsed instanceof ParsedLine.Misfit misfit) {
            OptionalLong time = newestTimeIn(line);
            mayCount = time.isPresent() || !misfit.isOtherLayout();
            if (misfit.isOtherLayout()) {
                time.ifPresent(acceptance::await);
            }
        }
        if (part.origin() == RawLineChunk.Origin.REJECTED) {
            keptAgainLines++; // A line that fails a second time says nothing about how its log goes on.
            return;
        }
        keptLines++;
        if (mayCount) {
            acceptance.onBadLine(part.log());
        }
    }

    private static OptionalLong newestTimeIn(byte[] line) {
        long latestMillis = System.currentTimeMillis() + MAX_AHEAD.toMillis();
        return LogTimeParser.within(new String(line, ISO_8859_1))
                .filter(millis -> millis <= latestMillis)
                .max();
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
