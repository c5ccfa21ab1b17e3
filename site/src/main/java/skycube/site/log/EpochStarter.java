package skycube.site.log;

import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.wire.LogHistory;

/** Proposes the command that begins a leader's epoch, once for each term. Safe for any thread. */
final class EpochStarter {
    private final RandomGenerator random = new SecureRandom();
    private final Proposer proposer;
    private long proposedTerm;
    private CompletableFuture<byte[]> proposal = CompletableFuture.completedFuture(new byte[0]);

    EpochStarter(Proposer proposer) {
        this.proposer = proposer;
    }

    /** Whatever is proposed after this call follows the epoch's command in the log. */
    synchronized void onLeading(long term, long wallMillis, LogHistory.Folders folders) {
        if (term != proposedTerm || proposal.isCompletedExceptionally()) {
            proposedTerm = term;
            long id = random.nextLong(1, Long.MAX_VALUE);
            proposal = proposer.propose(CommandCodec.encode(new Command.BeginEpoch(term, id, wallMillis, folders)));
        }
    }
}
