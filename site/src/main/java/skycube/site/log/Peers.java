package skycube.site.log;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.site.log.state.RollUpQuorum;
import skycube.site.log.store.SegmentRepairer;

/** The other two nodes of the site, and what follows from their statuses together. Safe for any thread. */
record Peers(List<PeerNode> all) {
    /** The statuses of the nodes that are reachable. */
    Stream<NodeStatus> statuses() {
        return all.stream().flatMap(peer -> peer.status().stream());
    }

    List<PeerNode> reachable() {
        return all.stream().filter(PeerNode::isReachable).toList();
    }

    /** Records before this time have expired by an entry that is committed, though this node may not have it yet. */
    long keptFrom() {
        return statuses().mapToLong(NodeStatus::keptFrom).max().orElse(0);
    }

    /** The same for the retained totals. */
    long retainedFrom() {
        return statuses().mapToLong(NodeStatus::retainedFrom).max().orElse(0);
    }

    /** The reachable first, since a call to any other may take long to fail. */
    List<SegmentRepairer.Source> sourcesOfRecords() {
        return Stream.concat(reachable().stream(), all().stream().filter(PeerNode::mayAnswer))
                .distinct()
                .map(SegmentRepairer.Source.class::cast)
                .toList();
    }

    long heldByQuorum(long own, Function<NodeStatus, Long> ofPeer) {
        return RollUpQuorum.heldBefore(
                Stream.concat(Stream.of(own), statuses().map(ofPeer)).toList());
    }
}
