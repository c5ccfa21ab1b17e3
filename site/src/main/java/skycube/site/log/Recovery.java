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
import skycube.cube.Disk;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Role;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.Gate;
import skycube.site.log.raft.Mark;
import skycube.site.log.raft.Raft;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.Terms;
import skycube.site.log.store.Checkpoint;
import skycube.site.log.store.SegmentFolder;

/**
 * Takes a node from whatever its disk holds to serving, and says at each step what it waits for: a floor for its {@link
 * Gate}, a leader, the leader's entries or checkpoint, and the records that it lacks. One thread polls it.
 */
final class Recovery {
    /** The operator makes a file of this name to let a node go on without what it waits for. */
    static final String OVERRIDE = "accept-data-loss";

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final LogConfig config;
    private final Engine engine;
    private final Replica replica;
    private final Gate gate;
    private final SegmentFolder segments;
    private final List<PeerNode> peers;
    private @Nullable EntryId target;
    private @Nullable Raft lastRun;
    private volatile @Nullable Raft caughtUpRun;
    private volatile String wait = "starting";

    Recovery(
            LogConfig config, Engine engine, Replica replica, Gate gate, SegmentFolder segments, List<PeerNode> peers) {
        this.config = config;
        this.engine = engine;
        this.replica = replica;
        this.gate = gate;
        this.segments = segments;
        this.peers = peers;
    }

    /** The running Raft server, once the node has caught up and its listener has been reset. */
    Optional<Raft> caughtUp() {
        return engine.raft().filter(raft -> raft == caughtUpRun);
    }

    Optional<PeerNode> leader(Raft raft) {
        return raft.leader()
                .flatMap(name ->
                        peers.stream().filter(peer -> peer.name().equals(name)).findFirst());
    }

    Health health() {
        Raft raft = caughtUp().orElse(null);
        if (raft == null) {
            return new Health(Role.NOT_SERVING, wait);
        } else if (segments.suspectCount() > 0) {
            return new Health(Role.NOT_SERVING, waitForRecords());
        } else if (raft.leadingTerm().isPresent()) {
            return new Health(Role.LEADER, "");
        }
        return leader(raft).isPresent() ? new Health(Role.FOLLOWER, "") : new Health(Role.NOT_SERVING, waitForLeader());
    }

    void poll() throws IOException {
        Raft raft = engine.raft().orElse(null);
        if (raft == null) {
            say("the log is not running on this node: it is starting, or its disk is full");
        } else if (Files.exists(overrideFile())) {
            override(raft);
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

    private Optional<String> obstacle(Raft raft) throws IOException {
        if (raft != lastRun) {
            lastRun = raft;
            target = null;
        }
        if (gate.floor().isEmpty() && !tryToLearnFloor(raft)) {
            return Optional.of(
                    "waiting to hear from %s, because this node's disk may be older than what it once confirmed; %s"
                            .formatted(names(peer -> peer.lastStatus().isEmpty()), howToOverride()));
        }
        Replica.Summary summary = replica.summary();
        if (target == null) {
            target = raft.leadingTerm().isPresent()
                    ? summary.applied()
                    : leader(raft)
                            .flatMap(PeerNode::status)
                            .filter(Status::leads)
                            .map(Status::applied)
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

    private boolean tryToLearnFloor(Raft raft) throws IOException {
        if (peers.stream().anyMatch(peer -> peer.lastStatus().isEmpty())) {
            return false;
        }
        gate.setFloor(peers.stream()
                .map(peer -> peer.lastStatus().orElseThrow().mark())
                .reduce(raft.mark(), Mark::max));
        return true;
    }

    private void pullCheckpoint(Raft raft) throws IOException {
        byte[] bytes;
        try {
            bytes = leader(raft)
                    .orElseThrow(() -> new IOException("there is no leader"))
                    .checkpoint();
            long index = Checkpoint.decode(bytes, new MemoryRecords()).index();
            if (index <= replica.summary().applied().index()) {
                throw new IOException("the leader's checkpoint is no news");
            }
        } catch (IOException | CorruptException e) {
            raft.stopWantingCheckpoint(e);
            return;
        }
        say("adopting the leader's checkpoint, because its log no longer reaches back to this node's");
        engine.install(bytes);
    }

    private void override(Raft raft) throws IOException {
        Files.delete(overrideFile());
        Disk.sync(config.folder());
        if (health().role() != Role.NOT_SERVING) {
            LOG.warn("Ignoring {}: this node waits for nothing", overrideFile());
        } else if (segments.suspectCount() > 0) {
            LOG.warn("On the operator's word, going on without {} damaged segments", segments.suspectCount());
            segments.giveUp();
        } else {
            Mark best = peers.stream()
                    .flatMap(peer -> peer.status().stream())
                    .map(Status::mark)
                    .reduce(raft.mark(), Mark::max);
            LOG.warn("On the operator's word, going on from {}; whatever came after it is lost", best.last());
            engine.stop();
            gate.setFloor(new Mark(Terms.afterAcceptedLoss(best.term()), best.last()));
        }
    }

    private String waitForLeader() {
        String away = names(peer -> !peer.isReachable());
        return away.isEmpty() ? "waiting for a leader to be elected" : "waiting for a leader; cannot reach " + away;
    }

    private String waitForEntries() {
        return "%s. This node's disk lacks %s, so only a node that has it may lead; %s"
                .formatted(waitForLeader(), gate.floor().orElseThrow().last(), howToOverride());
    }

    private String waitForRecords() {
        return "checking " + segments.suspectCount()
                + " segments of records, and copying them from the other nodes if need be";
    }

    private String howToOverride() {
        return "if a node is lost for good, creating " + overrideFile()
                + " goes on without it, which may lose saved records";
    }

    private String names(Predicate<PeerNode> test) {
        return peers.stream().filter(test).map(PeerNode::describeTrouble).collect(Collectors.joining(" and "));
    }

    private Path overrideFile() {
        return config.folder().resolve(OVERRIDE);
    }

    private void say(String news) {
        if (!news.equals(wait)) {
            LOG.info("{}: {}", config.node(), news);
            wait = news;
        }
    }
}
