package skycube.hub.alerts;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.JudgedWindows;
import skycube.wire.QueryDefinition;

/**
 * Has workers run one rule's {@link RuleState}, one task at a time, and passes on what it decides. The hub's thread only puts
 * answers into the inbox, and a rule without news costs nothing. Safe for any thread.
 */
final class RuleRunner {

    /** What all rules share. */
    record Parts(
            Alerting.Workers workers,
            AlertStore store,
            AlertOutbox outbox,
            AlertIndex index,
            Supplier<RuleEvaluationContext> hub,
            Supplier<Now> clock,
            FailureBoundary failures) {}

    private record LeadIn(QueryDefinition definition, Answer answer) {}

    private final String owner;
    private final String name;
    private final RuleHistory history;
    private final Parts parts;
    private final AnswerInbox inbox;
    /** The windows whose final answers were copied from the other hub, until they are judged. */
    private final Set<Span> copied = ConcurrentHashMap.newKeySet();

    /** The answers of {@linkplain LeadInWindows lead-in windows} that it has yet to judge. */
    private final Queue<LeadIn> leadIns = new ConcurrentLinkedQueue<>();

    /** The newest definition. */
    private volatile QueryDefinition query;

    private final RuleProgress progress;
    /** See {@link RuleProgress#takeUnsaved}. It is from before the hub's start. */
    private final OptionalLong judgedBefore;

    /** The start of the window whose answer the running task has, or else the greatest long. */
    private long judging = Long.MAX_VALUE;
    /** The start of the oldest window that was taken back from the other hub, until a task has told the state. */
    private OptionalLong takenBack = OptionalLong.empty();

    /** What the other hub may be told. */
    private JudgedWindows delivered = JudgedWindows.NONE;

    private @Nullable MissedFinalsFollower replay;
    private boolean isScheduled;
    private boolean isWoken;
    /** Only the hub's thread touches it. */
    private boolean hasFollowed;

    private boolean hasRun;
    private volatile boolean isClosed;
    private volatile boolean awaitsExplanation;
    private volatile OptionalLong resumesIn;

    /** Only the running task touches these two. The first task loads the state. */
    private @Nullable RuleState state;

    private long savedFingerprint;

    /** @param resumesIn see {@link StoredRuleState#resumesIn} */
    RuleRunner(
            String owner,
            String name,
            QueryDefinition query,
            AnswerFeed feed,
            OptionalLong resumesIn,
            OptionalLong judgedBefore,
            Parts parts) {
        this.judgedBefore = judgedBefore;
        progress = new RuleProgress(RuleHistory.windowsUpTo(query, feed.historyOf(query)), judgedBefore);
        history = new RuleHistory(name, feed, query);
        inbox = new AnswerInbox(history::windowsAt);
        this.query = query;
        this.resumesIn = resumesIn;
        this.owner = owner;
        this.name = name;

        this.parts = parts;
    }

    long queryId() {
        return query.queryId();
    }

    synchronized void followDefinition(QueryDefinition newest, AnswerFeed feed) {
        if (newest.id() != query.id()) {
            query = newest;
            progress.setWindows(RuleHistory.windowsUpTo(newest, feed.historyOf(newest)));
        }
    }

    String name() {
        return name;
    }

    /**
     * Has it shown the finals that it lacks after a break in its answers. Call it once it follows its query again. A wait runs only through windows that the rule has
     * seen, so it needs those that became final meanwhile. One that ended as the newest began may not have been final yet.
     */
    void replayMissedFinals(AnswerFeed feed, Now now) {
        OptionalLong unjudged = hasFollowed ? OptionalLong.empty() : unjudgedAtStart(feed);
        LongStream waitedOn = resumesIn.stream()
                .filter(_ -> query.alert().orElseThrow().forMillis() > 0)
                .map(end -> history.startOfTwoWindowsEndingAt(end));
        var follower = new MissedFinalsFollower(this, feed.time(now));
        long from = beginReplay(follower, LongStream.concat(unjudged.stream(), waitedOn));
        hasFollowed = true;
        if (from != Long.MAX_VALUE) {
            feed.follow(name, OptionalLong.of(from), follower, now);
        }
    }

    /** The finals up to the newest that was copied are the other hub's to judge. */
    private synchronized OptionalLong unjudgedAtStart(AnswerFeed feed) {
        if (judgedBefore.isEmpty()) {
            return feed.ownFinalsFrom(query);
        }
        long from = judgedBefore.getAsLong();
        long afterCopies = copied.stream()
                .mapToLong(
                        copy -> copy.start() + history.windowsAt(copy.start()).slide())
                .reduce(from, Math::max);
        RuleEvaluationContext hub = parts.hub().get().ofCopiedFinal();
        if (afterCopies > from && hub.twinMayNotHaveJudged()) {
            progress.onLeftToTwin(from, judged -> judged.finalsBefore() >= afterCopies, hub);
        }
        return OptionalLong.of(afterCopies);
    }

    /** It takes over what an earlier replay has left undone. */
    private synchronized long beginReplay(MissedFinalsFollower follower, LongStream starts) {
        replay = follower;
        progress.setReplayFrom(starts.reduce(progress.replayFrom(), Math::min));
        return progress.replayFrom();
    }

    /** @param before the greatest long once the replay has reached the present */
    synchronized void onReplayed(MissedFinalsFollower follower, long before) {
        if (follower.equals(replay)) {
            progress.setReplayFrom(before);
        }
    }

    /** See {@link AnswerFollower#onSettled}. */
    synchronized void onSettled(long before) {
        progress.setGivenBefore(before);
    }

    /** Whether the other hub has gone just after this one left it some windows. If so, the rule must follow its query anew. */
    synchronized boolean takeBackFromTwin(RuleEvaluationContext hub, long twinHeardAt) {
        OptionalLong oldest = progress.takeBack(hub, twinHeardAt);
        if (oldest.isPresent()) {
            replay = null;
            takenBack = LongStream.concat(takenBack.stream(), oldest.stream()).min();
        }
        return oldest.isPresent();
    }

    /** See {@link RuleProgress#takeUnsaved}. */
    synchronized OptionalLong takeUnsavedProgress() {
        return hasFollowed ? progress.takeUnsaved(Math.min(judging, inbox.oldestStart())) : OptionalLong.empty();
    }

    synchronized void onTwinJudged(JudgedWindows windows) {
        progress.onTwinJudged(windows);
    }

    /** Lets go of the pages that wait for an Alertmanager, as far as the other hub has delivered its own. */
    synchronized void leavePagesToTwin(Now now) {
        parts.outbox()
                .onTwinDelivered(
                        owner,
                        parts.hub().get().twinPresentSince(),
                        (end, sites) -> progress.twinJudged().covers(history.latestStartEndingAt(end), sites),
                        now);
    }

    /** The windows that it has judged, as of the last call at which every Alertmanager had taken all its pages. */
    synchronized JudgedWindows judgedAndDelivered() {
        if (hasFollowed) {
            JudgedWindows judged = progress.judged(Math.min(judging, inbox.oldestStart()));
            if (!judged.equals(delivered) && parts.outbox().hasDelivered(owner)) {
                delivered = judged;
            }
        }
        return delivered;
    }

    boolean isClosed() {
        return isClosed;
    }

    synchronized boolean hasRun() {
        return hasRun;
    }

    void onCopied(Span window) {
        copied.add(window);
    }

    synchronized void offer(Answer answer) {
        long dueAt = inbox.nextDueAt();
        inbox.add(answer);
        // A task must set the timer for an answer that is not due yet.
        isWoken |= inbox.nextDueAt() < dueAt;
        schedule();
    }

    Optional<LeadInWindows.Gap> gapAt(long time) {
        return history.gapAt(time);
    }

    void offerLeadIn(QueryDefinition definition, Answer answer) {
        leadIns.add(new LeadIn(definition, answer));
        wake();
    }

    /** Has it look at the time, although no answer has come. */
    synchronized void wake() {
        isWoken = true;
        schedule();
    }

    /** A site has said more of its overdue producers. */
    void onOverdueProducers() {
        if (awaitsExplanation) {
            wake();
        }
    }

    /** The rule is deleted, which resolves its alerts. */
    void close() {
        isClosed = true;
        wake();
    }

    private void schedule() {
        Answer next = isClosed ? null : inbox.peek(parts.hub().get().time());
        if (!isScheduled && (isWoken || next != null)) {
            isScheduled = true;
            boolean isLarge = next != null && AnswerInbox.isLarge(next);
            (isLarge ? parts.workers().large() : parts.workers().small()).execute(() -> run(next));
        }
    }

    private void run(@Nullable Answer peeked) {
        try {
            Answer answer = begin(peeked);
            if (isClosed) {
                forget(owner, parts);
                parts.failures().rules().remove(queryId());
                end();
            } else {
                step(answer);
            }
        } catch (RuntimeException | StackOverflowError failure) {
            // The alerts stay as they were, and the next answer is judged as usual.
            parts.failures().rules().add(queryId());
            parts.failures().report(FailureBoundary.Kind.RULE, name, failure);
            end();
        }
    }

    private synchronized @Nullable Answer begin(@Nullable Answer peeked) {
        isWoken = false;
        judging = peeked == null ? Long.MAX_VALUE : peeked.window().start();
        return peeked == null ? null : inbox.take(peeked);
    }

    private synchronized void end() {
        isScheduled = false;
        hasRun = true;
        judging = Long.MAX_VALUE;
        schedule();
    }

    private void step(@Nullable Answer answer) {
        RuleState current = state != null ? state : load();
        RuleEvaluationContext hub = parts.hub().get();
        current.setReturnedAt(hub.returnedAt());
        takeTakenBack()
                .ifPresent(start ->
                        current.onTakenBack(start + history.windowsAt(start).length()));
        while (leadIns.poll() instanceof LeadIn(QueryDefinition definition, Answer earlier)) {
            history.ruleFor(definition)
                    .ifPresent(rule ->
                            current.judge(rule, earlier, hub, parts.index().room()));
        }
        if (answer != null && history.ruleFor(answer).orElse(null) instanceof Rule rule) {
            boolean isCopy = answer.isFinal() && copied.remove(answer.window());
            judge(rule, answer, current, isCopy ? hub.ofCopiedFinal() : hub);
            parts.failures().rules().remove(queryId());
        } else {
            current.judgeExplained(hub, parts.index().room());
            current.fireDue(hub.time());
        }
        awaitsExplanation = current.awaitsExplanation();
        StoredRuleState stored = current.toStored();
        resumesIn = stored.resumesIn();
        if (stored.fingerprint() == savedFingerprint) {
            publish(current);
        } else {
            // What holds an alert is on disk before anybody hears of it, so no crash lets an older window resolve it.
            savedFingerprint = stored.fingerprint();
            parts.store().saveRule(owner, stored.toBytes(), parts.outbox(), () -> publish(current));
        }
    }

    private synchronized OptionalLong takeTakenBack() {
        OptionalLong oldest = takenBack;
        takenBack = OptionalLong.empty();
        return oldest;
    }

    private void judge(Rule rule, Answer answer, RuleState current, RuleEvaluationContext hub) {
        long window = answer.window().start();
        var coverage = new AnswerCoverageCheck(answer, rule, hub);
        Set<String> sites = coverage.sitesWithRecords();
        Predicate<JudgedWindows> isCovered = judged -> judged.covers(window, sites);
        boolean isJudgedByTwin = isCovered.test(twinJudged());
        current.judge(
                rule,
                answer,
                isJudgedByTwin ? hub.ofAnswerJudgedByTwin() : hub,
                parts.index().room());
        synchronized (this) {
            if (answer.rows().count() > 0 && !isJudgedByTwin && coverage.isMissed() && hub.twinMayNotHaveJudged()) {
                progress.onLeftToTwin(window, isCovered, hub);
            }
            if (coverage.isSettled() && answer.exact()) {
                progress.onJudgedSettled(window, answer.missing());
            }
        }
    }

    private synchronized JudgedWindows twinJudged() {
        return progress.twinJudged();
    }

    private void publish(RuleState current) {
        var alerts = new RuleAlerts(name, current.alerts(), current.more(), current.waitingFor());
        parts.index().put(owner, alerts, current.size(), Math.min(current.nextFiring(), nextDueAt()));
        parts.outbox()
                .setAlerts(
                        owner,
                        pagesOf(alerts),
                        current.rule().windows().length(),
                        current.rule().windows().slide(),
                        parts.clock().get());
        parts.outbox().withholdRenewals(owner, current.probablyOver());
        end();
    }

    private synchronized long nextDueAt() {
        return inbox.nextDueAt();
    }

    private RuleState load() {
        state = history.restore(
                parts.store().loadRule(owner),
                parts.outbox().firingOf(owner).stream().map(Alert::labels).collect(Collectors.toSet()));
        savedFingerprint = state.toStored().fingerprint();
        if (parts.hub().get().hasTwinCaughtUp()) {
            parts.outbox().restoreUnsaved(owner, state.alerts());
        }
        return state;
    }

    /** Resolves the alerts of a rule that is deleted, and drops all that is kept of it. */
    static void forget(String owner, Parts parts) {
        parts.index().remove(owner);
        parts.outbox().setFiring(owner, List.of(), parts.clock().get());
        parts.outbox().limitWaiting(owner, 0);
        parts.store().deleteRule(owner);
    }

    /** The alerts of a rule that has reached its limit say so to their receivers. */
    private static List<Alert> pagesOf(RuleAlerts rule) {
        return rule.alerts().stream()
                .map(alert -> rule.more() == 0 ? alert : withMore(alert, rule.more()))
                .toList();
    }

    private static Alert withMore(Alert alert, int more) {
        var annotations = new TreeMap<>(alert.annotations());
        annotations.put("more_alerts", Integer.toString(more));
        return new Alert(alert.labels(), alert.state(), annotations, alert.since(), alert.trueUntil(), alert.sites());
    }
}
