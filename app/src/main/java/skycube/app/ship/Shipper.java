package skycube.app.ship;

import com.github.luben.zstd.Zstd;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.Failure;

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
    private final LogReader reader;
    private final FormatCheck formatCheck;
    private ShipperCheckpoint checkpoint;
    private volatile boolean isStopping;

    Shipper(Options options, Courier courier) throws IOException {
        this.options = options;
        this.courier = courier;
        List<Path> logs =
                options.logs().stream().map(LogFinder::checked).distinct().toList();
        Optional<ShipperCheckpoint> stored = ShipperCheckpoint.load(options.state());
        boolean startsAnew = options.fromEnd() || options.whenUnsure() == WhenUnsure.SEND;
        checkpoint = stored.isPresent()
                ? stored.get()
                : ShipperCheckpoint.first(startsAnew ? ProducerNames.random() : ProducerNames.of(logs));
        Set<Path> newLogs = NewLogs.among(logs, checkpoint.logs().keySet(), checkpoint.progress());
        checkpoint.logs().keySet().retainAll(logs);
        locks = new LogLocks(options.cluster());
        files = new OpenFiles(new LogFinder(logs, checkpoint.logs(), locks));
        var unsent = new UnsentLines(checkpoint.progress(), options.format(), options.whenUnsure());
        reader = new LogReader(files, checkpoint.progress(), unsent);
        formatCheck = new FormatCheck(options.format(), options.whenUnsure());
        try {
            begin(stored.isEmpty(), newLogs, unsent);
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

    private void begin(boolean isFirstStart, Set<Path> newLogs, UnsentLines unsent) throws IOException {
        List<LogFile> found = files.look();
        if (isFirstStart && options.fromEnd()) {
            for (LogFile file : found) {
                unsent.skip(file);
            }
        } else {
            if (isFirstStart) {
                LOG.info("{} holds no state, so each log is sent from its start", options.state());
            }
            NewLogs.skipRotated(newLogs, found, checkpoint.progress(), unsent, options.format());
        }
        save(checkpoint);
    }

    /** Returns whether the run is over. */
    private boolean shipBatch(boolean once) throws IOException, InterruptedException {
        ProgressTable progress = checkpoint.progress();
        progress.advance(1);
        LogReader.Batch batch = reader.read();
        if (batch.isCaughtUp()) {
            progress.reportVanished(once ? 1 : VANISHED_MILLIS);
            progress.forgetUnseen();
        }
        if (batch.lines().length > 0) {
            formatCheck.check(batch.lines());
            save(checkpoint.withNextBatch(Zstd.compress(options.format().toJsonLines(batch.lines()), ZSTD_LEVEL)));
            deliver(true);
        } else if (checkpoint.hasBatch()) {
            save(checkpoint.withoutBatch()); // The site forgets a producer that is idle for a week.
        }
        if (!once && batch.lines().length < UnsentLines.BATCH_BYTES / 2) {
            Thread.sleep(BATCH_MILLIS);
            progress.advance(BATCH_MILLIS);
        }
        return once && batch.isCaughtUp() && batch.lines().length == 0;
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
        try {
            return courier.deliver(checkpoint);
        } catch (Courier.SequenceConflict conflict) {
            if (checkpoint.sequence() > 1) {
                throw conflict;
            }
            ShipperCheckpoint.delete(options.state()); // Nothing was saved under it, and --from-end needs it empty.
            throw new Failure(
                    ("the site has lines of this log already, but %s does not say which. Check --state, or put the"
                                    + " newest state back. If it is lost, start once with --from-end, which skips the lines that were not sent"
                                    + " yet, or with --when-unsure=send, which sends the log again from its start")
                            .formatted(options.state()));
        }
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
