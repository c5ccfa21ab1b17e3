package skycube.site.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Now;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Role;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.ProgressMark;
import skycube.site.log.raft.RollbackGuard;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.RaftTermEncoding;
import skycube.site.log.store.Checkpoint;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentRepairer;

/**
 * Takes a node from whatever its disk holds to serving, and says at each step what it waits for: room on its disk, its {@link
 * IncarnationCheck}, a leader, the leader's entries or checkpoint, and the records that it lacks. One thread polls it.
 */
final class Recovery {
    /** A follower may hear its leader and still be unable to call it, and then it saves nothing. This is three calls in a row. */
    private static final long LEADER_SILENCE_MILLIS = 6_000;

    /** The operator makes a file of this name to let a node go on without what it waits for. */
    static final String OVERRIDE = "accept-data-loss";

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** A node in a fork fetches a peer's checkpoint this often, to see whether the loss has been accepted. */
    private static final long COMPARE_MILLIS = 2_000;

    /** A node that does not serve repeats why this often, so that the reason is near the end of its log. */
    private static final long REMIND_MILLIS = 30_000;

    /** A node that has just started hears from each running peer well within this time. */
    private static final long HEARING_MILLIS = 10_000;

    private final LogConfig config;
    private final RaftSupervisor supervisor;
    private final Replica replica;
    private final RollbackGuard rollbackGuard;
    private final IncarnationCheck incarnationCheck;
    private final LogConflictResolver conflicts;
    private final UnappliedEntriesCheck unapplied;
    private final SegmentFolder segments;
    private final SegmentRepairer segmentRepairer;
    private final List<PeerNode> peers;
    private final RecoveryMessages messages;
    private @Nullable EntryId target;
    private @Nullable RunningRatisServer lastRun;
    private long runningSince = Long.MAX_VALUE;
    private long comparedAt = Now.LONG_AGO;
    private long remindedAt = Now.LONG_AGO;
    private volatile @Nullable RunningRatisServer caughtUpRun;
    private volatile String wait = "starting";

    Recovery(
            LogConfig config,
            RaftSupervisor supervisor,
            Replica replica,
            RollbackGuard rollbackGuard,
            IncarnationCheck incarnationCheck,
            SegmentFolder segments,
            SegmentRepairer segmentRepairer,
            List<PeerNode> peers) {
        this.config = config;
        this.supervisor = supervisor;
        this.replica = replica;
        this.rollbackGuard = rollbackGuard;
        this.incarnationCheck = incarnationCheck;
        this.conflicts = new LogConflictResolver(peers, config.folder());
        this.unapplied = new UnappliedEntriesCheck(config.schema(), peers);
        this.segments = segments;
        this.segmentRepairer = segmentRepairer;
        this.peers = peers;
        this.messages = new RecoveryMessages(peers, overrideFile());
    }

    /** The running Raft server, once the node has caught up and its listener has been reset. */
    Optional<RunningRatisServer> caughtUp() {
        return supervisor.raft().filter(raft -> raft == caughtUpRun);
    }

    Optional<PeerNode> leader(RunningRatisServer raft) {
        return raft.leader()
                .flatMap(name ->
                        peers.stream().filter(peer -> peer.name().equals(name)).findFirst());
    }

    Health health() {
        RunningRatisServer raft = caughtUp().orElse(null);
        if (rollbackGuard.isStalled()) {
            return new Health(
                    Role.NOT_SERVING, RecoveryMessages.STALLED); // The thread that polls may hang on that disk too.
        } else if (raft == null) {
            return new Health(Role.NOT_SERVING, wait);
        } else if (segments.suspectCount() > 0) {
            return new Health(Role.NOT_SERVING, messages.waitForRecords(segments.suspectCount()));
        } else if (RaftTermEncoding.isLossAcceptedBetween(replica.summary().epochTerm(), raft.term())) {
            return new Health(Role.NOT_SERVING, "catching up with the log that goes on after an accepted loss");
        } else if (raft.leadingTerm().isPresent()) {
            return new Health(Role.LEADER, "");
        }
        boolean canElect = peers.stream().anyMatch(PeerNode::isReachable);
        if (!(leader(raft).orElse(null) instanceof PeerNode leader)) {
            return new Health(Role.NOT_SERVING, messages.waitForLeader(), canElect);
        }
        boolean isElecting = canElect && raft.hasLeaderHungUp();
        return leader.unansweredMillis() < LEADER_SILENCE_MILLIS
                ? new Health(Role.FOLLOWER, "", isElecting)
                : new Health(Role.NOT_SERVING, messages.waitForLeader(), isElecting);
    }

    void poll(FullDiskPolicy disks, Now now) throws IOException {
        remindWhileWaiting(now);
        rollbackGuard.setAside(disks.mustStepAside());
        if (incarnationCheck.resignIfReplaced() || rollbackGuard.isAside()) {
            caughtUpRun = null;
            target = null;
        }
        RunningRatisServer raft = supervisor.raft().orElse(null);
        if (raft == null) {
            say("the log is not running on this node: it is starting, or its disk is full");
            return;
        }
        runningSince = Math.min(runningSince, now.elapsed());
        AppliedLogEnd logEnd = replica.summary().logEnd();
        if (!incarnationCheck.hasJoined()) {
            SchemaFieldsCheck.refuseIfSiteHasOthers(peers, config.schema());
            conflicts.refuseIfForeign(logEnd);
        }
        takeNextStep(raft, conflicts.winningFork(logEnd, raft.leadingTerm().isPresent()), now);
    }

    /** @param fork a peer whose fork of the log wins over this node's */
    private void takeNextStep(RunningRatisServer raft, Optional<PeerNode> fork, Now now) throws IOException {
        if (rollbackGuard.isStalled()) {
            say(RecoveryMessages.STALLED);
        } else if (rollbackGuard.isAside() && raft.leadingTerm().isPresent()) {
            // Until it has lost the lead, it still commits and applies what it had sent before.
            say("this node is giving up the lead because its disk is full");
        } else if (rollbackGuard.isAside()) {
            say("this node has stepped aside because its disk is full; it catches up by itself once there is room");
        } else if (fork.isPresent()) {
            adoptFork(fork.get(), now);
        } else if (!incarnationCheck.hasJoined() && unapplied.mayBeOfAnotherHistory(raft, replica.summary())) {
            LOG.warn(
                    "The entries after this folder's checkpoint may be of another history, so they will come from the peers");
            supervisor.stop();
            RunningRatisServer.dropEntries(config.raftFolder());
        } else if (Files.exists(overrideFile()) && hasHadTimeToHearPeers(now)) {
            override(raft);
        } else if (incarnationCheck.hasJoined() && mustTakeUpPeersTerm(raft)) {
            supervisor.stop();
            rollbackGuard.raiseFloor(new ProgressMark(peersTerm(), EntryId.NONE));
        } else if (raft.wantsCheckpoint()) {
            pullCheckpoint(raft);
        } else if (raft != caughtUpRun) {
            Optional<String> obstacle = obstacle(raft);
            if (obstacle.isPresent()) {
                say(obstacle.get());
            } else {
                replica.announceTo(config.listener());
                caughtUpRun = raft;
                say("caught up at position " + replica.summary().position());
            }
        }
    }

    private Optional<String> obstacle(RunningRatisServer raft) throws IOException {
        if (raft != lastRun) {
            lastRun = raft;
            target = null;
        }
        Optional<String> notJoined =
                incarnationCheck.hasJoined() ? Optional.empty() : incarnationCheck.tryToJoin(raft.mark());
        if (notJoined.isPresent()) {
            return Optional.of(notJoined.get() + messages.adviceOnUnheardPeers());
        }
        Replica.Summary summary = replica.summary();
        if (target == null) {
            target = raft.leadingTerm().isPresent()
                    ? summary.applied()
                    : leader(raft)
                            .flatMap(PeerNode::status)
                            .filter(NodeStatus::leads)
                            .map(NodeStatus::applied)
                            .orElse(null);
        }
        if (segments.suspectCount() > 0) {
            return Optional.of(messages.waitForRecords(segments.suspectCount()));
        } else if (target == null && raft.leader().isEmpty()) {
            return Optional.of(
                    raft.mark()
                                    .last()
                                    .reaches(rollbackGuard.floor().orElseThrow().last())
                            ? messages.waitForLeader()
                            : messages.waitForEntries(
                                    rollbackGuard.floor().orElseThrow().last()));
        }
        return target != null && summary.applied().reaches(target) && summary.position() > 0
                ? Optional.empty()
                : Optional.of("catching up with the leader");
    }

    /**
     * A peer refuses all terms before its own, and Raft alone would not tell a leader that has a quorum without it. Its
     * term is later after an accepted loss, or if its folder was of another history.
     */
    private boolean mustTakeUpPeersTerm(RunningRatisServer raft) {
        long term = raft.term();
        boolean leadsQuorum = raft.leadingTerm().isPresent()
                && peers.stream()
                        .flatMap(peer -> peer.status().stream())
                        .anyMatch(status -> status.mark().term() == term);
        return leadsQuorum ? peersTerm() > term : RaftTermEncoding.isLossAcceptedBetween(term, peersTerm());
    }

    private long peersTerm() {
        return peers.stream()
                .flatMap(peer -> peer.status().stream())
                .mapToLong(status -> status.mark().term())
                .max()
                .orElse(0);
    }

    /** If the node is killed half way, it still has its own checkpoint, and so comes here again. */
    private void adoptFork(PeerNode winner, Now now) throws IOException {
        caughtUpRun = null;
        say(messages.waitForAcceptedLoss(winner));
        if (now.since(comparedAt) < COMPARE_MILLIS) {
            return;
        }
        comparedAt = now.elapsed();
        byte[] bytes;
        Checkpoint checkpoint;
        try {
            bytes = winner.checkpoint();
            checkpoint = Checkpoint.decode(bytes, new MemoryRecords());
        } catch (IOException | CorruptException e) {
            LOG.debug("No checkpoint from {}", winner.name(), e);
            return;
        }
        Replica.Summary own = replica.summary();
        LogState adopted = checkpoint.state();
        if (own.logEnd().liesOn(adopted.history())
                || AppliedLogEnd.of(adopted.history(), adopted.position()).liesOn(own.history())) {
            return; // The checkpoint is from before the fork, or the conflict is over.
        }
        if (!Files.deleteIfExists(overrideFile()) && !LogConflictResolver.isLossAccepted(own.history(), adopted)) {
            return;
        }
        say("adopting the log of " + winner.name() + ", because the site went on without this folder's last entries");
        LOG.warn(
                "This folder had reached position {} in a fork of the log that the site has given up. What only that fork held is lost",
                own.position());
        supervisor.stop();
        incarnationCheck.forgetPromises();
        RunningRatisServer.dropEntries(config.raftFolder());
        install(bytes, adopted);
    }

    private void install(byte[] checkpoint, LogState adopted) throws IOException {
        supervisor.stop();
        config.listener()
                .discardFrom(LogConflictResolver.agreeBefore(
                        replica.summary().history(), adopted.history(), adopted.sealedBefore()));
        supervisor.install(checkpoint);
    }

    private void pullCheckpoint(RunningRatisServer raft) throws IOException {
        byte[] bytes;
        Checkpoint checkpoint;
        try {
            bytes = leader(raft)
                    .orElseThrow(() -> new IOException("there is no leader"))
                    .checkpoint();
            checkpoint = Checkpoint.decode(bytes, new MemoryRecords());
            if (checkpoint.index() <= replica.summary().applied().index()) {
                throw new IOException("the leader's checkpoint is no news");
            }
        } catch (IOException | CorruptException e) {
            raft.stopWantingCheckpoint(e);
            return;
        }
        say("adopting the leader's checkpoint, because its log no longer reaches back to this node's");
        install(bytes, checkpoint.state());
    }

    /** A file that was created before the start must not give up what a running peer still has. */
    private boolean hasHadTimeToHearPeers(Now now) {
        return now.since(runningSince) >= HEARING_MILLIS || peers.stream().allMatch(PeerNode::isReachable);
    }

    /** The operator's word is taken for what {@code /health} says that the node waits for. */
    private void override(RunningRatisServer raft) throws IOException {
        Files.delete(overrideFile());
        FileOperations.sync(config.folder());
        if (health().role() != Role.NOT_SERVING) {
            LOG.warn("Ignoring {}: this node waits for nothing", overrideFile());
        } else if (incarnationCheck.hasJoined() && segments.suspectCount() > 0) {
            LOG.warn("The operator accepts the loss of the segments that no other node has");
            segmentRepairer.acceptLoss();
        } else {
            ProgressMark best = peers.stream()
                    .flatMap(peer -> peer.status().stream())
                    .map(NodeStatus::mark)
                    .reduce(raft.mark(), ProgressMark::max);
            LOG.warn("On the operator's word, going on from {}; whatever came after it is lost", best.last());
            supervisor.stop();
            incarnationCheck.force(new ProgressMark(RaftTermEncoding.afterAcceptedLoss(best.term()), best.last()));
        }
    }

    private Path overrideFile() {
        return config.folder().resolve(OVERRIDE);
    }

    private void remindWhileWaiting(Now now) {
        Health health = health();
        if (health.role() != Role.NOT_SERVING || remindedAt == Now.LONG_AGO) {
            remindedAt = now.elapsed();
        } else if (now.since(remindedAt) >= REMIND_MILLIS) {
            remindedAt = now.elapsed();
            LOG.warn("{} still does not serve: {}", config.node(), health.detail());
        }
    }

    private void say(String news) {
        if (!news.equals(wait)) {
            LOG.info("{}: {}", config.node(), news);
            wait = news;
        }
    }
}
