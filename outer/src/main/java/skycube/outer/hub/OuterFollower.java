package skycube.outer.hub;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/**
 * Follows the parts of a query for one follower of the whole. The hub's thread only notes which windows have changed. A thread of
 * its own makes their answers, in that order, and tries again where there is none yet, so that no final answer is skipped.
 */
final class OuterFollower {

    private static final long RETRY_MILLIS = 500;

    /** Each part announces its own final, and the follower is to get the whole one once. */
    private static final int FINALS_REMEMBERED = 4_096;

    private final StandingAnswerService standing;
    private final HubThreadCaller caller;
    private final QueryDefinition query;
    private final AnswerFollower follower;
    private final Optional<SharedAnswerFilter> reader;
    private final @Nullable String after;
    private final long joinedAt;

    /** By start, the newest answer of any part. The lock guards it, {@link #isWorking} and what is settled. */
    private final SequencedMap<Long, Answer> changed = new LinkedHashMap<>();

    private final ReentrantLock lock = new ReentrantLock();
    private final LinkedHashSet<Long> sentFinals = new LinkedHashSet<>();
    /** By start, the stand-in that was last sent for each window that still waits for its answer. */
    private final Map<Long, Answer> sentStandIns = new HashMap<>();
    /** By part, the start before which it has announced all its finals. */
    private final long[] settledBefore;

    private long reportedSettled = Long.MIN_VALUE;
    private boolean isWorking;
    private volatile boolean isOver;
    private long unfinishedFrom = Long.MAX_VALUE;

    OuterFollower(
            StandingAnswerService standing,
            HubThreadCaller caller,
            QueryDefinition query,
            @Nullable String after,
            AnswerFollower follower,
            Optional<SharedAnswerFilter> reader,
            long joinedAt) {
        this.reader = reader;
        this.joinedAt = joinedAt;
        this.standing = standing;
        this.caller = caller;
        this.query = query;
        this.after = after;
        this.follower = follower;
        settledBefore = new long[query.parts().size()];
        Arrays.fill(settledBefore, Long.MIN_VALUE);
    }

    /** It is for the hub's thread. */
    boolean follow(Hub hub, OptionalLong from) {
        List<QueryDefinition> parts = query.parts();
        boolean isKnown = false;
        lock.lock();
        try {
            isKnown = IntStream.range(0, parts.size())
                    .allMatch(part -> hub.followPart(
                            parts.get(part), from, PartAnswers.revisionOf(part, query, after), new PartFollower(part)));
            if (isKnown) {
                follower.onBegin(unfinishedFrom);
            }
            return isKnown;
        } finally {
            isOver = !isKnown;
            lock.unlock();
        }
    }

    private boolean isOpen() {
        return !isOver && follower.isOpen();
    }

    /** The follower has all finals before the time that every part has reached, but for the windows that still wait here. */
    private void reportSettled() {
        long byParts = LongStream.of(settledBefore).min().orElseThrow();
        long before = changed.keySet().stream().reduce(byParts, Math::min);
        if (before > reportedSettled) {
            reportedSettled = before;
            follower.onSettled(before);
        }
    }

    private void end(Runnable tell) {
        if (!isOver) {
            isOver = true;
            tell.run();
        }
    }

    private void work() {
        try {
            for (List<Answer> round = nextRound(); !round.isEmpty(); round = nextRound()) {
                boolean isAllSent = true;
                for (Answer part : round) {
                    isAllSent &= !isOpen() || trySend(part);
                }
                locked(this::reportSettled);
                caller.pause(isAllSent ? 0 : RETRY_MILLIS);
            }
        } catch (InterruptedException | RuntimeException | StackOverflowError e) {
            end(caller.reportIfUnexpected(Kind.STREAM, query.name(), e) ? follower::onFailure : follower::onDisconnect);
        }
    }

    private List<Answer> nextRound() {
        lock.lock();
        try {
            isWorking = isOpen() && !changed.isEmpty();
            return isWorking ? List.copyOf(changed.values()) : List.of();
        } finally {
            lock.unlock();
        }
    }

    /** Returns false if the window is to be tried again. One that will never have an answer is left out. */
    private boolean trySend(Answer part) throws InterruptedException {
        long start = part.window().start();
        try {
            if (!sentFinals.contains(start)) {
                WholeAnswer whole =
                        query.parts().size() == 1 ? standing.whole(query, List.of(part), reader) : readAllParts(start);
                if (whole.isStandIn()) {
                    sendStandIn(whole.answer());
                    return false;
                }
                send(whole.answer());
            }
        } catch (UnansweredException e) {
            if (e.reason() == UnansweredException.Reason.NOT_YET) {
                return false;
            }
        }
        sentStandIns.remove(start);
        locked(() -> changed.computeIfPresent(start, (_, newest) -> newest == part ? null : newest));
        return true;
    }

    private void locked(Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }

    /** The hub refuses {@code after} for every window but its own. */
    private WholeAnswer readAllParts(long start) throws InterruptedException {
        try {
            return standing.read(_ -> query, start, after, () -> reader);
        } catch (UnansweredException e) {
            if (e.reason() != UnansweredException.Reason.INVALID) {
                throw e;
            }
            return standing.read(_ -> query, start, null, () -> reader);
        }
    }

    /** A follower that came with a revision may have seen more of a window that had begun by then. */
    private void sendStandIn(Answer answer) {
        if (after != null && answer.window().start() <= joinedAt) {
            return;
        }
        Answer last = sentStandIns.put(answer.window().start(), answer);
        if (last == null
                || !last.revision().equals(answer.revision())
                || !last.missing().equals(answer.missing())) {
            send(answer);
        }
    }

    private void send(Answer answer) {
        if (answer.isFinal() && sentFinals.add(answer.window().start()) && sentFinals.size() > FINALS_REMEMBERED) {
            sentFinals.removeFirst();
        }
        follower.onAnswer(answer);
    }

    /** It runs on the hub's thread. */
    private final class PartFollower implements AnswerFollower {
        private final int part;

        PartFollower(int part) {
            this.part = part;
        }

        @Override
        public void onBegin(long start) {
            unfinishedFrom = Math.min(unfinishedFrom, start);
        }

        @Override
        public void onAnswer(Answer answer) {
            locked(() -> {
                changed.put(answer.window().start(), answer);
                if (!isWorking) {
                    isWorking = true;
                    caller.start(OuterFollower.this::work);
                }
            });
        }

        @Override
        public void onSettled(long before) {
            locked(() -> {
                if (before != settledBefore[part]) {
                    settledBefore[part] = before;
                    reportSettled();
                }
            });
        }

        @Override
        public boolean needsEveryPosition() {
            return follower.needsEveryPosition();
        }

        @Override
        public void onCopied(Span window) {
            follower.onCopied(window);
        }

        @Override
        public void onReplaced() {
            follower.onReplaced();
        }

        @Override
        public void onEnd() {
            end(follower::onEnd);
        }

        @Override
        public void onDisconnect() {
            end(follower::onDisconnect);
        }

        @Override
        public void onFailure() {
            end(follower::onFailure);
        }

        @Override
        public boolean isOpen() {
            return OuterFollower.this.isOpen();
        }
    }
}
