package skycube.site.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;

/** The recurring work on a node's folder: checkpoints, repairs, and the small files that note its state. Each has its own thread. */
final class FolderUpkeep {
    private static final long CHECKPOINT_POLL_MILLIS = 500;

    private final LogParts parts;
    private final NodeCondition condition;
    private final MemberNames names;
    private final SettingsRequest settingsRequest;

    FolderUpkeep(LogParts parts, NodeCondition condition, CommandRouter commands) {
        this.parts = parts;
        this.condition = condition;
        LogConfig config = parts.config;
        names = new MemberNames(config.folder(), config.members());
        settingsRequest =
                new SettingsRequest(config.folder().resolve("settings"), config.settings(), commands::configure);
    }

    void recover() throws IOException {
        parts.port.open(parts.config.self().host(), parts.config.self().port());
        parts.engine.tend();
        parts.recovery.poll(condition.fullDisks(), parts.surroundings.now());
        pollSettings();
        noteIfCurrent();
    }

    /** A node that has stepped aside writes nothing, and deletes the records that have expired without it. */
    void tendFiles() throws IOException, InterruptedException {
        var _ = parts.epochsBegun.tryAcquire(CHECKPOINT_POLL_MILLIS, MILLISECONDS);
        if (!parts.gate.isAside()) {
            parts.engine.checkpointIfDue();
            if (!condition.isDiskFull() && parts.membership.haveAllJoined()) {
                names.note();
            }
        } else if (condition.isDiskFull()) {
            parts.store.deleteExpired(parts.peers.keptFrom());
        }
    }

    void mend() throws IOException, InterruptedException {
        if (parts.gate.isAside()) {
            Thread.sleep(LogParts.TICK);
        } else {
            parts.segmentRepairer.turn();
        }
    }

    private void pollSettings() {
        if (parts.recovery.caughtUp().isPresent()) {
            Replica.Summary summary = parts.replica.summary();
            settingsRequest.poll(summary.settings(), summary.settingHistory(), parts.surroundings.now());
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
