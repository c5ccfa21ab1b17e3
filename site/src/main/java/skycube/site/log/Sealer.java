package skycube.site.log;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.log.state.Command;
import skycube.site.log.state.Commands;
import skycube.site.log.state.SealPolicy;

/** Runs a {@link SealPolicy} while this node leads, and proposes the seals. Safe for any thread. */
final class Sealer {
    private final LogConfig config;
    private final Proposer proposer;
    private @Nullable SealPolicy policy;
    private OptionalLong term = OptionalLong.empty();
    private CompletableFuture<byte[]> pending = CompletableFuture.completedFuture(new byte[0]);

    Sealer(LogConfig config, Proposer proposer) {
        this.config = config;
        this.proposer = proposer;
    }

    synchronized void onBatch(String producer, Batch batch, Now now) {
        if (policy != null) {
            policy.onBatch(producer, batch, now);
        }
    }

    /** One thread calls it, several times a second. */
    void poll(OptionalLong leadingTerm, long sealedBefore, int reachable, long unsettledMillis, Now now) {
        long before = due(leadingTerm, sealedBefore, reachable, unsettledMillis, now);
        if (before > sealedBefore && pending.isDone()) {
            long keepFrom = Math.min(
                    before - config.retention().toMillis(), config.neededFrom().getAsLong());
            pending = proposer.propose(Commands.encode(new Command.Seal(before, Span.sliceOf(Math.max(0, keepFrom)))));
        }
    }

    private synchronized long due(
            OptionalLong leadingTerm, long sealedBefore, int reachable, long unsettledMillis, Now now) {
        if (!leadingTerm.equals(term)) {
            term = leadingTerm;
            pending.cancel(false);
            policy = term.isEmpty() ? null : new SealPolicy(config.lateness().toMillis(), sealedBefore == 0, now);
        }
        if (policy == null) {
            return sealedBefore;
        }
        policy.onUnsettled(unsettledMillis, now);
        return policy.poll(sealedBefore, reachable, now);
    }
}
