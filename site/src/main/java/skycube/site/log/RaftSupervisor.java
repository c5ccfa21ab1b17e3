package skycube.site.log;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.store.CheckpointFile;

/**
 * Runs Ratis over the replica. It restarts Ratis to install a peer's checkpoint, to obey the operator's override, after
 * the disk was full, and when an election is stuck. Any other failure to write or apply stops the node, since a failed
 * fsync cannot be retried.
 */
final class RaftSupervisor implements RunningRatisServer.User {
    /** Checkpoints also come by time: many small entries are slow to replay, and expired records go only at one. */
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(RaftSupervisor.class);

    private final Replica replica;
    private final CheckpointFile checkpoints;
    private final LogEnvironment environment;
    private final Function<RunningRatisServer.User, RunningRatisServer.Parts> parts;

    private final ReservedDiskSpace spareRoom;
    private final Consumer<Throwable> onFatal;
    private final AtomicBoolean isDead = new AtomicBoolean();
    private volatile @Nullable RunningRatisServer raft;
    private volatile boolean ranOutOfRoom;
    private Replica.Summary checkpointed;
    private long checkpointedAt;

    RaftSupervisor(
            Replica replica,
            CheckpointFile checkpoints,
            LogEnvironment environment,
            Function<RunningRatisServer.User, RunningRatisServer.Parts> parts,
            ReservedDiskSpace spareRoom,
            Consumer<Throwable> onFatal) {
        this.spareRoom = spareRoom;

        this.replica = replica;
        this.checkpoints = checkpoints;
        this.environment = environment;
        this.parts = parts;
        this.onFatal = onFatal;
        this.checkpointed = replica.summary();
    }

    /** Empty between two runs. */
    Optional<RunningRatisServer> raft() {
        return isDead.get() ? Optional.empty() : Optional.ofNullable(raft);
    }

    RunningRatisServer.Progress progress() {
        return raft().map(RunningRatisServer::progress).orElse(RunningRatisServer.Progress.NONE);
    }

    /** Starts or stops Ratis as needed. One thread calls this, {@link #stop} and {@link #install}. */
    void tend() throws IOException {
        RunningRatisServer running = raft;
        if (running != null && !ranOutOfRoom && !running.isAlive()) {
            onFailure(new IOException("the Raft server has closed itself; its reason is in the log above"));
        }
        if (running != null && (ranOutOfRoom || isDead.get() || running.isStuckInElection())) {
            stop();
        }
        if (raft != null || isDead.get()) {
            return;
        }
        if (!ranOutOfRoom || !environment.isDiskFull().getAsBoolean() || spareRoom.release()) {
            start();
        }
    }

    synchronized void stop() throws IOException {
        RunningRatisServer running = raft;
        raft = null;
        if (running != null) {
            running.close();
        }
    }

    /** Ends this run. The next begins from the peer's checkpoint. */
    synchronized void install(byte[] checkpoint) throws IOException {
        stop();
        checkpoints.install(checkpoint);
    }

    /** Holds this engine's lock, so that an old run's checkpoint cannot overwrite one that is being installed. */
    synchronized void checkpointIfDue() throws IOException {
        RunningRatisServer running = raft().orElse(null);
        if (running == null || ranOutOfRoom || !isCheckpointDue()) {
            return;
        }
        Optional<Replica.Capture> capture = replica.capture(checkpoints);
        if (capture.isPresent()) {
            markCheckpointed();
            checkpoints.save(capture.get().draft());
            running.onCheckpoint(capture.get().entry());
            if (!environment.isDiskFull().getAsBoolean()) {
                spareRoom.hold();
            }
        }
    }

    @Override
    public byte[] apply(EntryId id, byte[] entry) {
        return replica.apply(id, entry);
    }

    @Override
    public void skip(EntryId id) {
        replica.skip(id);
    }

    @Override
    public void onFailure(Throwable cause) {
        if (isAboutFiles(cause) && (ranOutOfRoom || environment.isDiskFull().getAsBoolean())) {
            LOG.warn("The disk is full, so this node leaves the log until there is room: {}", cause.toString());
            ranOutOfRoom = true;
        } else if (!isDead.getAndSet(true)) {
            onFatal.accept(cause);
        }
    }

    /** No failure is reported after this. */
    void close() throws IOException {
        isDead.set(true);
        stop();
    }

    private synchronized void start() throws IOException {
        ranOutOfRoom = false;
        replica.reset(checkpoints.load());
        markCheckpointed();
        var next = new RunningRatisServer(parts.apply(this), replica.summary().applied());
        try {
            next.start();
        } catch (IOException | RuntimeException e) {
            next.close();
            throw e;
        }
        raft = next;
    }

    private boolean isCheckpointDue() {
        Replica.Summary now = replica.summaryAfterEntry();
        // A node that starts is judged by the epochs in its checkpoint, so a new one is saved at once.
        return now.history() != checkpointed.history()
                || now.appliedBytes() - checkpointed.appliedBytes() >= environment.checkpointBytes()
                || !now.applied().equals(checkpointed.applied())
                        && environment.now().since(checkpointedAt) >= CHECKPOINT_INTERVAL.toMillis();
    }

    private void markCheckpointed() {
        checkpointed = replica.summary();
        checkpointedAt = environment.now().elapsed();
    }

    private static boolean isAboutFiles(@Nullable Throwable failure) {
        return failure != null && (failure instanceof IOException || isAboutFiles(failure.getCause()));
    }
}
