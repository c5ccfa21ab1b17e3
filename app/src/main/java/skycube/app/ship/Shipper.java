package skycube.app.ship;

import com.github.luben.zstd.Zstd;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads, notes down, sends, and begins again. One batch is under way at a time, so the log files are the only queue.
 */
final class Shipper implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_MILLIS = 200;
    /** A listing can miss a file in the midst of a rotation, so its absence is reported only if it lasts. */
    private static final long VANISHED_MILLIS = 5_000;

    private static final int ZSTD_LEVEL = 1;

    /**
     * @param cluster any text that all shippers to one cluster share
     * @param fromEnd whether to skip what the logs hold if there is no state yet
     */
    record Options(
            List<Path> logs, Path state, String cluster, LineFormat format, boolean fromEnd, WhenUnsure whenUnsure) {}

    private final Options options;
    private final Courier courier;
    private final LogLocks locks;
    private final OpenFiles files;
    private final MovedFiles movedFiles;
    private final SiteMarks marks;
    private final UnsentLines unsent;
    private final LogReader reader;
    private final FormatCheck formatCheck;
    private final boolean isFirstStart;
    private ShipperCheckpoint checkpoint;
    private volatile boolean isStopping;

    Shipper(Options options, Courier courier) throws IOException {
        this.options = options;
        this.courier = courier;
        List<Path> logs =
                options.logs().stream().map(LogFinder::checked).distinct().toList();
        Optional<ShipperCheckpoint> stored = ShipperCheckpoint.load(options.state());
        isFirstStart = stored.isEmpty();
        checkpoint = stored.isPresent()
                ? stored.get()
                : ShipperCheckpoint.first("ship-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
        Set<Path> earlierLogs = Set.copyOf(checkpoint.logs().keySet());
        checkpoint.logs().keySet().retainAll(logs);
        locks = new LogLocks(options.cluster());
        var finder = new LogFinder(logs, checkpoint.logs(), checkpoint.places(), locks);
        files = new OpenFiles(finder);
        movedFiles = new MovedFiles(finder, checkpoint.places(), options.state());
        marks = new SiteMarks(courier);
        unsent = new UnsentLines(checkpoint.progress(), options.format(), options.whenUnsure());
        reader = new LogReader(files, checkpoint.progress(), unsent);
        formatCheck = new FormatCheck(options.format(), options.whenUnsure());
        try {
            begin(logs, earlierLogs);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** @param once whether to return as soon as nothing is left */
    void run(boolean once) throws IOException, InterruptedException {
        if (checkpoint.hasBatch()) {
            deliver(false);
            save(checkpoint.withoutBatch());
        }
        checkpoint = checkpoint.boundTo(ShipperCheckpoint.NO_SITE); // The arguments may name another site now.
        if (!checkpoint.marksToAsk().isEmpty()) {
            checkNewLogs();
        }
        boolean isDone = false;
        while (!isDone && !isStopping) {
            isDone = shipBatch(once);
        }
        save(checkpoint.withoutBatch());
    }

    /** Makes {@link #run} return once the batch under way is saved. Any thread may call it. */
    void stop() {
        isStopping = true;
    }

    @Override
    public void close() throws IOException {
        locks.close();
        files.close();
    }

    private void begin(List<Path> logs, Set<Path> earlierLogs) throws IOException {
        List<LogFile> found = files.look();
        if (isFirstStart && options.fromEnd()) {
            for (LogFile file : found) {
                unsent.skip(file);
            }
        } else {
            if (isFirstStart) {
                LOG.info("{} holds no state, so each log is sent from its start", options.state());
            }
            for (LogFile file : found) {
                if (!earlierLogs.contains(file.listed().log())
                        && !checkpoint.progress().knowsFirstRecordOf(file)) {
                    checkpoint.marksToAsk().addAll(SiteMarks.possibleFor(file, options.format()));
                }
            }
            Set<Path> newLogs = NewLogs.among(logs, earlierLogs, checkpoint.progress());
            NewLogs.skipRotated(newLogs, found, checkpoint.progress(), unsent, options.format());
        }
        save(checkpoint);
    }

    /** Returns whether the run is over. */
    private boolean shipBatch(boolean once) throws IOException, InterruptedException {
        ProgressTable progress = checkpoint.progress();
        progress.advance(1);
        LogReader.Batch batch = reader.read();
        boolean hasFoundFile = false;
        if (batch.isCaughtUp()) {
            for (FileProgress text : progress.vanished(once ? 1 : VANISHED_MILLIS)) {
                hasFoundFile |= movedFiles.locate(text);
            }
            progress.forgetUnseen();
        }
        if (batch.lines().length > 0) {
            formatCheck.check(batch.lines());
            byte[] body = Zstd.compress(options.format().toJsonLines(batch.lines()), ZSTD_LEVEL);
            save(checkpoint.withNextBatch(body, marks.dueFor(unsent.takeTextsRead(), System.nanoTime())));
            deliver(true);
        } else if (checkpoint.hasBatch()) {
            save(checkpoint.withoutBatch()); // The site forgets a producer that is idle for a week.
        }
        if (!once && batch.lines().length < UnsentLines.BATCH_BYTES / 2) {
            Thread.sleep(BATCH_MILLIS);
            progress.advance(BATCH_MILLIS);
        }
        return once && batch.isCaughtUp() && !hasFoundFile && batch.lines().length == 0;
    }

    /**
     * Only the site that may have saved a batch can recognise it, so a batch goes to another site only if it is unsent.
     *
     * @param isUnsent whether no site can have the batch yet
     */
    private void deliver(boolean isUnsent) throws IOException, InterruptedException {
        Optional<Courier.OtherSite> other = send();
        if (other.isEmpty()) {
            return;
        }
        boolean isFree = checkpoint.site().equals(ShipperCheckpoint.NO_SITE)
                || (isUnsent && other.get().wasFirstAttempt());
        if (isFree || decideToMove(other.get().name())) {
            save(checkpoint.boundTo(other.get().name()));
            deliver(true);
        }
    }

    private Optional<Courier.OtherSite> send() throws IOException, InterruptedException {
        Optional<Courier.OtherSite> other = marks.set(checkpoint);
        return other.isPresent() ? other : courier.deliver(checkpoint);
    }

    /** Asks the site whether it has lines of the new logs already, as it has if a state was lost. */
    private void checkNewLogs() throws IOException, InterruptedException {
        List<Long> known = marks.known(checkpoint.marksToAsk());
        for (LogFile file : known.isEmpty() ? List.<LogFile>of() : files.look()) {
            if (!Collections.disjoint(known, SiteMarks.possibleFor(file, options.format())) && !decideToResend(file)) {
                unsent.skip(file);
            }
        }
        checkpoint.marksToAsk().clear();
        save(checkpoint);
    }

    private boolean decideToResend(LogFile file) throws IOException {
        if (options.whenUnsure() == WhenUnsure.REFUSE && isFirstStart) {
            ShipperCheckpoint.delete(options.state()); // Nothing was saved under it, and --from-end needs it empty.
        }
        return options.whenUnsure()
                .decide(
                        ("the site has lines of this log already, from a file that begins like %s, but %s does not say"
                                        + " which")
                                .formatted(file.listed().path(), options.state()),
                        "Check --state, or put the newest state back. If it is lost, start once with"
                                + " --when-unsure=skip, which skips what such files hold now, or with"
                                + " --when-unsure=send, which sends the log from its start. Use send too if another"
                                + " machine's log merely begins with the same lines");
    }

    private boolean decideToMove(String otherSite) {
        return options.whenUnsure()
                .decide(
                        "--to names a node of the site %s, but the last batch went to %s, which may have saved it"
                                .formatted(otherSite, checkpoint.site()),
                        ("Run once more with --once and only the nodes of %s. If that site is gone, start once with"
                                        + " --when-unsure=send, which may save the batch twice, or --when-unsure=skip,"
                                        + " which may lose it")
                                .formatted(checkpoint.site()));
    }

    private void save(ShipperCheckpoint next) throws IOException {
        checkpoint = next;
        checkpoint.save(options.state());
    }
}
