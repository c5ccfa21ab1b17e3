package skycube.site.log;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.site.log.state.OutcomeCodec;

/** Bounds the memory of the batches that are on their way into the log, and the time that their senders wait. */
final class BatchAdmissionControl {

    /** What a batch takes besides its bytes: futures, a call to the leader and the like. */
    private static final int OVERHEAD_BYTES = 2_048;

    static final Refusal UNCONFIRMED =
            new Refusal(Trouble.UNAVAILABLE, "the leader did not confirm the batch; send it again");

    private final long maxBytes;
    private final PolledTimeouts deadlines;
    private final AtomicLong bytes = new AtomicLong();

    BatchAdmissionControl(long maxBytes, PolledTimeouts deadlines) {
        this.deadlines = deadlines;
        this.maxBytes = maxBytes;
    }

    /**
     * Completes with the encoded outcome. A batch counts against the limit until {@code route} completes, even if its
     * sender has long been told to try again.
     */
    CompletableFuture<byte[]> admit(byte[] command, Function<byte[], CompletableFuture<byte[]>> route) {
        long weight = command.length + OVERHEAD_BYTES;
        long before = bytes.getAndUpdate(held -> fits(held, weight) ? held + weight : held);
        if (!fits(before, weight)) {
            return refuse(Trouble.OVERLOADED, before + " bytes of records are waiting for the log; send again shortly");
        }
        var outcome = route.apply(command).whenComplete((_, _) -> bytes.addAndGet(-weight));
        return deadlines.limit(outcome.copy(), patience(command)).exceptionally(_ -> OutcomeCodec.encode(UNCONFIRMED));
    }

    /**
     * How long a sender waits: five seconds, and two more for each megabyte. With less, a slow site would be sent a
     * large batch again and again.
     */
    static Duration patience(byte[] command) {
        return Duration.ofSeconds(5).plusMillis(command.length / 500);
    }

    long waitingBytes() {
        return bytes.get();
    }

    static CompletableFuture<byte[]> refuse(Trouble trouble, String detail) {
        return CompletableFuture.completedFuture(OutcomeCodec.encode(new Refusal(trouble, detail)));
    }

    /** A batch of any size fits if no other is on its way. */
    private boolean fits(long held, long weight) {
        return held == 0 || held + weight <= maxBytes;
    }
}
