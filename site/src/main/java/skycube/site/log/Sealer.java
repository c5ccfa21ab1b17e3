package skycube.site.log;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.SealPolicy;
import skycube.site.log.state.SiteDrain;

/** Runs a {@link SealPolicy} while this node leads, and proposes the seals and the notes by which leases run out. Safe for any thread. */
final class Sealer {
    private final LogConfig config;
    private final Proposer proposer;
    private final OutdatedBatchGuard batchGuard;
    private final StallDetector receipts;
    private long appliedPolledAt;
    private @Nullable SealPolicy policy;
    private OptionalLong term = OptionalLong.empty();
    private long expiredAsOf;
    private long notedAt = Now.LONG_AGO;
    private CompletableFuture<byte[]> pending = CompletableFuture.completedFuture(new byte[0]);

    /** @param tick how often it is polled */
    Sealer(LogConfig config, Proposer proposer, OutdatedBatchGuard batchGuard, Duration tick) {
        receipts = new StallDetector(Duration.ofMillis(500), tick);
        this.config = config;
        this.proposer = proposer;
        this.batchGuard = batchGuard;
    }

    synchronized void onBatch(String producer, Batch batch, Now now) {
        if (policy != null) {
            policy.onBatch(producer, batch, now);
        }
    }

    /**
     * One thread calls it, several times a second. A new log takes its first leader's settings before its first seal.
     *
     * @param earliestMillis a time that has surely come
     */
    void poll(
            OptionalLong leadingTerm,
            Replica.Summary state,
            LeaseSummary leases,
            RollUpProgress held,
            int reachable,
            long unsettledMillis,
            long earliestMillis,
            Now now) {
        SiteDrain drain = state.hubCheckResults().drain();
        long due = due(leadingTerm, state, reachable, unsettledMillis, now);
        long before = leadingTerm.isPresent()
                ? drain.sealLimit(state.sealedBefore(), due, leases, state.settings(), earliestMillis)
                : 0;
        if (before > state.sealedBefore() && pending.isDone()) {
            long neededFrom = Math.max(0, config.neededFrom().getAsLong());
            pending = state.sealedBefore() == 0 && !state.settings().equals(config.settings())
                    ? proposer.propose(CommandCodec.encode(new Command.Configure(config.settings())))
                    : batchGuard.seal(new Command.Seal(
                            before, Math.min(held.keepFrom(neededFrom), before), Math.min(neededFrom, before)));
        } else if (leadingTerm.isPresent()
                && reachable > 0
                && !excusesLeases(state, now)
                && leases.needsNote(now.since(notedAt))
                && pending.isDone()) {
            notedAt = now.elapsed();
            pending = proposer.propose(CommandCodec.encode(new Command.NoteServing(now.wall())));
        }
    }

    /**
     * The thread that polls calls this while the site refuses records. Nothing is sealed then, but records must go on
     * expiring, or the disks would stay full.
     */
    void expire(RollUpProgress held, Now now) {
        long asOf = Span.sliceOf(now.wall());
        if (asOf != expiredAsOf && pending.isDone()) {
            expiredAsOf = asOf;
            long neededFrom = Math.max(0, config.neededFrom().getAsLong());
            pending = proposer.propose(CommandCodec.encode(
                    new Command.Expire(asOf, held.keepFrom(neededFrom), Math.min(neededFrom, asOf))));
        }
    }

    /** Call it at each poll, with the indexes of the last entry that is applied and the last that is committed. */
    synchronized void onApplied(long applied, long committed, Now now) {
        if (receipts.poll(applied, committed) && policy != null) {
            policy.onReceiptsWaiting(now.since(appliedPolledAt), now);
        }
        appliedPolledAt = now.elapsed();
        if (policy != null) {
            policy.onApplied(applied, committed, now);
        }
    }

    /** Such a wait is too short to make a producer seem silent, but it may put one behind. */
    synchronized void onReceiptsPaced(Now now) {
        if (policy != null) {
            policy.onReceiptsWaiting(0, now);
        }
    }

    synchronized void onFollowerAway(String node, Now now) {
        if (policy != null) {
            policy.onFollowerAway(node, now);
        }
    }

    synchronized void onClock(boolean mayBeFarBehind, Now now) {
        if (policy != null) {
            policy.onClock(mayBeFarBehind, now);
        }
    }

    synchronized void onNodeRefusing(Now now) {
        if (policy != null) {
            policy.onNodeRefusing(now);
        }
    }

    private synchronized boolean excusesLeases(Replica.Summary state, Now now) {
        return policy != null && policy.excusesLeases(state.sealedBefore(), now);
    }

    private synchronized long due(
            OptionalLong leadingTerm, Replica.Summary state, int reachable, long unsettledMillis, Now now) {
        long sealedBefore = state.sealedBefore();
        long latenessMillis = state.settings().latenessMillis();
        if (!leadingTerm.equals(term)) {
            term = leadingTerm;
            pending.cancel(false);
            policy = term.isEmpty() ? null : new SealPolicy(latenessMillis, sealedBefore == 0, now);
        }
        if (policy == null) {
            return sealedBefore;
        }
        policy.setLateness(latenessMillis);
        policy.onUnsettled(unsettledMillis, now);
        policy.setDrain(state.hubCheckResults().drain());
        return policy.poll(sealedBefore, reachable, now);
    }
}
