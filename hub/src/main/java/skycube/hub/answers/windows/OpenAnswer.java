package skycube.hub.answers.windows;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.wire.FreshnessBudget;

/** Holds the answer that one window's readers get until it is final, and the readers who wait for one. */
public final class OpenAnswer {
    /** In a long outage there are thousands of windows, and each answer pins its window's keys. */
    private static final long FORGET_MILLIS = 30_000;

    /** A reader waits this long for an answer that is kept back, which covers the sites' next reports or a copy. */
    private static final long READER_WAIT_MILLIS = 5_000;

    /**
     * Once an answer names more than a few sites as missing, its streams hear of further ones in batches. A hub that is behind would
     * otherwise publish each answer anew for every site. A reader who asks is always told at once.
     */
    private static final int FEW_SITES = 10;

    private static final long NAMING_MILLIS_PER_SITE = 100;

    private record Reader(@Nullable AnswerProvenance after, long since, CompletableFuture<AnswerReply> reply) {}

    /** What has become of the newest evaluation. Each new one can lead from any of these states to any other. */
    private sealed interface State {}

    /** Readers have it, unless there has been none or it was forgotten. */
    private record Published() implements State {}

    /** It waits for the sites' replies to sharpen it, and readers have the answer before it. */
    private record Delayed(AnswerVersion next, PublishDelay delay) implements State {}

    /** The {@code ShowPolicy} forbids showing it, and readers have nothing. */
    private record KeptBack(Hold hold) implements State {}

    private final PendingAnswer pending;
    private final List<Reader> readers = new ArrayList<>();

    /** The followers that came after the answer that readers have was published, and have not been shown it. */
    private final List<Consumer<AnswerVersion>> newFollowers = new ArrayList<>();

    private State state = new Published();
    private @Nullable AnswerVersion shown;
    private long shownAt;
    /** That of the answer before the one that is shown. A client that polls may still have it. */
    private long replacedStaleSince = Now.LONG_AGO;

    private long readAt = Now.LONG_AGO;

    /** When it was last seen to lack only sites that were out of reach. Their backlog is under no limit of 15 s. */
    private long arrearsAt = Now.LONG_AGO;

    OpenAnswer(PendingAnswer pending) {
        this.pending = pending;
    }

    /** The answer that readers have, if nothing has happened that it lacks. */
    public Optional<AnswerVersion> current() {
        return pending.schedule().isCurrent() && !isDelayed() ? Optional.ofNullable(shown) : Optional.empty();
    }

    public boolean isDelayed() {
        return state instanceof Delayed;
    }

    /** The newest answer, while it waits for the sites' replies to sharpen it. */
    public Optional<Answer> delayed(Now now) {
        return state instanceof Delayed delayed
                ? Optional.of(delayed.next.asOf(now).answer())
                : Optional.empty();
    }

    /** Whether it has an answer, shown or delayed. */
    boolean isMade() {
        return shown != null || isDelayed();
    }

    /** Whether first readers wait, and the only answer lacks some site's reply to them. */
    boolean awaitsWaking() {
        return state instanceof Delayed delayed && delayed.delay.awaitsWaking();
    }

    /** The elapsed time at which such first readers began to wait. Without them it is the present. */
    public long awaitedSince(Now now) {
        return awaitsWaking() ? pending.sharedPlan().watch().wokeAt() : now.elapsed();
    }

    public boolean isKeptBack() {
        return state instanceof KeptBack;
    }

    public boolean hasReaders() {
        return !readers.isEmpty();
    }

    /** Whether a reader waits, or has been here lately and is likely to come again. */
    public boolean isRead(Now now) {
        return hasReaders() || now.since(readAt) < FreshnessBudget.LIMIT_MILLIS;
    }

    /** The elapsed time at which {@link #poll} may have something new to show. */
    public long changesAt(Now now) {
        if (isDelayed()) {
            return now.elapsed();
        }
        if (shown == null || shown.freshness().endsAt() == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        long delayMillis = NAMING_MILLIS_PER_SITE * (shown.answer().missing().size() - FEW_SITES);
        return shown.freshness().endsAt() + Math.clamp(delayMillis, 0, FreshnessBudget.EVALUATION_GAP_MILLIS);
    }

    /** Whether the answer that readers have is exact. */
    public boolean wasExact() {
        return shown != null && shown.answer().exact();
    }

    public boolean isRunningOut(Now now) {
        return shown != null && PublishDelay.isRunningOut(shown.staleSince(), now);
    }

    /** Whether the next answer could be delayed until that elapsed time. */
    public boolean canBeHeldUntil(long elapsed) {
        return shown == null || PublishDelay.lastMomentFor(shown.staleSince()) >= elapsed;
    }

    /** Whether it has been seen to lack only sites that were out of reach. */
    private boolean isInArrears() {
        return arrearsAt != Now.LONG_AGO;
    }

    /** The sum over the answers that it keeps. */
    public long keptBytes(ToLongFunction<AnswerVersion> bytesOf) {
        return (shown == null ? 0 : bytesOf.applyAsLong(shown))
                + (state instanceof Delayed delayed ? bytesOf.applyAsLong(delayed.next) : 0);
    }

    /** A followed answer is kept fresh, so a reader need not wait for a new one. */
    CompletableFuture<AnswerReply> read(@Nullable AnswerProvenance after, Now now) {
        nameOverdueSites(now);
        readAt = now.elapsed();
        var reader = new Reader(after, now.elapsed(), new CompletableFuture<>());
        if (shown != null && (current().isPresent() || (pending.isFollowed() && shown.follows(after)))) {
            reply(reader, shown, now);
        } else {
            readers.add(reader);
            if (!pending.schedule().isEvaluating() && !isDelayed()) {
                pending.touch();
            }
        }
        return reader.reply;
    }

    /**
     * Has a follower that has just come shown the present answer. If that lacks news, the follower gets the next one when that is
     * published. If the next one is delayed, it gets the one that all others have meanwhile.
     */
    public void showTo(Consumer<AnswerVersion> follower) {
        current().ifPresentOrElse(follower, () -> {
            if (shown != null) {
                newFollowers.add(follower);
            }
            pending.touch();
        });
    }

    /** A reader waits for an answer that follows that revision. */
    public void await(AnswerProvenance after, Now now) {
        if (after.isFinal()) {
            pending.inquiry().onReaderHadFinal(now);
        }
        if (shown != null) {
            pending.missedFrames().await(shown, after, now);
        }
    }

    /** Readies a result for {@link #offer}. Workers may call it while the hub's thread waits for them. */
    public AnswerVersion inSuccession(AnswerVersion result) {
        AnswerVersion latest = state instanceof Delayed delayed ? delayed.next : shown;
        return latest == null ? result : result.remembering(latest);
    }

    /** Shows the result, or holds it back for a time that depends on how loose its bounds are. */
    void offer(AnswerVersion evaluated, WindowSites windowSites, Blur blur, LinkConditions links, Now now) {
        PlanWatch watch = pending.sharedPlan().watch();
        AnswerVersion result = watch.withSilentSitesOverdue(evaluated, windowSites, now);
        Delayed earlier = state instanceof Delayed delayed ? delayed : null;
        if (isInArrears() && windowSites.hasOpenReportAfter(arrearsAt)) {
            arrearsAt = Now.LONG_AGO;
        }
        PublishDelay delay = earlier != null ? earlier.delay : newDelay(now);
        if (!windowSites.unreachable().isEmpty() && windowSites.isSettled()) {
            arrearsAt = now.elapsed();
        }
        delay.onEvaluated(blur, earlier == null || !earlier.next.revision().covers(result.revision()), links, now);
        if (shown == null && now.elapsed() < watch.firstAnswerDueAt()) {
            delay.onFirstReaders(watch.firstAnswerDueAt(), watch.awaitsSites(windowSites));
        }
        state = new Delayed(result, delay);
        // The 15 s come before narrow bounds, but the backlog of a site that has just returned is not under them.
        boolean bringsSitesBack = shown != null
                && delay.isOutOfTime(now)
                && shown.freshness().hasNamedSites()
                && !result.freshness().hasEnded(now);
        if (bringsSitesBack || delay.isOver(now)) {
            release(now);
        }
    }

    void keepBack(Hold hold) {
        shown = null;
        state = new KeptBack(hold);
    }

    /** Whatever kept the answer back is over. Those who wait are given the last answer, if there is one. */
    void serveLastAnswer(Now now) {
        state = isKeptBack() ? new Published() : state;
        if (shown != null) {
            serveReaders(shown, now);
            serveNewFollowers();
        }
    }

    /** Drops the answers without showing one that is delayed. */
    void forget() {
        shown = null;
        state = isDelayed() ? new Published() : state;
    }

    /** Shows the newest answer if it was delayed, and then lets go of it. */
    void evict(Now now) {
        release(now);
        shown = null;
        pending.sharedPlan().withdraw(pending.window());
    }

    void poll(Now now) {
        if (changesAt(now) <= now.elapsed()) {
            nameOverdueSites(now);
        }
        switch (state) {
            case KeptBack(Hold hold) -> {
                while (hasReaders() && now.since(readers.getFirst().since) >= READER_WAIT_MILLIS) {
                    readers.removeFirst().reply.complete(hold.asReply());
                }
            }
            case Delayed delayed -> {
                PublishDelay delay = delayed.delay;
                boolean hasWaited = delay.hasWaited(now)
                        || (hasReaders() && now.since(readers.getFirst().since) >= FreshnessBudget.FIRST_READER_MILLIS);
                if (delay.isOver(now) || (shown == null && hasReaders() && hasWaited)) {
                    release(now);
                } else if (hasWaited || PublishDelay.leavesNoTimeToWait(replacedStaleSince, now)) {
                    serveLastAnswer(now);
                } else {
                    serveNewFollowers();
                }
            }
            case Published _ -> {}
        }
        if (now.since(shownAt) > FORGET_MILLIS) {
            shown = null;
        }
    }

    /** Gives each reader who waits the outcome for the revision that it has seen. */
    void dismissReaders(Function<Optional<AnswerProvenance>, AnswerReply> outcome) {
        readers.forEach(reader -> reader.reply.complete(outcome.apply(Optional.ofNullable(reader.after))));
        readers.clear();
    }

    private PublishDelay newDelay(Now now) {
        long staleSince = shown == null ? Now.LONG_AGO : shown.staleSince();
        return new PublishDelay(isInArrears() ? now.elapsed() : staleSince, now);
    }

    /** An answer that has grown too old makes way for the one that is delayed, or else says so. */
    private void nameOverdueSites(Now now) {
        if (shown == null || !shown.freshness().hasEnded(now)) {
            return;
        }
        if (isDelayed()) {
            release(now);
        } else {
            shown = shown.asOf(now);
            publish(shown);
        }
    }

    private void release(Now now) {
        if (state instanceof Delayed delayed) {
            AnswerVersion result = delayed.next.asOf(now);
            state = new Published();
            replacedStaleSince = shown == null ? Now.LONG_AGO : shown.staleSince();
            shown = result;
            shownAt = now.elapsed();
            publish(result);
            serveReaders(result, now);
        }
    }

    private void publish(AnswerVersion result) {
        newFollowers.clear();
        pending.sharedPlan().publish(result);
    }

    private void serveNewFollowers() {
        List<Consumer<AnswerVersion>> waiting = List.copyOf(newFollowers);
        newFollowers.clear();
        if (shown instanceof AnswerVersion last && pending.isOpen()) {
            waiting.forEach(follower -> follower.accept(last));
        }
    }

    private void serveReaders(AnswerVersion result, Now now) {
        List<Reader> waiting = List.copyOf(readers);
        readers.clear();
        waiting.forEach(reader -> reply(reader, result, now));
    }

    private void reply(Reader reader, AnswerVersion result, Now now) {
        if (result.follows(reader.after)) {
            reader.reply.complete(new AnswerReply.Found(result.answer()));
        } else {
            await(requireNonNull(reader.after), now);
            reader.reply.complete(new AnswerReply.NotYet("this hub has not yet caught up with that revision"));
        }
    }
}
