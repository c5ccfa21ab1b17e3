package skycube.site.log.raft;

import java.time.Duration;

/** Watches Ratis's elections through the replies to this node's own requests for votes. Safe for any thread. */
final class ElectionWatch {
    /** A candidate sends a request every few seconds, apart from the time that it takes to store its term. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

    private volatile long wonTerm;
    private volatile long activeAtNanos = System.nanoTime();

    void onAsking() {
        activeAtNanos = System.nanoTime();
    }

    /** With its own, one vote is a majority. */
    synchronized void onVoteGranted(long term) {
        wonTerm = Math.max(wonTerm, term);
    }

    /** Ratis makes a candidate the leader without checking that it is still in the term that it won. */
    void requireWon(long term) {
        if (term != wonTerm) {
            throw new IllegalStateException("Ratis made this node the leader of term " + term
                    + ", but it won only term " + wonTerm + ". Nothing is lost: start it again");
        }
    }

    /** A candidate that fails to store its term stays one, and never asks for a vote again. Call it often. */
    boolean isStuck(boolean isCandidate, long nowNanos) {
        if (!isCandidate) {
            activeAtNanos = nowNanos;
        }
        return nowNanos - activeAtNanos > LONGEST_SILENCE.toNanos();
    }
}
