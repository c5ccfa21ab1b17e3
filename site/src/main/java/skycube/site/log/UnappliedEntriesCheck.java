package skycube.site.log;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import skycube.cube.Schema;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;

/**
 * Checks the Raft entries that a starting node holds beyond the last epoch of its checkpoint. There are some if the
 * folder was copied just as an epoch began, or if its checkpoint is damaged. {@link LogConflictResolver} sees only the
 * checkpoint, and Raft would mistake another history's entries for the site's if their terms and indexes were the same.
 *
 * <p>If a peer has applied an epoch that this node has nowhere, then that peer holds every one of these entries that the
 * site ever committed. So they can be dropped, whichever history they are of.
 */
final class UnappliedEntriesCheck {
    private final Schema schema;
    private final List<PeerNode> peers;
    private final Set<Long> ids = new HashSet<>();
    private EntryId readThrough = EntryId.NONE;

    UnappliedEntriesCheck(Schema schema, List<PeerNode> peers) {
        this.schema = schema;
        this.peers = peers;
    }

    /** Call it only before the node has joined, while nothing writes to its log. */
    boolean mayBeOfAnotherHistory(RunningRatisServer raft, Replica.Summary own) throws IOException {
        EntryId last = raft.mark().last();
        if (last.term() <= own.epochTerm() || last.index() <= own.applied().index()) {
            return false;
        }
        if (!last.equals(readThrough)) {
            readIds(raft, own.epochTerm());
            readThrough = last;
        }
        return peers.stream()
                .flatMap(peer -> peer.lastStatus().stream())
                .map(status -> status.identityStatus().logEnd())
                .anyMatch(logEnd -> !logEnd.liesOn(own.history()) && !ids.contains(logEnd.epochId()));
    }

    private void readIds(RunningRatisServer raft, long afterTerm) throws IOException {
        ids.clear();
        var entries = new RaftEntries();
        raft.readEntriesAfterTerm(afterTerm, entry -> {
            for (byte[] command : entries.add(entry)) {
                if (CommandCodec.decode(schema, command) instanceof Command.BeginEpoch epoch) {
                    ids.add(epoch.id());
                }
            }
        });
    }
}
