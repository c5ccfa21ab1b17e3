package skycube.site.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.store.SegmentSorter;
import skycube.site.log.store.SegmentSorter.Step;

/** The recurring work on a node's folder: checkpoints, repairs, sorting, and the small files that note its state. Each has its own thread. */
final class FolderUpkeep {
    private static final long CHECKPOINT_POLL_MILLIS = 500;
    /** A node that serves waits for nothing, so it looks for trouble less often. Safety rests on the gates, and not on this. */
    private static final long SERVING_PAUSE_MILLIS = 200;

    private static final long SORT_PAUSE_MILLIS = 1_500;
    private static final Logger LOG = LoggerFactory.getLogger(FolderUpkeep.class);

    private final LogComponents parts;
    private final DiskHealthTracker diskHealth;
    private final MemberNamesFile names;
    private final SettingsChangeRequester settingsRequest;
    private final SegmentSorter sorter;
    private final SegmentSortPolicy sortSchedule = new SegmentSortPolicy();

    FolderUpkeep(LogComponents parts, DiskHealthTracker diskHealth, CommandRouter commands) {
        this.parts = parts;
        this.diskHealth = diskHealth;
        LogConfig config = parts.config;
        names = new MemberNamesFile(config.folder(), config.members());
        settingsRequest = new SettingsChangeRequester(
                config.folder().resolve("settings"), config.settings(), commands::configure);
        sorter = new SegmentSorter(
                parts.store,
                parts.segments,
                () -> List.copyOf(parts.peers.reachable()),
                config.schema(),
                Runtime.getRuntime().maxMemory() / 12);
    }

    void recover() throws IOException, InterruptedException {
        parts.port.open(parts.config.self().host(), parts.config.self().port());
        parts.supervisor.tend();
        parts.recovery.poll(diskHealth.fullDisks(), parts.environment.now());
        pollSettings();
        noteIfCurrent();
        if (!diskHealth.refuses() && !diskHealth.isDiskFull()) {
            Thread.sleep(SERVING_PAUSE_MILLIS);
        }
    }

    /** A node that has stepped aside writes nothing, and deletes the records that have expired without it. */
    void tendFiles() throws IOException, InterruptedException {
        var _ = parts.epochsBegun.tryAcquire(CHECKPOINT_POLL_MILLIS, MILLISECONDS);
        if (!parts.rollbackGuard.isAside()) {
            parts.supervisor.checkpointIfDue();
            if (!diskHealth.isDiskFull() && parts.incarnationCheck.haveAllJoined()) {
                names.note();
            }
        } else if (diskHealth.isDiskFull()) {
            parts.store.deleteExpired(parts.peers.keptFrom());
        }
    }

    void mend() throws IOException, InterruptedException {
        if (parts.rollbackGuard.isAside()) {
            Thread.sleep(LogComponents.TICK);
        } else {
            parts.segmentRepairer.turn();
        }
    }

    /** A failure here harms nothing, so it only puts the work off. */
    void sortSegments() throws InterruptedException {
        try {
            if (diskHealth.refuses() || diskHealth.isDiskFull() || !sortNext(parts.environment.now())) {
                Thread.sleep(SORT_PAUSE_MILLIS);
            }
        } catch (IOException e) {
            LOG.warn("Sorting a record file failed, and will be tried again: {}", e.toString());
            Thread.sleep(SegmentSortPolicy.PATIENCE_MILLIS);
        }
    }

    /** Returns whether it got anywhere. */
    private boolean sortNext(Now now) throws IOException {
        Replica.Summary summary = parts.replica.summary();
        Step step = sorter.step(
                sortSchedule.dueIfEndedBy(summary.sealedBefore(), summary.appliedBytes(), now),
                isFirstFollower() || sortSchedule.hasWaitedTooLong(now));
        sortSchedule.onStep(step, now);
        return step == Step.COPIED || step == Step.DONE;
    }

    /** A follower has cores to spare, since it totals nothing. */
    private boolean isFirstFollower() {
        Optional<String> leader = parts.supervisor.raft().flatMap(RunningRatisServer::leader);
        return parts.config.members().stream()
                .map(LogConfig.Member::name)
                .filter(name -> !leader.equals(Optional.of(name)))
                .min(Comparator.naturalOrder())
                .equals(Optional.of(parts.config.node()));
    }

    private void pollSettings() {
        if (parts.recovery.caughtUp().isPresent()) {
            Replica.Summary summary = parts.replica.summary();
            settingsRequest.poll(summary.settings(), summary.settingHistory(), parts.environment.now());
        }
    }

    /** A folder counts as a copy until the log has an epoch that can say so. */
    private void noteIfCurrent() {
        if (parts.recovery
                .caughtUp()
                .filter(raft -> raft.term() == parts.replica.summary().epochTerm())
                .isPresent()) {
            parts.copies.onCaughtUp();
        }
    }
}
