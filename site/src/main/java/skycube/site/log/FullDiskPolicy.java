package skycube.site.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides what a site does when disks are down to their reserve. One such node steps aside, since two suffice. With two
 * or three, all stay in the log and the site refuses records, so that the reserve is left for the entries that free
 * room.
 *
 * @param fullPeers by their last status, however old
 */
record FullDiskPolicy(String self, boolean isOwnFull, List<String> fullPeers) {
    static FullDiskPolicy of(String self, boolean isOwnFull, List<PeerNode> peers) {
        return new FullDiskPolicy(
                self,
                isOwnFull,
                peers.stream()
                        .filter(peer ->
                                peer.lastStatus().filter(NodeStatus::isDiskFull).isPresent())
                        .map(PeerNode::name)
                        .toList());
    }

    boolean mustStepAside() {
        return isOwnFull && fullPeers.isEmpty();
    }

    /** Why this node refuses records, if it does. */
    Optional<String> refusal() {
        if (!isOwnFull && fullPeers.size() < 2) {
            return Optional.empty();
        }
        List<String> full = Stream.concat(Stream.of(self).filter(_ -> isOwnFull), fullPeers.stream())
                .sorted()
                .toList();
        return Optional.of(
                full.size() == 1
                        ? "the disk of " + self + " is full; try another node of the site"
                        : "the disks of " + String.join(" and ", full)
                                + " are full; make room, or shorten the retention");
    }
}
