package skycube.site.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.site.SiteLog.Attempt;

/**
 * Remembers how the requests of producers without a name have ended. Only the node that took a request knows whether it
 * sent a 200, so an attempt's id names that node, and the others ask it. A node forgets when its machine reboots, and a request
 * that is not known to have failed counts as answered. Safe for any thread.
 */
public final class UnsequencedRequestOutcomes implements Closeable {
    /** A little longer than a node waits for the log, so that a request which is still under way ends first. */
    public static final Duration PATIENCE = Duration.ofSeconds(6);

    /** At 100 bytes each. Beyond this many, the oldest is forgotten early. */
    static final int MAX_FAILURES = 200_000;

    /** An id's lowest bits are its node's place among the site's nodes, by name. */
    private static final int NODE_BITS = 2;

    /** A node that answers its peers ends any request in less than this. */
    private static final long MAX_WAIT_MILLIS = 60_000;

    /** Another node of the site. */
    public interface Peer {
        /** Its {@link #hasFailedHere}. It fails after {@link #PATIENCE}, or at once if no connection can be made. */
        CompletableFuture<Boolean> hasAttemptFailed(long id, long syntax);

        /** For how long it has answered nothing although it was asked. */
        long unansweredMillis();
    }

    private final String node;
    private final List<String> nodes;
    private final Map<String, Peer> peers;
    private final Executor afterPause;
    private final LongSupplier elapsedMillis;
    private final UnansweredRequestFile unanswered;

    /**
     * @param syntax a digest of how its body was to be read. Equal bytes are other records under another mapping.
     * @param hasFailed completes when the request ends
     */
    private record Request(long syntax, long beganAt, CompletableFuture<Boolean> hasFailed) {}

    /** By their ids, those that are under way or have failed, the oldest first. */
    private final LinkedHashMap<Long, Request> requests = new LinkedHashMap<>();

    /** It begins at random, so that the ids of two runs of a node do not meet. */
    private long serial = new SecureRandom().nextLong(1L << 60);

    /**
     * @param peers the other nodes, by name
     * @param afterPause runs the next try at a peer that could not be asked
     */
    public UnsequencedRequestOutcomes(
            String node,
            Map<String, ? extends Peer> peers,
            LongSupplier elapsedMillis,
            Executor afterPause,
            UnansweredRequestFile unanswered) {
        this.unanswered = unanswered;
        this.afterPause = afterPause;
        this.node = node;
        this.peers = Map.copyOf(peers);
        this.elapsedMillis = elapsedMillis;
        nodes = Stream.concat(Stream.of(node), peers.keySet().stream()).sorted().toList();
        long now = elapsedMillis.getAsLong();
        unanswered
                .takeEarlierRequests()
                .forEach((id, syntax) ->
                        requests.put(id, new Request(syntax, now, CompletableFuture.completedFuture(true))));
    }

    /**
     * Completes once the request has ended, or at once if it is not under way at this node.
     *
     * @param syntax the reply is false if the request had another.
     */
    public synchronized CompletableFuture<Boolean> hasFailedHere(long id, long syntax) {
        return requests.get(id) instanceof Request request && syntax == request.syntax
                ? request.hasFailed.copy()
                : CompletableFuture.completedFuture(false);
    }

    /** Asks whichever node took it. It completes with false once that has been silent for {@link #PATIENCE}. */
    CompletableFuture<Boolean> hasFailed(long id, long syntax) {
        String owner = nodes.get((int) (id & ((1 << NODE_BITS) - 1)) % nodes.size());
        return peers.get(owner) instanceof Peer peer
                ? ask(peer, id, syntax, elapsedMillis.getAsLong() + MAX_WAIT_MILLIS)
                : hasFailedHere(id, syntax);
    }

    private CompletableFuture<Boolean> ask(Peer peer, long id, long syntax, long deadline) {
        return peer.hasAttemptFailed(id, syntax)
                .exceptionallyComposeAsync(
                        _ -> peer.unansweredMillis() < PATIENCE.toMillis() && elapsedMillis.getAsLong() < deadline
                                ? ask(peer, id, syntax, deadline)
                                : CompletableFuture.completedFuture(false),
                        afterPause);
    }

    /** Returns the new attempt's id, which must be passed to {@link #end}. */
    synchronized long begin(long syntax) {
        long id = ++serial << NODE_BITS | nodes.indexOf(node);
        long now = elapsedMillis.getAsLong();
        requests.put(id, new Request(syntax, now, new CompletableFuture<>()));
        while (requests.size() > MAX_FAILURES
                || now - requests.firstEntry().getValue().beganAt > Attempt.RETRY_WITHIN_MILLIS) {
            unanswered.remove(requests.firstEntry().getKey());
            requests.pollFirstEntry().getValue().hasFailed.complete(false);
        }
        unanswered.add(id, syntax);
        return id;
    }

    /** Call it before any byte of a 200 is written. If this process dies from now on, nobody knows how the request ended. */
    synchronized void beforeAnswering(long id) {
        unanswered.remove(id);
    }

    @Override
    public synchronized void close() throws IOException {
        unanswered.close();
    }

    void end(long id, boolean hasFailed) {
        if (note(id, hasFailed) instanceof Request request) {
            request.hasFailed.complete(hasFailed);
        }
    }

    private synchronized @Nullable Request note(long id, boolean hasFailed) {
        if (hasFailed && requests.get(id) instanceof Request request) {
            unanswered.add(id, request.syntax);
        }
        return hasFailed ? requests.get(id) : requests.remove(id);
    }
}
