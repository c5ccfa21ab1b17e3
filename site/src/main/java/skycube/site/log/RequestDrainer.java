package skycube.site.log;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Role;

/**
 * Finishes a node's batches before its process ends. Nothing that is saved depends on this. But a batch that is cut off may or may not
 * be saved, and a producer without a name can then only send it again, and risk counting it twice.
 */
final class RequestDrainer {
    static final Health STOPPING = new Health(Role.NOT_SERVING, "this node is stopping");

    /** The other nodes' batches are still saved meanwhile. */
    private static final Duration OWN_BATCHES_WAIT = Duration.ofSeconds(5);

    /** The other nodes keep their new batches for this time and for the election, within {@link LeaderChangeRetrier#LIMIT_MILLIS}. */
    private static final Duration FORWARDED_BATCHES_WAIT = Duration.ofSeconds(1);

    /** An outcome needs a moment to be written to its socket. */
    private static final Duration REPLY_WAIT = Duration.ofMillis(200);

    private static final Duration POLL_PAUSE = Duration.ofMillis(10);

    private final PendingRequests arrivals;
    private final CommandRouter commands;
    private volatile boolean isDraining;

    RequestDrainer(PendingRequests arrivals, CommandRouter commands) {
        this.arrivals = arrivals;
        this.commands = commands;
    }

    boolean isDraining() {
        return isDraining;
    }

    void drain() {
        try {
            isDraining = true;
            await(arrivals::isEmpty, OWN_BATCHES_WAIT);
            commands.refuseForwarded();
            await(() -> commands.waitingBytes() == 0, FORWARDED_BATCHES_WAIT);
            Thread.sleep(REPLY_WAIT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** It pauses first, since a batch that has just passed the refusal is not counted yet. */
    private static void await(BooleanSupplier isDone, Duration limit) throws InterruptedException {
        long startNanos = System.nanoTime();
        do {
            Thread.sleep(POLL_PAUSE);
        } while (!isDone.getAsBoolean() && System.nanoTime() - startNanos < limit.toNanos());
    }
}
