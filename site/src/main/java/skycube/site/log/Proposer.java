package skycube.site.log;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Queues the leader's commands, and merges those that wait into one <em>parcel</em>, so that Raft has few entries to
 * replicate. The callers must bound what they queue.
 */
final class Proposer {

    /** What a command adds to a parcel besides its bytes, at most. */
    private static final int FRAMING_BYTES = 8;

    private record Proposal(byte[] command, CompletableFuture<byte[]> outcome) {
        int bytes() {
            return command.length + FRAMING_BYTES;
        }
    }

    private final Deque<Proposal> queue = new ArrayDeque<>();
    private final Function<byte[], CompletableFuture<byte[]>> raft;
    private long parcelId = new SecureRandom().nextLong();
    private final EntryBatchingPolicy batching = new EntryBatchingPolicy();
    private long proposedAtNanos = System.nanoTime();
    private long queuedBytes;

    Proposer(Function<byte[], CompletableFuture<byte[]>> raft) {
        this.raft = raft;
    }

    /** Completes with the command's encoded outcome once it is applied here. After a failure it may yet be applied. */
    synchronized CompletableFuture<byte[]> propose(byte[] command) {
        var proposal = new Proposal(command, new CompletableFuture<>());
        queue.add(proposal);
        queuedBytes += proposal.bytes();
        long paceBefore = batching.millis();
        batching.onQueued(queue.size(), millisSince(proposedAtNanos));
        if (queue.size() == 1 || batching.millis() < paceBefore || queuedBytes > RaftEntries.PIECE_BYTES) {
            notifyAll();
        }
        return proposal.outcome();
    }

    /** Waits for commands, and proposes one parcel. One thread calls it. */
    void turn() throws InterruptedException {
        List<Proposal> parcel = gather();
        long startNanos = System.nanoTime();
        List<byte[]> entries = RaftEntries.pack(
                ++parcelId, parcel.stream().map(Proposal::command).toList());
        List<CompletableFuture<byte[]>> replies = entries.stream().map(raft).toList();
        replies.getLast().thenApply(RaftEntries::split).whenComplete((outcomes, failure) -> {
            onCommitted(millisSince(startNanos));
            for (int i = 0; i < parcel.size(); i++) {
                if (failure == null && i < outcomes.size()) {
                    parcel.get(i).outcome().complete(outcomes.get(i));
                } else {
                    parcel.get(i)
                            .outcome()
                            .completeExceptionally(failure == null ? new IOException("a piece was lost") : failure);
                }
            }
        });
    }

    /** A parcel ends before it would need a second entry, unless one command alone does. */
    private synchronized List<Proposal> gather() throws InterruptedException {
        while (queue.isEmpty()) {
            wait();
        }
        while (queuedBytes <= RaftEntries.PIECE_BYTES && millisSince(proposedAtNanos) < batching.millis()) {
            wait(Math.max(1, batching.millis() - millisSince(proposedAtNanos)));
        }
        var parcel = new ArrayList<Proposal>();
        int bytes = 0;
        do {
            bytes += queue.element().bytes();
            parcel.add(queue.remove());
        } while (!queue.isEmpty() && bytes + queue.element().bytes() <= RaftEntries.PIECE_BYTES);
        queuedBytes -= bytes;
        proposedAtNanos = System.nanoTime();
        batching.onProposed(parcel.size());
        return parcel;
    }

    private synchronized void onCommitted(long tookMillis) {
        batching.onCommitted(tookMillis);
        if (!queue.isEmpty() && millisSince(proposedAtNanos) >= batching.millis()) {
            notifyAll();
        }
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
