package skycube.site.log;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.site.log.state.Outcomes;

/** Bounds the memory of the batches that are on their way into the log, and the time that their senders wait. */
final class Intake {
    static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Futures, a gRPC call and the like. */
    private static final int OVERHEAD_BYTES = 2_048;

    private final long maxBytes;
    private final AtomicLong bytes = new AtomicLong();

    Intake(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A batch counts until its route has let go of it, even if its sender has long been told to try again. */
    CompletableFuture<Outcome> admit(byte[] command, Function<byte[], CompletableFuture<byte[]>> route) {
        long weight = command.length + OVERHEAD_BYTES;
        long before = bytes.getAndUpdate(held -> fits(held, weight) ? held + weight : held);
        if (!fits(before, weight)) {
            return refuse(Trouble.OVERLOADED, before + " bytes of records are waiting for the log; send again shortly");
        }
        return route.apply(command)
                .whenComplete((_, _) -> bytes.addAndGet(-weight))
                .thenApply(Outcomes::decode)
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(
                        _ -> new Refusal(Trouble.UNAVAILABLE, "the leader did not confirm the batch; send it again"));
    }

    long waitingBytes() {
        return bytes.get();
    }

    static CompletableFuture<Outcome> refuse(Trouble trouble, String detail) {
        return CompletableFuture.completedFuture(new Refusal(trouble, detail));
    }

    /** However large a batch is, it may go alone. */
    private boolean fits(long held, long weight) {
        return held == 0 || held + weight <= maxBytes;
    }
}
