package skycube.site.log.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import skycube.cube.Batch;
import skycube.cube.Now;
import skycube.cube.Span;

/**
 * When the leader may seal. A slice is due once the lateness has passed since its end, unless it is held so that a
 * failure does not make punctual records late:
 *
 * <ul>
 *   <li>for 25 s after a quorum returns, which includes every change of leader, and after the time was in doubt;
 *   <li>for 15 s after a node becomes unreachable, from that moment on;
 *   <li>by 11 s for as long as a node is away or does not serve, and 11 s beyond, since any producer may be waiting for it;
 *   <li>by 22 s for 22 s when another node fails next, since a producer may meet both failures;
 *   <li>for a request that has reached a node but not yet the log, up to 15 s;
 *   <li>for a batch that is committed, until it is applied and so its producer is known;
 *   <li>for a named producer without a lease that has not got past it yet, as {@link Progress} decides. Time for which the site
 *       itself keeps the receipts waiting is not counted against it.
 * </ul>
 *
 * <p>These holds guess at producers that do not say how far they have sent. One that does is held for by {@link Leases} alone.
 *
 * <p>Each term of a leader has a policy of its own. The {@code wall} of every {@link Now} is the {@link SiteClock}'s.
 * Not safe for several threads.
 */
public final class SealPolicy {
    /** Gives a record that was sent just in time this long to reach a node. */
    static final long MARGIN_MILLIS = 250;

    /** A producer tries another node at least every 10 s, and may need two tries to find one that is up. */
    static final long QUORUM_HOLD_MILLIS = 25_000;

    static final long HOLD_MILLIS = 15_000;

    /** The 10 s that a producer may spend on one node, and one for the next to get its batch. */
    private static final long RETRY_MILLIS = 11_000;

    /**
     * An unknown producer's first hold is shortened by however much it lags beyond this. Otherwise a series of new
     * producers could hold a slice for 34 s.
     */
    private static final long STRANGER_LAG_MILLIS = 8_000;

    /** The policy is polled many times a second, so a longer gap means that this node was paused. */
    private static final long PAUSE_MILLIS = 1_500;

    /** Within one term, a loss of the quorum that is shorter than this counts only as one node's failure. */
    private static final long BLIP_MILLIS = 5_000;

    /**
     * Slow receipts excuse a producer's standstill for at most this long. Otherwise one that has stopped could hold the
     * seal through a whole overload.
     */
    private static final long MAX_EXCUSED_MILLIS = 120_000;

    private static final int SAMPLE_SIZE = 64;

    private record Hold(long untilElapsed, long limit) {}

    private final Map<String, Progress> producers = new LinkedHashMap<>();
    private final List<Hold> holds = new ArrayList<>();
    private final FollowerAbsences absences = new FollowerAbsences();
    private final long termSince;
    private long latenessMillis;
    private long quorumSince;
    private long quorumSeenAt;
    private long drainedAt = Now.LONG_AGO;
    private long nodeAwayAt = Now.LONG_AGO;
    private long secondFailureAt = Now.LONG_AGO;
    private long receiptsWaitedAt = Now.LONG_AGO;
    private long awaitedIndex = Long.MIN_VALUE;
    private long awaitedSince;
    private long unappliedMillis;
    private long appliedAsOf;
    private int reachableBefore;
    private boolean wasClockInDoubt;
    private long settledBefore = Long.MAX_VALUE;
    private SiteDrain drain = SiteDrain.NONE;

    /** @param isNewSite whether nothing was ever sealed, so that no failure can have held anybody up */
    public SealPolicy(long latenessMillis, boolean isNewSite, Now now) {
        this.latenessMillis = latenessMillis;
        this.quorumSince = isNewSite ? Now.LONG_AGO : now.elapsed();
        this.quorumSeenAt = now.elapsed();
        this.termSince = now.elapsed();
        this.awaitedSince = now.elapsed();
    }

    /** Whether a request of that age still holds the seal. */
    public static boolean holdsFor(long ageMillis) {
        return ageMillis < HOLD_MILLIS;
    }

    /**
     * Whether the clock alone makes a slice due at about this moment, so that fresh news of the nodes is worth having.
     */
    public static boolean isSliceFallingDue(long latenessMillis, Now now) {
        return Math.floorMod(now.wall() - latenessMillis - MARGIN_MILLIS, Span.SLICE_MILLIS) < MARGIN_MILLIS;
    }

    public void setLateness(long millis) {
        latenessMillis = millis;
    }

    public void setDrain(SiteDrain newest) {
        drain = newest;
    }

    /** Each request that reached any node longer ago than this is known to have its outcome. */
    public void onUnsettled(long ageMillis, Now now) {
        settledBefore = now.wall() - ageMillis;
    }

    /** A node is in reach but does not serve. That is no failure in a term's first seconds, in which all nodes catch up. */
    public void onNodeRefusing(Now now) {
        if (now.since(termSince) > BLIP_MILLIS) {
            nodeAwayAt = now.elapsed();
        }
    }

    /**
     * Call it before each poll. While one of two clocks is far behind, the site refuses punctual records, and its seal stands still.
     * It must not leap over their backlog when the time is known again.
     */
    public void onClock(boolean mayBeFarBehind, Now now) {
        quorumSince = wasClockInDoubt && !mayBeFarBehind ? now.elapsed() : quorumSince;
        wasClockInDoubt = mayBeFarBehind;
    }

    /** Call it before each poll for each follower that is out of reach or does not serve. */
    public void onFollowerAway(String node, Now now) {
        if (absences.beginsAfterAnother(node, RETRY_MILLIS, now) && now.since(termSince) > BLIP_MILLIS) {
            secondFailureAt = now.elapsed();
            producers.values().forEach(progress -> progress.excuse(RETRY_MILLIS, now));
        }
    }

    /** Call it before each poll, with the indexes of the last entry that is applied and the last that is committed. */
    public void onApplied(long applied, long committed, Now now) {
        if (applied >= awaitedIndex) {
            appliedAsOf = applied >= committed ? now.elapsed() : awaitedSince;
            awaitedIndex = committed;
            awaitedSince = now.elapsed();
        }
        unappliedMillis = now.since(appliedAsOf);
    }

    /** Committed batches have waited for their receipts for so much longer, as they do while the cube is behind. */
    public void onReceiptsWaiting(long millis, Now now) {
        receiptsWaitedAt = now.elapsed();
        producers.values().forEach(progress -> progress.excuse(millis, now));
    }

    /** A named producer's batch was committed. */
    public void onBatch(String producer, Batch batch, Now now) {
        OptionalLong typical = typicalTime(batch, now.wall() + latenessMillis);
        Progress known = producers.get(producer);
        if (known != null && known.takesForStrays(typical.isEmpty(), now)) {
            return;
        }
        long reached = Math.min(now.wall(), typical.orElse(now.wall()));
        boolean excused = !holds.isEmpty() || isQuorumNew(now);
        boolean wasKeptWaiting = now.since(receiptsWaitedAt) < PAUSE_MILLIS
                && now.wall() - reached < MAX_EXCUSED_MILLIS + unappliedMillis;
        // An unknown producer that is far behind holds nothing, or a stream of new names could hold the seal for ever.
        if (excused || wasKeptWaiting || known != null || now.wall() - reached <= latenessMillis + HOLD_MILLIS) {
            Progress progress = producers.computeIfAbsent(producer, _ -> new Progress());
            progress.advance(reached, latenessMillis, excused, now);
            if (known == null && !excused && !wasKeptWaiting) {
                progress.renewedAt -= Math.max(0, now.wall() - reached - latenessMillis - STRANGER_LAG_MILLIS);
            }
        }
    }

    /**
     * The time before which all may be sealed now: a multiple of a slice, and {@code sealedBefore} if nothing is due.
     * Call it at least once a second.
     *
     * @param reachable how many of the other two nodes have answered lately
     */
    public long poll(long sealedBefore, int reachable, Now now) {
        noticeFailures(reachable, now);
        producers.values().removeIf(progress -> progress.hasFallenSilent(now));
        if (drain.whyNoBatchIsSaved(sealedBefore).isPresent()) {
            quorumSince = now.elapsed(); // However short the drain is, a backlog follows it.
            drainedAt = now.elapsed();
        }
        if (reachable == 0 || isQuorumNew(now)) {
            return sealedBefore;
        }
        // A request that a drain refuses is never settled, and its producer gets no further than the drain's start.
        boolean isRefusing = sealedBefore < drain.marksBefore();
        long awaitedBefore = isRefusing ? drain.from() - Span.SLICE_MILLIS : Long.MAX_VALUE;
        long limit =
                Math.min(now.wall() - unappliedMillis, isRefusing ? Long.MAX_VALUE : settledBefore) - MARGIN_MILLIS;
        if (now.since(nodeAwayAt) < RETRY_MILLIS) {
            limit = Math.min(limit, now.wall() - RETRY_MILLIS);
        }
        if (now.since(secondFailureAt) < 2 * RETRY_MILLIS) {
            limit = Math.min(limit, now.wall() - 2 * RETRY_MILLIS);
        }
        for (Hold hold : holds) {
            limit = Math.min(limit, hold.limit());
        }
        for (Progress progress : producers.values()) {
            if (progress.reached >= sealedBefore && progress.reached < awaitedBefore && !progress.hasLapsed(now)) {
                limit = Math.min(limit, progress.reached + progress.usualLag);
            }
        }
        return Math.max(sealedBefore, Span.sliceOf(limit - latenessMillis));
    }

    /** Whether a drain is under way, or has ended so lately that its producers may not be back. No lease falls silent or runs out then. */
    public boolean excusesLeases(long sealedBefore, Now now) {
        return drain.isUnderWay(sealedBefore) || now.since(drainedAt) < QUORUM_HOLD_MILLIS;
    }

    /** The hold lasts until the batches that came during it have been applied. */
    private boolean isQuorumNew(Now now) {
        return now.since(quorumSince) - unappliedMillis < QUORUM_HOLD_MILLIS;
    }

    private void noticeFailures(int reachable, Now now) {
        holds.removeIf(hold -> now.elapsed() >= hold.untilElapsed());
        long gap = now.since(quorumSeenAt);
        if (gap > BLIP_MILLIS) {
            quorumSince = now.elapsed();
        } else if (gap > PAUSE_MILLIS || reachable < reachableBefore) {
            // The node failed a little before that was noticed.
            holds.add(new Hold(now.elapsed() + HOLD_MILLIS, now.wall() - gap - 2 * PAUSE_MILLIS));
        }
        quorumSeenAt = reachable > 0 ? now.elapsed() : quorumSeenAt;
        nodeAwayAt = reachable < 2 ? now.elapsed() : nodeAwayAt;
        secondFailureAt = reachable == 0 && absences.isAnyLongAway(now) ? now.elapsed() : secondFailureAt;
        reachableBefore = reachable;
    }

    /**
     * The upper quartile of a sample, which late records cannot move far. Those from the future say nothing of a
     * backlog and are left out, and if they are most of the batch it has no typical time.
     */
    private static OptionalLong typicalTime(Batch batch, long futureFrom) {
        int size = Math.min(SAMPLE_SIZE, batch.size());
        long[] sample = IntStream.range(0, size)
                .mapToLong(i -> batch.times()[(int) ((long) i * batch.size() / size)])
                .filter(time -> time < futureFrom)
                .sorted()
                .toArray();
        return 2 * sample.length <= size ? OptionalLong.empty() : OptionalLong.of(sample[3 * sample.length / 4]);
    }

    /**
     * How far a producer without a lease has got, as its records' times suggest. It holds the seal for 15 s after it last kept
     * up, first fell behind, gained a second on the clock, or advanced in the first minutes after a failure.
     * Its lag is finite, so one that stays behind holds the seal for a bounded time only.
     */
    private static final class Progress {
        private static final long GAIN_MILLIS = 1_000;

        /**
         * Receipts may be too slow for a producer to gain on the clock, so for this long after a failure it need only
         * advance.
         */
        private static final long RECOVERY_MILLIS = 300_000;

        private static final int STRAY_BATCHES = 3;

        private long reached;
        private int futureBatches;
        private long leastLag;

        /** The part of its lag that is no backlog. The lateness allows for it, so it holds no seal. */
        private long usualLag;

        /** The least lag since {@link #steadySince}, and the one that it had then. */
        private long leastSteadyLag;

        private long firstSteadyLag = Long.MAX_VALUE;
        private long steadySince;
        private long renewedAt;
        private long heardAt;
        private long advancedAt;
        private long putBehindAt = Now.LONG_AGO;
        /** How long it has waited for receipts since it was last heard. */
        private long receiptWaitMillis;

        /**
         * A few batches dated in the future may be outliers amid a backlog. Many in a row mean that the producer's
         * clock is ahead.
         */
        boolean takesForStrays(boolean isFromFuture, Now now) {
            heardAt = now.elapsed();
            futureBatches = isFromFuture ? Math.min(futureBatches, STRAY_BATCHES) + 1 : 0;
            return isFromFuture && futureBatches <= STRAY_BATCHES;
        }

        void advance(long time, long latenessMillis, boolean excused, Now now) {
            heardAt = now.elapsed();
            receiptWaitMillis = 0;
            advancedAt = time > reached ? now.elapsed() : advancedAt;
            reached = Math.max(reached, time);
            long lag = now.wall() - reached;
            learnUsualLag(Math.max(0, lag), excused || lag > latenessMillis, now);
            putBehindAt = lag <= latenessMillis ? Now.LONG_AGO : excused ? now.elapsed() : putBehindAt;
            boolean isRecovering = advancedAt == now.elapsed() && now.since(putBehindAt) < RECOVERY_MILLIS;
            if (excused
                    || isRecovering
                    || leastLag <= latenessMillis
                    || lag <= Math.max(latenessMillis, leastLag - GAIN_MILLIS)) {
                leastLag = lag;
                renewedAt = now.elapsed();
            }
        }

        /** A backlog shrinks, so a lag counts as usual once it has stayed within the lateness for 15 s, without shrinking. */
        private void learnUsualLag(long lag, boolean mayBeBacklog, Now now) {
            if (mayBeBacklog || lag <= firstSteadyLag - GAIN_MILLIS) {
                firstSteadyLag = mayBeBacklog ? Long.MAX_VALUE : lag;
                leastSteadyLag = lag;
                steadySince = now.elapsed();
            }
            leastSteadyLag = Math.min(leastSteadyLag, lag);
            usualLag = now.since(steadySince) >= HOLD_MILLIS ? leastSteadyLag : Math.min(usualLag, lag);
        }

        /** It can neither be heard nor gain on the clock while it waits for a receipt, or for a node that has failed. */
        void excuse(long millis, Now now) {
            if (!hasLapsed(now) && now.since(advancedAt) < MAX_EXCUSED_MILLIS) {
                receiptWaitMillis += millis;
                leastLag = Math.max(leastLag, now.wall() - reached);
                renewedAt = now.elapsed();
            }
        }

        boolean hasFallenSilent(Now now) {
            return now.since(heardAt) >= HOLD_MILLIS + receiptWaitMillis;
        }

        boolean hasLapsed(Now now) {
            return now.since(renewedAt) >= HOLD_MILLIS;
        }
    }
}
