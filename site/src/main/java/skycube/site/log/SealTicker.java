package skycube.site.log;

import java.time.Duration;
import java.util.OptionalLong;
import skycube.cube.Now;
import skycube.site.SiteTime;
import skycube.site.log.PeerNode.Attention;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.SealPolicy;

/** Polls the other nodes, and tells the {@link Sealer} all that may hold a seal back. One thread calls it, once a tick. */
final class SealTicker {
    private final LogComponents parts;
    private final DiskHealthTracker diskHealth;
    private final CommandRouter commands;
    private final StallDetector commits = new StallDetector(Duration.ofSeconds(2), LogComponents.TICK);

    SealTicker(LogComponents parts, DiskHealthTracker diskHealth, CommandRouter commands) {
        this.parts = parts;
        this.diskHealth = diskHealth;
        this.commands = commands;
    }

    void tick() {
        diskHealth.checkRoom();
        OptionalLong term = commands.beginEpochIfLeading();
        Now now = parts.siteNow();
        Replica.Summary own = parts.replica.summary();
        long unsettledMillis =
                Math.max(parts.arrivals.unsettledMillis(now), pollPeers(own, attention(term.isPresent(), now), now));
        RunningRatisServer.Progress progress = parts.supervisor.progress();
        boolean isStuck = commits.poll(progress.committed(), progress.appended());
        Sealer sealer = parts.sealer;
        if (diskHealth.refuses() || parts.peers.statuses().anyMatch(NodeStatus::refuses)) {
            sealer.onNodeRefusing(now);
        }
        // The doubt is read after the time, so a time that has just leapt never comes with the doubt from before.
        SiteTime time = parts.clock.time(parts.environment.now());
        sealer.onClock(time.mayBeFarBehind(), now);
        sealer.onApplied(own.applied().index(), progress.committed(), now);
        sealer.poll(
                term,
                parts.replica.summary(),
                parts.replica.leaseSummary(),
                holdings(),
                savingPeers(isStuck),
                unsettledMillis,
                time.earliestMillis(),
                now);
        if (term.isPresent()
                && diskHealth.fullDisks().refusal().isPresent()
                && !parts.peers.reachable().isEmpty()) {
            sealer.expire(holdings(), now);
        }
    }

    /** Returns the greatest age that a request at one of them may have. */
    private long pollPeers(Replica.Summary own, Attention attention, Now now) {
        StatusRequest request = parts.incarnationCheck.introduce(own);
        long unsettledMillis = 0;
        for (PeerNode peer : parts.peers.all()) {
            if (peer.poll(now, attention, request, own.history())) {
                parts.supervisor
                        .raft()
                        .ifPresent(running -> Thread.startVirtualThread(() -> running.reconnect(peer.name())));
            }
            unsettledMillis = Math.max(unsettledMillis, peer.unsettledMillis(now));
            if (peer.status().map(NodeStatus::refuses).orElse(true)) {
                parts.sealer.onFollowerAway(peer.name(), now);
            }
        }
        return unsettledMillis;
    }

    private Attention attention(boolean leads, Now now) {
        if (parts.recovery.caughtUp().isEmpty()
                || leads
                        && SealPolicy.isSliceFallingDue(
                                parts.replica.summary().settings().latenessMillis(), now)) {
            return Attention.URGENT;
        }
        return leads ? Attention.CLOSE : Attention.LOOSE;
    }

    private RollUpProgress holdings() {
        return new RollUpProgress(
                parts.peers.heldByQuorum(parts.config.rolledUpBefore().getAsLong(), NodeStatus::rolledUpBefore),
                parts.peers.heldByQuorum(parts.config.retainedBefore().getAsLong(), NodeStatus::retainedBefore));
    }

    /** To the seals, a full disk is a failed node, and a site that refuses records or commits them too slowly has no quorum. */
    private int savingPeers(boolean areCommitsStuck) {
        return areCommitsStuck
                        || parts.replica.isPuttingOffRecords()
                        || parts.replica.summary().drain().isPresent()
                        || parts.restoreGuard.isPuttingOffRecords()
                        || (parts.replica.summary().sealedBefore() > 0 && parts.isRefusingBatches.getAsBoolean())
                        || diskHealth.fullDisks().refusal().isPresent()
                ? 0
                : (int) parts.peers
                        .statuses()
                        .filter(status -> !status.isDiskFull())
                        .count();
    }
}
