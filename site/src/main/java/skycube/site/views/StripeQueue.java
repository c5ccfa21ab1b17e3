package skycube.site.views;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.ScanPeer;

/**
 * Deals out the stripes of one scan, which are spans of time, to this node's threads and to the site's followers. Each stripe counts
 * exactly once: either its reply is taken, or it is scanned here. Nobody waits for a follower. A thread that finds no other
 * stripe takes one back, and a follower whose reply fails gets no more. Safe for any thread.
 */
final class StripeQueue implements ParallelScan.Pieces<Span> {
    private static final Logger LOG = LoggerFactory.getLogger(StripeQueue.class);

    /** The part of a scan that a follower can do. */
    interface FollowersWork {
        /** What a follower is to compute of that stripe. If it is empty, the stripe stays here. */
        Optional<View> viewOf(Span stripe);

        /** @param reply see {@link ScanServer} */
        void take(Span stripe, ByteReader reply);
    }

    private record Lent(Span stripe, @Nullable ScanPeer follower, CompletableFuture<byte[]> reply) {}

    private final Deque<Span> left;
    private final List<ScanPeer> followers;
    private final List<Lent> lent = new ArrayList<>();
    private final Function<Span, Optional<byte[]>> requests;
    private final FollowersWork work;
    private final int threads;

    /** @param threads how many stripes a node scans at a time */
    StripeQueue(
            List<Span> stripes,
            List<ScanPeer> followers,
            int threads,
            Function<Span, Optional<byte[]>> requests,
            FollowersWork work) {
        this.left = new ArrayDeque<>(stripes);
        this.followers = new ArrayList<>(followers);
        this.threads = threads;
        this.requests = requests;
        this.work = work;
    }

    /** How many replies a follower may owe. One more than it scans keeps it busy between the turns of this node's threads. */
    static int depthFor(int threads) {
        return threads + 1;
    }

    /** The next stripe to scan here. The caller first takes the replies that have come. */
    @Override
    public @Nullable Span next() {
        for (Lent next; (next = poll()) != null; ) {
            // A reply that comes after the cancellation is dropped.
            next.reply.cancel(false);
            if (next.reply.isCompletedExceptionally()) {
                return next.stripe;
            }
            work.take(next.stripe, new ByteReader(next.reply.join()));
        }
        return null;
    }

    private synchronized @Nullable Lent poll() {
        Lent next = lent.stream().filter(one -> one.reply.isDone()).findFirst().orElse(null);
        if (next != null) {
            lent.remove(next);
            if (next.reply.isCompletedExceptionally() && followers.remove(next.follower)) {
                LOG.debug("Scanning {} here, as a follower could not", next.stripe, next.reply.exceptionNow());
            }
        } else if (!left.isEmpty()) {
            next = new Lent(left.removeFirst(), null, new CompletableFuture<>());
        } else if (!lent.isEmpty()) {
            next = lent.removeLast();
        }
        followers.forEach(this::lendTo);
        return next;
    }

    /** The last stripes stay here, since they would only be taken back. */
    private void lendTo(ScanPeer follower) {
        long owed = lent.stream().filter(one -> one.follower == follower).count();
        for (; owed < depthFor(threads) && left.size() > threads; owed++) {
            Optional<byte[]> request = requests.apply(left.getFirst());
            if (request.isEmpty()) {
                return;
            }
            lent.add(new Lent(left.removeFirst(), follower, follower.scan(request.get())));
        }
    }
}
