package skycube.site.log;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.site.log.raft.NodeIncarnationTable;
import skycube.site.log.raft.ProgressMark;
import skycube.site.log.raft.RollbackGuard;

/**
 * Decides whether this process may act as its node: a peer must confirm its hint, or both must record a new incarnation.
 * See {@link NodeIncarnationTable}. Any thread may answer a peer; one thread makes the other calls.
 */
final class IncarnationCheck {
    /** A running node calls each peer more often than this. */
    private static final long SILENCE_MILLIS = 3_000;

    private final String self;
    private final NodeIncarnationTable incarnations;
    private final RollbackGuard rollbackGuard;
    private final List<PeerNode> peers;
    private final Supplier<Now> time;
    private final Map<String, Long> calledAt = new ConcurrentHashMap<>();

    IncarnationCheck(
            String self,
            NodeIncarnationTable incarnations,
            RollbackGuard rollbackGuard,
            List<PeerNode> peers,
            Supplier<Now> time) {
        this.self = self;
        this.incarnations = incarnations;
        this.rollbackGuard = rollbackGuard;
        this.peers = peers;
        this.time = time;
    }

    boolean hasJoined() {
        return incarnations.hasJoined();
    }

    /** Whether all three nodes have taken part in the log since this process began. */
    boolean haveAllJoined() {
        return hasJoined()
                && heard().stream()
                                .filter(peer -> peer.identityStatus().hasJoined())
                                .count()
                        == peers.size();
    }

    StatusRequest introduce(Replica.Summary own) {
        return new StatusRequest(self, incarnations.claimed(), own.logEnd());
    }

    /** Records the caller's incarnation. Call it before reading the mark that goes into the same reply. */
    NodeIdentityStatus answer(StatusRequest caller, Replica.Summary own) {
        Now now = time.get();
        if (caller.incarnation() != NodeIncarnationTable.NONE
                && isPeer(caller.node())
                && !caller.logEnd().isOfAnotherLogThan(own.logEnd())) {
            incarnations.record(caller.node(), caller.incarnation());
            if (incarnations.of(caller.node()) == caller.incarnation()) {
                calledAt.put(caller.node(), now.elapsed());
            }
        }
        return new NodeIdentityStatus(
                incarnations.claimed(),
                incarnations.hasJoined(),
                incarnations.ofPeers(),
                now.since(calledAt.getOrDefault(caller.node(), Now.LONG_AGO)) < SILENCE_MILLIS,
                own.logEnd(),
                caller.logEnd().liesOn(own.history()));
    }

    /** Takes over what the peers know of incarnations. Returns true if that ends this node's own. */
    boolean resignIfReplaced() {
        boolean isReplaced = false;
        for (PeerNode peer : peers) {
            NodeIdentityStatus identityStatus =
                    peer.lastStatus().map(NodeStatus::identityStatus).orElse(null);
            if (identityStatus != null && identityStatus.hasJoined()) {
                incarnations.record(peer.name(), identityStatus.incarnation());
                identityStatus.recorded().forEach(incarnations::record);
                isReplaced |= hasJoined() && identityStatus.recordOf(self) > incarnations.claimed();
            }
        }
        if (isReplaced) {
            incarnations.resign();
        }
        return isReplaced;
    }

    /** Takes the next step towards joining, and says what it waits for until it has joined. */
    Optional<String> tryToJoin(ProgressMark own) throws IOException {
        if (heard().stream().map(NodeStatus::identityStatus).anyMatch(this::confirmsHint)) {
            incarnations.resumeRecalled();
            return Optional.empty();
        }
        List<NodeStatus> heard = heard();
        if (heard.size() < peers.size()) {
            return Optional.of(waitForPeers(incarnations.recalled() == NodeIncarnationTable.NONE ? " and " : " or "));
        } else if (heard.getFirst()
                .identityStatus()
                .logEnd()
                .isOfAnotherLogThan(heard.getLast().identityStatus().logEnd())) {
            return Optional.of("waiting for the other two nodes to agree: their folders hold different logs");
        }
        List<NodeIdentityStatus> standings =
                heard.stream().map(NodeStatus::identityStatus).toList();
        long claimed = incarnations.claimed();
        if (claimed == NodeIncarnationTable.NONE || newestRecord() > claimed) {
            if (standings.stream().anyMatch(peer -> peer.hearsRecordedCaller() && peer.recordOf(self) > claimed)) {
                return Optional.of(
                        "waiting for the last process of " + self
                                + " to fall silent; if this lasts, another process runs as this node, and one of the two must be stopped");
            }
            incarnations.claimAfter(newestRecord(), time.get().wall());
        } else if (standings.stream().allMatch(peer -> peer.recordOf(self) == claimed)) {
            rollbackGuard.raiseFloor(heard.stream().map(NodeStatus::mark).reduce(own, ProgressMark::max));
            incarnations.join();
            return Optional.empty();
        }
        return Optional.of(
                "waiting for both other nodes to record this node's start; if this lasts, their topology has no"
                        + " node of this name, and a node's name cannot change");
    }

    /** Joins on the operator's word, with that floor, whatever the peers have recorded. */
    void force(ProgressMark floor) throws IOException {
        incarnations.claimAfter(
                Math.max(newestRecord(), incarnations.claimed()), time.get().wall());
        rollbackGuard.setFloor(floor);
        incarnations.join();
    }

    /** From now on the node is like one on an empty folder. */
    void forgetPromises() throws IOException {
        incarnations.resign();
        rollbackGuard.setFloor(ProgressMark.NONE);
    }

    /** A peer that joined without a record of this node has a floor that covers whatever this node has forgotten. */
    private boolean confirmsHint(NodeIdentityStatus peer) {
        long recorded = peer.recordOf(self);
        return incarnations.recalled() != NodeIncarnationTable.NONE
                && rollbackGuard.floor().isPresent()
                && (recorded == incarnations.recalled() || (recorded == NodeIncarnationTable.NONE && peer.hasJoined()));
    }

    private String waitForPeers(String conjunction) {
        List<PeerNode> silent =
                peers.stream().filter(peer -> peer.lastStatus().isEmpty()).toList();
        return ("waiting to hear from %s, because this node's disk may be older than what it once confirmed: after a"
                        + " restart, a disk that was rolled back looks like a current one, and only the other nodes can tell")
                .formatted(silent.stream().map(PeerNode::describeTrouble).collect(Collectors.joining(conjunction)));
    }

    private long newestRecord() {
        return heard().stream()
                .mapToLong(status -> status.identityStatus().recordOf(self))
                .max()
                .orElse(NodeIncarnationTable.NONE);
    }

    private List<NodeStatus> heard() {
        return peers.stream().flatMap(peer -> peer.lastStatus().stream()).toList();
    }

    private boolean isPeer(String name) {
        return peers.stream().anyMatch(peer -> peer.name().equals(name));
    }
}
