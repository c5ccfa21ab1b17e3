package skycube.shipper;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.accounting.BatchAssembler;
import skycube.shipper.accounting.RejectedLinePolicy;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.FileFingerprintClient;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.follow.BatchLines;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.state.PendingBatch;
import skycube.shipper.state.ReadAheadSpoolFile;
import skycube.shipper.state.RejectedLineStore;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * The shipper's main loop. It reads lines, stores them as the pending batch, sends that, and acts on the receipt. One
 * batch is under way at a time.
 */
public final class Shipper implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_MILLIS = 200;

    private final FollowOptions options;
    private final SendOptions sending;
    private final Limits limits;
    private final ShipperCheckpoint checkpoint;
    private final RejectedLineStore rejected;
    private final RejectedLinePolicy rejectedLines;
    private final BatchAssembler assembler;
    private final LogFollower logs;
    private final ReadAhead readAhead;
    private final LeaseKeeper lease;
    private final BatchDelivery delivery;
    private final LostStateCheck lostState;
    private final boolean wasHolding;

    private String lastObstacle = "";
    private volatile int failingLogs;
    private volatile boolean isStopping;

    public Shipper(FollowOptions options, SendOptions sending, Limits limits) throws IOException {
        this.options = options;
        this.sending = sending;
        this.limits = limits;
        RetryingSender sender = sending.connect().apply(sending.nodes());
        Optional<ShipperCheckpoint> stored = ShipperCheckpoint.load(options.state());
        checkpoint = stored.orElseGet(() -> new ShipperCheckpoint(options.state(), newProducerName()));
        rejected = new RejectedLineStore(options.state(), checkpoint);
        rejectedLines = new RejectedLinePolicy(options.format(), checkpoint, rejected);
        wasHolding = rejectedLines.holdsLease();
        logs = new LogFollower(options, checkpoint.progress(), checkpoint.locations(), checkpoint.storedHeaders());
        assembler = new BatchAssembler(options.format(), sending.oldLines(), checkpoint.acceptance());
        try {
            beginLogs(stored.isEmpty() || (options.fromEnd() && checkpoint.isUnused()));
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        readAhead = new ReadAhead(logs, checkpoint, limits);
        lease = new LeaseKeeper(sending, options.format().delay(), sender, checkpoint, readAhead);
        delivery = new BatchDelivery(
                checkpoint, sender, new FileFingerprintClient(sender), readAhead, options.whenUnsure());
        lostState = new LostStateCheck(options, checkpoint, logs, delivery.fingerprints(), readAhead);
    }

    /**
     * Says which lines the shipper is not done with, if it ran {@code once}.
     *
     * @param once whether to return as soon as nothing is left to read, and give the lease back
     */
    public List<String> run(boolean once) throws IOException, InterruptedException {
        try {
            if (once) {
                logs.stopWaitingForLineFeeds();
            }
            resume(once);
            boolean isDone = false;
            while (!isDone && !isStopping) {
                isDone = shipBatch(once);
            }
            checkpoint.save();
            if (isDone) {
                return finish();
            }
            return once ? List.of("the shipper was stopped before it had sent all lines") : List.of();
        } catch (ShipperStopException refusal) {
            ShipperCheckpoint stored = ShipperCheckpoint.load(options.state()).orElseThrow();
            if (once || !stored.hasMadeBatch()) {
                lease.leaveAsFound(stored);
            }
            throw refusal;
        }
    }

    /** Any thread may call it. */
    public ShipperStats stats() {
        ReadAheadSpoolFile.Range backlog = checkpoint.spoolFile().range();
        return new ShipperStats(
                checkpoint.producer(),
                rejectedLines.countedLines(),
                rejectedLines.keptLines(),
                failingLogs,
                backlog.end() - backlog.start(),
                lease.sentThroughMillis(),
                logs.missingLinesMillis());
    }

    /** Makes {@link #run} return once the batch under way is saved. Any thread may call it. */
    public void stop() {
        isStopping = true;
    }

    @Override
    public void close() throws IOException {
        logs.close();
    }

    private void beginLogs(boolean isFirstStart) throws IOException {
        boolean skipsPast = isFirstStart && options.fromEnd();
        long nowMillis = System.currentTimeMillis();
        checkpoint.acceptance().follow(logs.logs().stream().map(Path::toString).toList());
        logs.logs().stream()
                .filter(log -> isFirstStart || logs.isNew(log))
                .forEach(log -> checkpoint.acceptance().begin(log.toString(), nowMillis, !skipsPast));
        if (skipsPast) {
            checkpoint.marksToAsk().clear();
        }
        checkpoint.marksToAsk().addAll(logs.begin(isFirstStart));
        checkpoint.save();
    }

    /** Finishes what the last start left, and does all that must come before the first new line. */
    private void resume(boolean once) throws IOException, InterruptedException {
        if (checkpoint.hasBatch() && !deliver(false, once)) {
            return;
        }
        checkpoint.bindTo(Batch.NO_SITE); // The arguments may name another site now.
        lease.begin();
        lostState.run();
        String route = options.format().description() + " "
                + sending.nodes().stream().sorted().toList();
        if (checkpoint.changeRoute(route) || wasHolding || rejectedLines.holdsLease() || sending.resendsRejected()) {
            rejected.sendAgain(options.format());
            // The kept lines now come first, and those that still do not fit will be awaited anew.
            checkpoint.acceptance().stopAwaitingBefore(Long.MAX_VALUE);
        }
        if (checkpoint.spoolFile().isEmpty()) {
            // Nothing is left to send again, so an operator has taken away any lines that made a log fail.
            checkpoint.acceptance().forgetFailures();
        }
    }

    /** Returns whether the run is over. */
    private boolean shipBatch(boolean once) throws IOException, InterruptedException {
        failingLogs = checkpoint.acceptance().failing().size();
        if (failingLogs == 0) {
            rejected.deleteExpired(Instant.now());
        }
        if (rejected.isFull(limits.maxRejectedBytes())) {
            String why = "%s has no room for more lines that do not count.".formatted(rejected.folder());
            waitBecause(
                    new ShipperStopException(why + " Mend their cause and start again, or move its files away"), once);
            return false;
        }
        if (!checkpoint.spoolFile().isEmpty()) {
            ReadAheadSpoolFile.Range before = checkpoint.spoolFile().range();
            ship(logs.withHeaders(checkpoint.spoolFile().take()), before, once);
            return false;
        }
        LogFollower.Look look = logs.read(once ? LogFollower.Mode.ONCE : LogFollower.Mode.FOLLOW);
        readAhead.onLook();
        ship(look.batchLines(), ReadAheadSpoolFile.Range.EMPTY, once);
        if (!once && !look.isBehind()) {
            Thread.sleep(BATCH_MILLIS);
            checkpoint.progress().advance(BATCH_MILLIS);
        }
        return once && look.isDone() && checkpoint.spoolFile().isEmpty();
    }

    /** @param backlog what the backlog held before these lines were taken from it, if they were */
    private void ship(BatchLines batchLines, ReadAheadSpoolFile.Range backlog, boolean once)
            throws IOException, InterruptedException {
        boolean isIdle = batchLines.parts().isEmpty();
        long countedBefore = rejectedLines.countedLines();
        if (!isIdle) {
            PendingBatch batch = assembler.of(batchLines.parts());
            delivery.fingerprints().addUnclaimed(logs.takeMarksToClaim());
            if (delivery.fingerprints().needsClaim(batch.marksToSet())) {
                checkpoint.spoolFile().putBack(batchLines, backlog);
                checkpoint.save();
                lostState.claim(batch.marksToSet());
                return;
            }
            checkpoint.beginBatch(batch);
            checkpoint.save();
            if (!deliver(true, once)) {
                return;
            }
        }
        checkpoint.acceptance().onSentThrough(batchLines.throughMillis());
        if (!rejectedLines.holdsLease()) {
            lease.onSentThrough(batchLines.throughMillis());
        }
        if (isIdle) {
            checkpoint.saveIfChanged(); // The site forgets a producer that is idle for a week.
        }
        if (rejectedLines.countedLines() == countedBefore) {
            lease.renewIfDue();
        }
    }

    /** Returns whether the pending batch has ended, which it does unless the shipper is stopped first. */
    private boolean deliver(boolean isUnsent, boolean once) throws IOException, InterruptedException {
        do {
            // A lease that stands still is not renewed either, so that an operator can end it.
            OptionalLong claim = rejectedLines.holdsLease() ? OptionalLong.empty() : lease.timeForBatch();
            switch (delivery.deliver(isUnsent, claim)) {
                case BatchVerdict.Receipt receipt -> {
                    rejectedLines.settle(receipt);
                    if (receipt.hasSavedAny()) {
                        claim.ifPresent(lease::onRenewedByBatch);
                    }
                }
                case BatchVerdict.OtherSite _ -> checkpoint.endBatch();
                case BatchVerdict.OutOfService(String detail, boolean isForGood) -> {
                    if (isForGood) {
                        lease.giveBack();
                    }
                    String why = detail + ". The lines wait in --state and in their files, for this or another --to";
                    waitBecause(new ShipperStopException(ShipperStopException.By.SITE, why), once);
                }
            }
        } while (checkpoint.hasBatch() && !isStopping);
        lastObstacle = "";
        return !checkpoint.hasBatch();
    }

    /** No line can go on for now. A shipper that follows its logs says why, and spools for a while. */
    private void waitBecause(ShipperStopException obstacle, boolean once) throws IOException, InterruptedException {
        if (once) {
            throw obstacle;
        }
        String message = String.valueOf(obstacle.getMessage());
        if (!message.equals(lastObstacle)) {
            LOG.error("Waiting: {}", message);
        }
        lastObstacle = message;
        readAhead.pause();
    }

    private List<String> finish() throws IOException, InterruptedException {
        if (rejectedLines.holdsLease()) {
            lease.leaveAsFound(checkpoint);
        } else {
            lease.giveBack();
        }
        return Stream.concat(rejectedLines.problems().stream(), logs.unreadableEnds().stream())
                .toList();
    }

    /** The host's name lets an operator tell whose lease holds the finals. */
    private static String newProducerName() {
        String host;
        try {
            host = Files.readString(Path.of("/proc/sys/kernel/hostname"))
                            .strip()
                            .replaceAll("[^\\w.-]", "") + "-";
        } catch (IOException _) {
            host = "";
        }
        return "ship-" + host + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }
}
