package skycube.site.log;

import skycube.site.SiteLog.Role;
import skycube.site.log.raft.RunningRatisServer;

/** Tracks whether this node's disk is full, slow or hung, and so whether the node can take part. Any thread may ask. */
final class DiskHealthTracker {
    private final LogComponents parts;
    private final SlowDiskDetector diskWatch = new SlowDiskDetector();
    private volatile boolean isDiskFull;

    DiskHealthTracker(LogComponents parts) {
        this.parts = parts;
    }

    void checkRoom() {
        isDiskFull = parts.environment.isDiskFull().getAsBoolean();
    }

    boolean isDiskFull() {
        return isDiskFull;
    }

    boolean isDiskSlow() {
        return diskWatch.isSlow();
    }

    boolean refuses() {
        return parts.recovery.health().role() == Role.NOT_SERVING;
    }

    FullDiskPolicy fullDisks() {
        return FullDiskPolicy.of(parts.config.node(), isDiskFull, parts.peers.all());
    }

    void watchDisk() {
        boolean canHandOver = parts.supervisor
                        .raft()
                        .filter(raft -> raft.leadingTerm().isPresent())
                        .isPresent()
                && parts.peers.all().stream()
                        .allMatch(peer ->
                                peer.status().filter(NodeStatus::couldLead).isPresent());
        if (canHandOver) {
            parts.supervisor.raft().ifPresent(RunningRatisServer::onFollowersSound);
        }
        parts.rollbackGuard.setStalled(diskWatch.poll(parts.supervisor.progress(), canHandOver));
    }
}
