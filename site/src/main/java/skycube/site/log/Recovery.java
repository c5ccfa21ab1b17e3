package skycube.site.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    /** The operator makes a file of this name to let a node go on without what it waits for. */
    static final String OVERRIDE = "accept-data-loss";

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** A node in a fork fetches a peer's checkpoint this often, to see whether the loss has been accepted. */
    private static final long COMPARE_MILLIS = 2_000;

    /** A node that does not serve repeats why this often, so that the reason is near the end of its log. */
    private static final long REMIND_MILLIS = 30_000;

    /** A node that has just started hears from each running peer well within this time. */
    private static final long HEARING_MILLIS = 10_000;

    private static final String STALLED =
            "this node has stepped aside because its disk does not answer in time; it catches up by itself once it does";

    private final LogConfig config;
    private final RaftSupervisor engine;
    private final Replica replica;
    private final RollbackGuard gate;
    private final IncarnationCheck membership;
    private final LogConflictResolver conflicts;
    private final UnappliedEntriesCheck unapplied;
    private final SegmentFolder segments;
    private final SegmentRepairer segmentRepairer;
    private final List<PeerNode> peers;
    private @Nullable EntryId target;
    private @Nullable RunningRatisServer lastRun;
    private long runningSince = Long.MAX_VALUE;
    private long comparedAt = Now.LONG_AGO;
    private long remindedAt = Now.LONG_AGO;
    private volatile @Nullable RunningRatisServer caughtUpRun;
    private volatile String wait = "starting";

    Recovery(
            LogConfig config,
            RaftSupervisor engine,
            Replica replica,
            RollbackGuard gate,
            IncarnationCheck membership,
            SegmentFolder segments,
            SegmentRepairer segmentRepairer,
            List<PeerNode> peers) {
        this.config = config;
        this.engine = engine;
        this.replica = replica;
        this.gate = gate;
        this.membership = membership;
        this.conflicts = new LogConflictResolver(peers, config.folder());
        this.unapplied = new UnappliedEntriesCheck(config.schema(), peers);
        this.segments = segments;
        this.segmentRepairer = segmentRepairer;
        this.peers = peers;
    }

    /** The running Raft server, once the node has caught up and its listener has been reset. */
    Optional<RunningRatisServer> caughtUp() {
        return engine.raft().filter(raft -> raft == caughtUpRun);
    }

    Optional<PeerNode> leader(RunningRatisServer raft) {
        return raft.leader()
                .flatMap(name ->
                        peers.stream().filter(peer -> peer.name().equals(name)).findFirst());
    }

    /** Whether this node lacks only a leader, and hears another with which it can elect one. */
    boolean isElecting() {
        return caughtUp()
                        .filter(raft ->
                                raft.leadingTerm().isEmpty() && leader(raft).isEmpty())
                        .isPresent()
                && peers.stream().anyMatch(PeerNode::isReachable);
    }

    Health health() {
        RunningRatisServer raft = caughtUp().orElse(null);
        if (gate.isStalled()) {
            return new Health(Role.NOT_SERVING, STALLED); // The thread that polls may hang on that disk too.
        } else if (raft == null) {
            return new Health(Role.NOT_SERVING, wait);
        } else if (segments.suspectCount() > 0) {
            return new Health(Role.NOT_SERVING, waitForRecords());
        } else if (RaftTermEncoding.isLossAcceptedBetween(replica.summary().epochTerm(), raft.term())) {
            return new Health(Role.NOT_SERVING, "catching up with the log that goes on after an accepted loss");
        } else if (raft.leadingTerm().isPresent()) {
            return new Health(Role.LEADER, "");
        }
        return leader(raft).isPresent() ? new Health(Role.FOLLOWER, "") : new Health(Role.NOT_SERVING, waitForLeader());
    }

    void poll(FullDiskPolicy disks, Now now) throws IOException {
        remindWhileWaiting(now);
        gate.setAside(disks.mustStepAside());
        if (membership.resignIfReplaced() || gate.isAside()) {
            caughtUpRun = null;
            target = null;
        }
        RunningRatisServer raft = engine.raft().orElse(null);
        if (raft == null) {
            say("the log is not running on this node: it is starting, or its disk is full");
            return;
        }
        runningSince = Math.min(runningSince, now.elapsed());
        AppliedLogEnd tip = replica.summary().tip();
        if (!membership.hasJoined()) {
            SchemaFieldsCheck.refuseIfSiteHasOthers(peers, config.schema());
            conflicts.refuseIfForeign(tip);
        }
        Optional<PeerNode> fork = conflicts.winningFork(tip, raft.leadingTerm().isPresent());
        if (gate.isStalled()) {
            say(STALLED);
        } else if (gate.isAside() && raft.leadingTerm().isPresent()) {
            // Until it has lost the lead, it still commits and applies what it had sent before.
            say("this node is giving up the lead because its disk is full");
        } else if (gate.isAside()) {
            say("this node has stepped aside because its disk is full; it catches up by itself once there is room");
        } else if (fork.isPresent()) {
            adoptFork(fork.get(), now);
        } else if (!membership.hasJoined() && unapplied.mayBeOfAnotherHistory(raft, replica.summary())) {
            LOG.warn(
                    "The entries after this folder's checkpoint may be of another history, so they will come from the peers");
            engine.stop();
            RunningRatisServer.dropEntries(config.raftFolder());
        } else if (Files.exists(overrideFile()) && hasHadTimeToHearPeers(now)) {
            override(raft);
        } else if (membership.hasJoined() && mustTakeUpPeersTerm(raft)) {
            engine.stop();
            gate.raiseFloor(new ProgressMark(peersTerm(), EntryId.NONE));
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
        Optional<String> notJoined = membership.hasJoined() ? Optional.empty() : membership.tryToJoin(raft.mark());
        if (notJoined.isPresent()) {
            return Optional.of(notJoined.get() + adviceOnUnheardPeers());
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
            return Optional.of(waitForRecords());
        } else if (target == null && raft.leader().isEmpty()) {
            return Optional.of(
                    raft.mark().last().reaches(gate.floor().orElseThrow().last()) ? waitForLeader() : waitForEntries());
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
        say(waitForAcceptedLoss(winner));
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
        if (own.tip().liesOn(adopted.history())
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
        engine.stop();
        membership.forgetPromises();
        RunningRatisServer.dropEntries(config.raftFolder());
        install(bytes, adopted);
    }

    private void install(byte[] checkpoint, LogState adopted) throws IOException {
        engine.stop();
        config.listener()
                .discardFrom(LogConflictResolver.agreeBefore(
                        replica.summary().history(), adopted.history(), adopted.sealedBefore()));
        engine.install(checkpoint);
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
        } else if (membership.hasJoined() && segments.suspectCount() > 0) {
            LOG.warn("The operator accepts the loss of the segments that no other node has");
            segmentRepairer.acceptLoss();
        } else {
            ProgressMark best = peers.stream()
                    .flatMap(peer -> peer.status().stream())
                    .map(NodeStatus::mark)
                    .reduce(raft.mark(), ProgressMark::max);
            LOG.warn("On the operator's word, going on from {}; whatever came after it is lost", best.last());
            engine.stop();
            membership.force(new ProgressMark(RaftTermEncoding.afterAcceptedLoss(best.term()), best.last()));
        }
    }

    private String waitForAcceptedLoss(PeerNode other) {
        return ("this folder has entries that the log of %s lacks, and keeps them until their loss is accepted. If the other"
                        + " nodes were started on old folders by mistake, stop all three nodes, and then start each on its right"
                        + " folder. If the site was taken back on purpose, run `skycube accept-loss`, or create %s")
                .formatted(other.name(), overrideFile());
    }

    private String waitForLeader() {
        String away = names(peer -> !peer.isReachable());
        return away.isEmpty() ? "waiting for a leader to be elected" : "waiting for a leader; cannot reach " + away;
    }

    private String waitForEntries() {
        return ("%s. If this node's address has changed, restart the other two in turn with the new topology. This"
                        + " node's disk lacks %s, so only a node that has it may lead%s")
                .formatted(waitForLeader(), gate.floor().orElseThrow().last(), howToOverride());
    }

    private String waitForRecords() {
        return "checking " + segments.suspectCount()
                + " segments of records, and copying them from the other nodes if need be";
    }

    /** Gives the safe remedy first. Why nothing can spare the operator this choice is in {@code journal/witness.md}. */
    private String adviceOnUnheardPeers() {
        List<String> unheard = peers.stream()
                .filter(peer -> peer.lastStatus().isEmpty())
                .map(PeerNode::name)
                .toList();
        if (unheard.isEmpty() || peers.stream().anyMatch(PeerNode::isMismatched)) {
            return "";
        }
        String safe = ". To lose nothing, bring back %s, on any machine but with the same data"
                .formatted(String.join(" and ", unheard));
        if (unheard.size() > 1) {
            return safe + howToOverride();
        }
        return ("%1$s. If that disk is gone for good, start %2$s on an empty folder or, failing that, create %3$s. Either"
                        + " loses the saved records that only %2$s still had, and there can be some only if a second disk"
                        + " of this site was lost, damaged or rolled back")
                .formatted(safe, unheard.getFirst(), overrideFile());
    }

    /** A peer that answers is not lost, and what it holds may be all that is missing. */
    private String howToOverride() {
        return peers.stream().anyMatch(PeerNode::isMismatched)
                ? ""
                : "; if a node is lost for good, creating " + overrideFile()
                        + " goes on without it, which may lose saved records";
    }

    private String names(Predicate<PeerNode> test) {
        return peers.stream().filter(test).map(PeerNode::describeTrouble).collect(Collectors.joining(" and "));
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
