package skycube.site.log;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.site.log.state.LogState;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;

/**
 * Decides who gives way when this node and a peer have applied different logs. They are either two logs with different
 * ids, or two forks of one log, which an accepted loss or the restoring of all three nodes leaves behind. Until one gives
 * way, each treats the other as unreachable.
 */
final class LogConflictResolver {
    private final List<PeerNode> peers;
    private final Path folder;

    LogConflictResolver(List<PeerNode> peers, Path folder) {
        this.peers = peers;
        this.folder = folder;
    }

    /** For a node that has not joined: it is refused if a peer runs on another log, or both peers hold the same other. */
    void refuseIfForeign(AppliedLogEnd own) {
        List<NodeIdentityStatus> others = peers.stream()
                .flatMap(peer -> peer.conflictingStatus().stream())
                .map(NodeStatus::identityStatus)
                .filter(peer -> peer.logEnd().isOfAnotherLogThan(own))
                .toList();
        boolean bothAgree = others.size() == peers.size()
                && !others.getFirst()
                        .logEnd()
                        .isOfAnotherLogThan(others.getLast().logEnd());
        Optional<NodeIdentityStatus> witness =
                others.stream().filter(peer -> bothAgree || peer.hasJoined()).findFirst();
        if (witness.isPresent()) {
            throw new ForeignLogException(
                    ("%s holds %s, but this site's other nodes have %s. The folder is from another cluster, or from before"
                                    + " the site was rebuilt. Keep it, and start this node on its own folder or an empty one."
                                    + " To go back to this log instead, stop all three nodes and give each its folder of it")
                            .formatted(
                                    folder,
                                    describe(own),
                                    describe(witness.get().logEnd())));
        }
    }

    /** The peer whose fork this node must adopt: one that both peers share and lead, or else the one last written to. */
    Optional<PeerNode> winningFork(AppliedLogEnd own, boolean leads) {
        List<PeerNode> forked = peers.stream()
                .filter(peer -> peer.conflictingStatus()
                        .filter(status -> !status.identityStatus().logEnd().isOfAnotherLogThan(own))
                        .isPresent())
                .toList();
        if (leads
                || peers.stream()
                        .anyMatch(
                                peer -> peer.status().filter(NodeStatus::leads).isPresent())) {
            return Optional.empty();
        }
        return forked.stream()
                .filter(peer -> peer.conflictingStatus()
                        .filter(status -> status.identityStatus().logEnd().hasLaterEpochThan(own)
                                || (status.leads() && forked.size() == peers.size()))
                        .isPresent())
                .findFirst();
    }

    /**
     * Whether an operator has given up what only this node's fork holds: at the site, or at a hub, which notes it in
     * the fleet. Without that, the other fork may have begun by mistake, and this one may be the only copy of the right
     * log.
     */
    static boolean isLossAccepted(LogHistory own, LogState other) {
        Set<Long> acceptedAtHubs = other.catalog().entries().stream()
                .flatMap(entry -> entry instanceof Fleet fleet ? fleet.sites().stream() : Stream.empty())
                .flatMap(site -> site.losses().stream())
                .map(FleetSite.DataLoss::epoch)
                .collect(Collectors.toSet());
        return other.history().epochs().reversed().stream()
                .takeWhile(epoch -> !own.epochs().contains(epoch))
                .anyMatch(epoch -> epoch.lossAccepted() || acceptedAtHubs.contains(epoch.id()));
    }

    /**
     * The sealed time up to which a log that this node has applied agrees with one that it adopts. If they have no epoch in
     * common, as when this node's checkpoint was damaged, nothing shows which history its totals were made from.
     */
    static long agreeBefore(LogHistory own, LogHistory adopted, long adoptedSealedBefore) {
        for (int i = own.epochs().size() - 1; i >= 0; i--) {
            int j = adopted.epochs().indexOf(own.epochs().get(i));
            if (j >= 0) {
                return Math.min(endOfEpoch(own, i, Long.MAX_VALUE), endOfEpoch(adopted, j, adoptedSealedBefore));
            }
        }
        return 0;
    }

    private static long endOfEpoch(LogHistory history, int index, long ifNewest) {
        return index + 1 < history.epochs().size()
                ? history.epochs().get(index + 1).sealedBefore()
                : ifNewest;
    }

    private static String describe(AppliedLogEnd logEnd) {
        return "log %016x, begun at %s".formatted(logEnd.logId(), Instant.ofEpochMilli(logEnd.createdMillis()));
    }
}
