package skycube.shipper;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.follow.BatchLines;
import skycube.shipper.refusal.ShipperStopException;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Keeps the shipper's lease, under which the site makes no window final before the shipper has sent that window's
 * lines. It claims a time only once all earlier lines are settled. So a batch carries the time that its predecessor
 * reached.
 */
final class LeaseKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseKeeper.class);

    /** An idle shipper delays a final by about this much. */
    private static final long RENEWAL_MILLIS = 2_000;

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A site names a producer as silent that is further behind. */
    private static final long MAX_CLOCK_LAG_MILLIS = 10_000;

    private final SendOptions options;
    private final Duration delay;
    private final RetryingSender sender;
    private final ShipperCheckpoint checkpoint;
    private final ReadAhead readAhead;
    private final Set<String> warnings = new HashSet<>();
    /** Whether an earlier start left a lease at this site. */
    private final boolean isInherited;

    /**
     * The site keeps the greatest time that it was told, and holds its seal where it stands for a new lease with a time
     * that is unknown.
     */
    private volatile long sentThroughMillis = BatchLines.UNKNOWN;

    private long toldMillis = BatchLines.UNKNOWN;
    private long nextTryNanos = System.nanoTime();

    /** @param delay how long after their time lines may appear in the logs */
    LeaseKeeper(
            SendOptions options,
            Duration delay,
            RetryingSender sender,
            ShipperCheckpoint checkpoint,
            ReadAhead readAhead) {
        this.delay = delay;
        this.options = options;
        this.sender = sender;
        this.checkpoint = checkpoint;
        this.readAhead = readAhead;
        isInherited = options.takesLease() && !Collections.disjoint(checkpoint.leaseNodes(), options.nodes());
    }

    /**
     * Takes the lease if one is wanted, and gives back one that an earlier start took at another site or that is no
     * longer wanted.
     */
    void begin() throws IOException, InterruptedException {
        List<URI> former = checkpoint.leaseNodes();
        boolean staysAtSite = former.isEmpty() || !Collections.disjoint(former, options.nodes());
        if (staysAtSite && !options.takesLease()) {
            giveBack();
            return;
        }
        Optional<LeaseChange> ending = staysAtSite ? Optional.empty() : Optional.of(ending(checkpoint));
        if (options.takesLease()) {
            checkpoint.setLeaseNodes(staysAtSite ? options.nodes() : former);
            checkpoint.save();
            LeaseChange renewal = renewal();
            note(readAhead.during(() -> sender.changeLease(renewal, true)));
        }
        if (ending.isPresent()) {
            // If those are other addresses of the same site, the renewal's higher number makes it ignore this.
            checkEnded(
                    readAhead.during(() -> options.connect().apply(former).changeLease(ending.get(), false)), former);
            checkpoint.setLeaseNodes(options.takesLease() ? options.nodes() : List.of());
            checkpoint.save();
        }
    }

    void onSentThrough(long millis) {
        sentThroughMillis = millis == BatchLines.UNKNOWN ? sentThroughMillis : millis - delay.toMillis();
    }

    long sentThroughMillis() {
        return sentThroughMillis;
    }

    /** The time for a batch to carry, which renews the lease if the site saves some of its lines. */
    OptionalLong timeForBatch() {
        if (!options.takesLease()) {
            return OptionalLong.empty();
        }
        if (checkpoint.leaseNodes().isEmpty()) {
            checkpoint.setLeaseNodes(options.nodes());
        }
        return OptionalLong.of(sentThroughMillis);
    }

    void onRenewedByBatch(long millis) {
        toldMillis = millis;
    }

    /**
     * A lease that awaits lines is repeated, since the reply tells when the site has stopped waiting. That request has the
     * oldest number, so it does not take again what an operator has ended.
     */
    void renewIfDue() throws IOException, InterruptedException {
        boolean hasMoved = Math.abs(sentThroughMillis - toldMillis) >= RENEWAL_MILLIS;
        if (options.takesLease()
                && (hasMoved || checkpoint.acceptance().awaitsLines())
                && System.nanoTime() - nextTryNanos >= 0) {
            LeaseChange renewal = hasMoved
                    ? renewal()
                    : new LeaseChange(checkpoint.producer(), 0, OptionalLong.of(sentThroughMillis));
            note(readAhead.during(() -> sender.tryChangeLease(renewal)));
            nextTryNanos = System.nanoTime() + RETRY_NANOS;
        }
    }

    void giveBack() throws IOException, InterruptedException {
        if (!checkpoint.leaseNodes().isEmpty()) {
            LeaseChange ending = ending(checkpoint);
            checkEnded(readAhead.during(() -> sender.changeLease(ending, true)), options.nodes());
            checkpoint.setLeaseNodes(List.of());
            checkpoint.save();
        }
    }

    /**
     * Ends a first start or a run under {@code --once} that leaves lines unsent. It gives back a lease that this run
     * took, since nobody may come back for it. A stopped shipper's lease stays, or the finals would lack those lines.
     *
     * @param stored as the disk has it. After a refusal, the checkpoint in memory may count lines as read that went
     *     nowhere.
     */
    void leaveAsFound(ShipperCheckpoint stored) throws IOException, InterruptedException {
        if (isInherited && stored.hasMadeBatch()) {
            LOG.warn(
                    "Lines are left unsent, so the lease {} is kept, and the site's finals wait. Mend the cause and"
                            + " start again, or give them up with `skycube lease end`",
                    stored.producer());
        } else if (!Collections.disjoint(stored.leaseNodes(), options.nodes())) {
            checkEnded(sender.changeLease(ending(stored), false), options.nodes());
            stored.setLeaseNodes(List.of());
            stored.save();
        }
    }

    private LeaseChange renewal() {
        return new LeaseChange(checkpoint.producer(), checkpoint.openSequence(), OptionalLong.of(sentThroughMillis));
    }

    private static LeaseChange ending(ShipperCheckpoint checkpoint) throws IOException {
        var change = new LeaseChange(checkpoint.producer(), checkpoint.useUpSequence(), OptionalLong.empty());
        checkpoint.save();
        return change;
    }

    private void note(RetryingSender.Reply reply) {
        if (reply.mayPass()) {
            return;
        }
        if (reply.status()
                == 401) { // An idle shipper would otherwise hold the finals with a token that has been replaced.
            throw new ShipperStopException(
                    ShipperStopException.By.SITE, "the site refused the lease with " + reply.detail());
        }
        toldMillis = sentThroughMillis;
        checkpoint
                .acceptance()
                .stopAwaitingBefore(reply.json().path("sealed_before").asLong());
        long lagMillis = reply.json().path("clock").asLong() - System.currentTimeMillis();
        if (reply.status() != 200 && warnings.add("refused")) {
            LOG.warn("The site gives no lease, so its finals do not wait for this shipper ({})", reply.detail());
        } else if (lagMillis > MAX_CLOCK_LAG_MILLIS && warnings.add("clock")) {
            LOG.warn(
                    "This machine's clock is {} s behind the site's, which delays the site's finals by as much",
                    lagMillis / 1_000);
        }
    }

    private void checkEnded(RetryingSender.Reply reply, List<URI> nodes) {
        if (reply.status() != 200 && reply.status() != 404) {
            LOG.warn(
                    "The lease at {} could not be given back ({}). If `skycube lease"
                            + " list` shows {}, end it with `skycube lease end`",
                    nodes,
                    reply.detail(),
                    checkpoint.producer());
        }
    }
}
