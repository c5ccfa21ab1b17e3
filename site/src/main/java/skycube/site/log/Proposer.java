package skycube.site.log;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The leader's queue of commands, merged into few entries. Its users bound what they put in. */
final class Proposer {
    /** Entries are this far apart unless they are full: see {@code journal/site-log.md} for the trade-off. */
    static final long PACE_MILLIS = Long.getLong("skycube.log.paceMillis", 40);

    private static final int FULL_BYTES = 512 << 10;

    private record Proposal(byte[] command, CompletableFuture<byte[]> outcome) {}

    private final LinkedBlockingQueue<Proposal> queue = new LinkedBlockingQueue<>();
    private final Function<byte[], CompletableFuture<byte[]>> raft;
    private long parcelId = new SecureRandom().nextLong();
    private long dueNanos = System.nanoTime();

    Proposer(Function<byte[], CompletableFuture<byte[]>> raft) {
        this.raft = raft;
    }

    /** Completes with the command's encoded outcome once it is applied here. After a failure it may yet be applied. */
    CompletableFuture<byte[]> propose(byte[] command) {
        var proposal = new Proposal(command, new CompletableFuture<>());
        queue.add(proposal);
        return proposal.outcome();
    }

    /** Waits for commands, and proposes one parcel. One thread calls it. */
    void turn() throws InterruptedException {
        List<Proposal> parcel = gather();
        dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PACE_MILLIS);
        List<byte[]> entries =
                Entries.pack(++parcelId, parcel.stream().map(Proposal::command).toList());
        List<CompletableFuture<byte[]>> replies = entries.stream().map(raft).toList();
        replies.getLast().thenApply(Entries::split).whenComplete((outcomes, failure) -> {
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

    private List<Proposal> gather() throws InterruptedException {
        var parcel = new ArrayList<Proposal>();
        int bytes = 0;
        Proposal next = queue.take();
        while (next != null) {
            parcel.add(next);
            bytes += next.command().length;
            next = bytes >= FULL_BYTES ? null : queue.poll(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return parcel;
    }
}
