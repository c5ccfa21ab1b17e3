package skycube.shipper;

import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.Courier;
import skycube.shipper.delivery.SiteMarks;
import skycube.shipper.files.LogFile;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.follow.Records;
import skycube.shipper.refusal.WhenUnsure;
import skycube.shipper.state.Backlog;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Reads, notes down, sends, and begins again. One batch is under way at a time. Logs are rotated and deleted also while
 * the site is away, so the shipper reads on whenever a reply keeps it waiting, and keeps those lines in its {@link Backlog}.
 */
public final class Shipper implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
    /** Well inside the 2 s after which a record is late. */
    private static final long BATCH_MILLIS = 200;

    /** How often to look at the logs while the site keeps the shipper waiting, and how large the backlog may grow. */
    public record ReadAhead(Duration interval, long maxBytes) {
        public static final ReadAhead USUAL = new ReadAhead(Duration.ofSeconds(1), 4L << 30);
    }

    private final FollowOptions options;
    private final Courier courier;
    private final Duration lookInterval;
    private final SiteMarks marks;
    private final Backlog backlog;
    private final LogFollower logs;
    private final boolean isFirstStart;
    private ShipperCheckpoint checkpoint;
    private byte[] savedWhereabouts = {};
    private long nextLookNanos;
    private boolean wasBacklogFull;
    private volatile boolean isStopping;

    public Shipper(FollowOptions options, Courier courier, ReadAhead readAhead) throws IOException {
        this.options = options;
        this.courier = courier;
        Optional<ShipperCheckpoint> stored = ShipperCheckpoint.load(options.state());
        isFirstStart = stored.isEmpty();
        checkpoint = stored.isPresent()
                ? stored.get()
                : ShipperCheckpoint.first("ship-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
        lookInterval = readAhead.interval();
        marks = new SiteMarks(courier);
        backlog = new Backlog(options.state(), checkpoint.backlog(), readAhead.maxBytes());
        logs = new LogFollower(options, checkpoint.progress(), checkpoint.whereabouts());
        try {
            checkpoint.marksToAsk().addAll(logs.begin(isFirstStart));
            save(checkpoint);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        nextLookNanos = System.nanoTime() + lookInterval.toNanos();
    }

    /** @param once whether to return as soon as nothing is left */
    public void run(boolean once) throws IOException, InterruptedException {
        if (checkpoint.hasBatch()) {
            deliver(false);
            save(checkpoint.withoutBatch());
        }
        checkpoint = checkpoint.boundTo(Batch.NO_SITE); // The arguments may name another site now.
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
    public void stop() {
        isStopping = true;
    }

    @Override
    public void close() throws IOException {
        logs.close();
    }

    /** Returns whether the run is over. */
    private boolean shipBatch(boolean once) throws IOException, InterruptedException {
        if (!backlog.isEmpty()) {
            ship(backlog.take());
            return false;
        }
        LogFollower.Look look = logs.read(once ? LogFollower.Mode.ONCE : LogFollower.Mode.FOLLOW);
        nextLookNanos = System.nanoTime() + lookInterval.toNanos();
        if (!look.records().isEmpty()) {
            ship(look.records());
        } else if (checkpoint.hasBatch() || hasNewWhereabouts()) {
            save(checkpoint.withoutBatch()); // The site forgets a producer that is idle for a week.
        }
        if (!once && !look.isBehind()) {
            Thread.sleep(BATCH_MILLIS);
            checkpoint.progress().advance(BATCH_MILLIS);
        }
        return once && look.isDone();
    }

    private void ship(List<Records> batch) throws IOException, InterruptedException {
        save(checkpoint.withNextBatch(Records.bodyOf(batch), Records.marksDue(batch)));
        deliver(true);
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
        boolean isFree = checkpoint.site().equals(Batch.NO_SITE)
                || (isUnsent && other.get().wasFirstAttempt());
        if (isFree || decideToMove(other.get().name())) {
            save(checkpoint.boundTo(other.get().name()));
            deliver(true);
        }
    }

    private Optional<Courier.OtherSite> send() throws IOException, InterruptedException {
        var batch = new Batch(checkpoint.producer(), checkpoint.sequence(), checkpoint.site(), checkpoint.body());
        List<Long> marksToSet = checkpoint.marksToSet();
        return readAheadDuring(() -> {
            Optional<Courier.OtherSite> other = marks.set(marksToSet, batch.site());
            return other.isPresent() ? other : courier.deliver(batch);
        });
    }

    /** The request runs on a thread of its own, and must touch nothing that reading changes. */
    private <T> T readAheadDuring(Callable<T> request) throws IOException, InterruptedException {
        var reply = new FutureTask<>(request);
        Thread.startVirtualThread(reply);
        try {
            while (true) {
                try {
                    return reply.get(nextLookNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    readAhead();
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } finally {
            reply.cancel(true);
        }
    }

    private void readAhead() throws IOException {
        boolean isFull = backlog.isFull();
        boolean isBehind = false;
        if (isFull) {
            if (!wasBacklogFull) {
                LOG.warn("{} has no room for more unsent lines. Later ones wait in their files", options.state());
            }
            logs.holdUnread();
        } else {
            LogFollower.Look look = logs.read(LogFollower.Mode.AHEAD);
            isBehind = look.isBehind();
            if (!look.records().isEmpty()) {
                backlog.append(look.records());
            }
        }
        wasBacklogFull = isFull;
        if (!backlog.range().equals(checkpoint.backlog()) || hasNewWhereabouts()) {
            save(checkpoint);
        }
        Duration pause = isBehind ? Duration.ZERO : lookInterval;
        checkpoint.progress().advance(pause.toMillis());
        nextLookNanos = System.nanoTime() + pause.toNanos();
    }

    /** Asks the site whether it has lines of the new logs already, as it has if a state was lost. */
    private void checkNewLogs() throws IOException, InterruptedException {
        List<Long> known = askForMarks();
        if (!known.isEmpty()) {
            List<LogFile> files = logs.filesWithAnyOf(known);
            Predicate<Records> isInDoubt = records -> !Collections.disjoint(known, records.marks());
            if ((!files.isEmpty() || backlog.holds(isInDoubt)) && !decideToResend(files)) {
                logs.skip(files);
                backlog.discard(isInDoubt);
            }
        }
        checkpoint.marksToAsk().clear();
        save(checkpoint);
    }

    /** Returns the marks that the site has. The others are struck off on the way, so a restart does not begin anew. */
    private List<Long> askForMarks() throws IOException, InterruptedException {
        var unasked = new LinkedHashSet<>(checkpoint.marksToAsk());
        while (!unasked.isEmpty()) {
            Map<Long, Boolean> isKnown = readAheadDuring(() -> marks.askForSome(unasked));
            unasked.removeAll(isKnown.keySet());
            checkpoint.marksToAsk().removeIf(mark -> !isKnown.getOrDefault(mark, true));
            save(checkpoint);
        }
        return List.copyOf(checkpoint.marksToAsk());
    }

    private boolean decideToResend(List<LogFile> files) throws IOException {
        if (options.fromEnd() && checkpoint.sequence() == 0 && options.whenUnsure() == WhenUnsure.REFUSE) {
            return false; // The state is empty but for lines that an earlier start read while it waited for this
            // answer.
        }
        if (options.whenUnsure() == WhenUnsure.REFUSE && isFirstStart && backlog.isEmpty()) {
            ShipperCheckpoint.delete(options.state()); // It holds no lines, and --from-end needs it empty.
        }
        String names =
                files.stream().map(file -> file.listed().path().toString()).collect(Collectors.joining(" or "));
        return options.whenUnsure()
                .decide(
                        ("the site has lines of this log already, from a file that begins like %s, but %s does not say"
                                        + " which")
                                .formatted(files.isEmpty() ? "one that is gone" : names, options.state()),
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

    private boolean hasNewWhereabouts() {
        return !Arrays.equals(savedWhereabouts, checkpoint.whereabouts().toBytes());
    }

    private void save(ShipperCheckpoint next) throws IOException {
        checkpoint = next.withBacklog(backlog.range());
        checkpoint.save(options.state());
        savedWhereabouts = checkpoint.whereabouts().toBytes();
        backlog.deleteIfEmpty();
    }
}
