package skycube.site.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.OutcomeCodec;
import skycube.wire.Catalog;
import skycube.wire.SignedEntry;

/**
 * Keeps a batch out of the log if it does not fit the place that it would have there. A node parses a body by what it has applied,
 * and may lag by any amount. The leader knows more: catalogs, seals and batches all pass through here, in the order of the log.
 * Safe for any thread.
 */
public final class OutdatedBatchGuard {
    public interface Rule {
        /** Whether a node would not submit this batch if its log had that catalog and that seal. */
        boolean isOutdated(Submission batch, Catalog catalog, long sealedBefore);
    }

    private final Function<byte[], CompletableFuture<byte[]>> proposer;
    private final Supplier<Catalog> appliedCatalog;
    private final LongSupplier appliedSeal;
    private Rule rule = (_, _, _) -> false;
    private Catalog proposedCatalog = Catalog.EMPTY;
    private CompletableFuture<?> catalogProposal = CompletableFuture.completedFuture(null);
    private long proposedSeal;
    private CompletableFuture<?> sealProposal = CompletableFuture.completedFuture(null);

    /** @param proposer see {@link Proposer#propose} */
    OutdatedBatchGuard(
            Function<byte[], CompletableFuture<byte[]>> proposer,
            Supplier<Catalog> appliedCatalog,
            LongSupplier appliedSeal) {
        this.proposer = proposer;
        this.appliedCatalog = appliedCatalog;
        this.appliedSeal = appliedSeal;
    }

    synchronized void judgeBy(Rule newRule) {
        rule = newRule;
    }

    /** The caller must have applied all that earlier leaders proposed. */
    synchronized CompletableFuture<byte[]> save(Submission batch, byte[] command) {
        // A lease may cut a proposed seal short, so the batch must fit with it and without it.
        boolean isOutdated = (!sealProposal.isDone() && rule.isOutdated(batch, catalog(), proposedSeal))
                || rule.isOutdated(batch, catalog(), appliedSeal.getAsLong());
        return isOutdated
                ? CompletableFuture.completedFuture(OutcomeCodec.encode(Refusal.OUTDATED))
                : proposer.apply(command);
    }

    /** The clock is read here, so no batch that was sent after that time comes before these entries. */
    synchronized CompletableFuture<byte[]> remember(List<SignedEntry> entries, LongSupplier clockMillis) {
        proposedCatalog = catalog().with(entries);
        CompletableFuture<byte[]> proposal = propose(new Command.Remember(entries, clockMillis.getAsLong()));
        catalogProposal = proposal;
        return proposal.copy();
    }

    synchronized CompletableFuture<byte[]> seal(Command.Seal seal) {
        proposedSeal = seal.before();
        CompletableFuture<byte[]> proposal = propose(seal);
        sealProposal = proposal;
        return proposal.copy();
    }

    private Catalog catalog() {
        return catalogProposal.isDone() ? appliedCatalog.get() : proposedCatalog;
    }

    private CompletableFuture<byte[]> propose(Command command) {
        return proposer.apply(CommandCodec.encode(command));
    }
}
