package skycube.site.log;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.site.log.raft.EntryId;

/** Tells an operator what a node in {@link Recovery} waits for, and what can be done about it. */
final class RecoveryMessages {
    static final String STALLED =
            "this node has stepped aside because its disk does not answer in time; it catches up by itself once it does";

    private final List<PeerNode> peers;
    private final Path overrideFile;

    RecoveryMessages(List<PeerNode> peers, Path overrideFile) {
        this.peers = peers;
        this.overrideFile = overrideFile;
    }

    String waitForAcceptedLoss(PeerNode other) {
        return ("this folder has entries that the log of %s lacks, and keeps them until their loss is accepted. If the other"
                        + " nodes were started on old folders by mistake, stop all three nodes, and then start each on its right"
                        + " folder. If the site was taken back on purpose, run `skycube accept-loss`, or create %s")
                .formatted(other.name(), overrideFile);
    }

    String waitForLeader() {
        String away = names(peer -> !peer.isReachable());
        return away.isEmpty() ? "waiting for a leader to be elected" : "waiting for a leader; cannot reach " + away;
    }

    String waitForEntries(EntryId lacking) {
        return ("%s. If this node's address has changed, restart the other two in turn with the new topology. This"
                        + " node's disk lacks %s, so only a node that has it may lead%s")
                .formatted(waitForLeader(), lacking, howToOverride());
    }

    String waitForRecords(int suspectSegments) {
        return ("checking %s segments of records, and copying them from the other nodes if need be. If that number stays, no"
                        + " node in reach has a sound copy: bring back one that has, or create %s, which gives up their damaged records")
                .formatted(suspectSegments, overrideFile);
    }

    /** Gives the safe remedy first. Why nothing can spare the operator this choice is in {@code journal/decisions/witness.md}. */
    String adviceOnUnheardPeers() {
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
                .formatted(safe, unheard.getFirst(), overrideFile);
    }

    /** A peer that answers is not lost, and what it holds may be all that is missing. */
    private String howToOverride() {
        return peers.stream().anyMatch(PeerNode::isMismatched)
                ? ""
                : "; if a node is lost for good, creating " + overrideFile
                        + " goes on without it, which may lose saved records";
    }

    private String names(Predicate<PeerNode> test) {
        return peers.stream().filter(test).map(PeerNode::describeTrouble).collect(Collectors.joining(" and "));
    }
}
