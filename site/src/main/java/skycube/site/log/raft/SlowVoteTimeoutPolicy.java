package skycube.site.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Lets an election succeed although a vote, which takes two syncs, outlasts Ratis's timeout. Only waits change, and no rule of voting.
 *
 * <ul>
 *   <li>A candidate waits up to 15 s for the node that has just granted its pre-vote, which takes no sync.
 *   <li>A node does not stand itself while it stores a vote, nor for a second after.
 *   <li>A leader whose vote came late is as patient with replies to its entries, until both followers are known to be sound.
 * </ul>
 *
 * <p>Safe for any thread.
 */
final class SlowVoteTimeoutPolicy {
    /** Ratis's shortest election timeout. */
    private static final long USUAL_MILLIS = 1_000;

    private static final long GRACE_MILLIS = 100;

    private static final long LONGEST_WAIT_MILLIS = 15_000;

    /** A term's first entry begins a file, and so takes more syncs than a vote. */
    private static final int VOTES_PER_ENTRY = 3;

    /** Enough for four syncs of 5 s, beyond which a disk counts as hung. */
    private static final long MOST_EXTRA_MILLIS = 20_000;

    interface Call {
        RequestVoteReplyProto make() throws IOException;
    }

    private final AtomicReference<@Nullable String> awaitedVoter = new AtomicReference<>();
    private final AtomicInteger votesInHand = new AtomicInteger();
    private volatile long mayStandAtNanos = System.nanoTime();
    private volatile long leadersExtraMillis;

    boolean isVoteAwaited() {
        return awaitedVoter.get() != null;
    }

    long leadersExtraMillis() {
        return leadersExtraMillis;
    }

    void onFollowersSound() {
        leadersExtraMillis = 0;
    }

    boolean mayStand() {
        return votesInHand.get() == 0 && System.nanoTime() - mayStandAtNanos >= 0;
    }

    /** Answers another node's request for a vote. */
    RequestVoteReplyProto answer(Call vote) throws IOException {
        votesInHand.incrementAndGet();
        try {
            RequestVoteReplyProto reply = vote.make();
            if (reply.getServerReply().getSuccess()) {
                mayStandAtNanos = System.nanoTime() + MILLISECONDS.toNanos(USUAL_MILLIS);
            }
            return reply;
        } finally {
            votesInHand.decrementAndGet();
        }
    }

    /** Sends this node's request for a vote or a pre-vote. */
    RequestVoteReplyProto ask(RequestVoteRequestProto request, Call call) throws IOException {
        String voter = request.getServerRequest().getReplyId().toStringUtf8();
        if (request.getPreVote()) {
            RequestVoteReplyProto reply = call.make();
            if (reply.getServerReply().getSuccess()) {
                awaitedVoter.set(voter);
            }
            return reply;
        }
        if (!voter.equals(awaitedVoter.get())) {
            return askBriefly(call);
        }
        try {
            return askPatiently(call);
        } finally {
            awaitedVoter.set(null);
        }
    }

    /** Each call has a deadline of 3 s. A node that is asked again gives the same answer. */
    private RequestVoteReplyProto askPatiently(Call call) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                RequestVoteReplyProto reply = call.make();
                long millis = millisSince(startNanos);
                leadersExtraMillis = millis < USUAL_MILLIS ? 0 : Math.min(VOTES_PER_ENTRY * millis, MOST_EXTRA_MILLIS);
                return reply;
            } catch (SocketTimeoutException e) {
                if (millisSince(startNanos) >= LONGEST_WAIT_MILLIS) {
                    throw e;
                }
            }
        }
    }

    /** A paused node must not draw out a split vote, so this ends soon after the awaited voter has refused. */
    private RequestVoteReplyProto askBriefly(Call call) throws IOException {
        long startNanos = System.nanoTime();
        var reply = new FutureTask<>(call::make);
        Thread.ofPlatform().daemon().name("log-vote").start(reply);
        while (true) {
            try {
                return reply.get(GRACE_MILLIS, MILLISECONDS);
            } catch (TimeoutException e) {
                if (!isVoteAwaited() || millisSince(startNanos) >= USUAL_MILLIS) {
                    throw new IOException("no vote came", e);
                }
            } catch (ExecutionException e) {
                throw new IOException("no vote came", e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    private static long millisSince(long nanos) {
        return NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
