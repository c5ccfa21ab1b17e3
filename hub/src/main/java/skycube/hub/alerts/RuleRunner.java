package skycube.hub.alerts;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.wire.QueryDefinition;

/**
 * Has workers run one rule's {@link RuleState}, one task at a time, and passes on what it decides. The hub's thread only puts
 * answers into the inbox, and a rule without news costs nothing. Safe for any thread.
 */
final class RuleRunner {
    private static final Logger LOG = LoggerFactory.getLogger(RuleRunner.class);

    /** What all rules share. */
    record Parts(
            Alerting.Workers workers,
            AlertStore store,
            AlertOutbox outbox,
            AlertIndex index,
            Supplier<RuleEvaluationContext> hub,
            Supplier<Now> clock) {}

    private final String owner;
    private final String name;
    private final QueryDefinition query;
    private final Supplier<Rule> rule;
    private final Parts parts;
    private final AnswerInbox inbox = new AnswerInbox();
    /** The windows whose final answers were copied from the other hub, until they are judged. */
    private final Set<Span> copied = ConcurrentHashMap.newKeySet();

    private boolean isScheduled;
    private boolean isWoken;
    private boolean hasRun;
    private volatile boolean isClosed;
    private volatile boolean hasFollowed;
    private volatile OptionalLong resumesIn;

    /** Only the running task touches these two. The first task loads the state. */
    private @Nullable RuleState state;

    private long savedFingerprint;

    /**
     * @param rule a worker asks it once, since it compiles SQL
     * @param resumesIn see {@link StoredRuleState#resumesIn}
     */
    RuleRunner(
            String owner,
            String name,
            QueryDefinition query,
            Supplier<Rule> rule,
            OptionalLong resumesIn,
            Parts parts) {
        this.query = query;
        this.resumesIn = resumesIn;
        this.owner = owner;
        this.name = name;
        this.rule = rule;
        this.parts = parts;
    }

    String name() {
        return name;
    }

    /**
     * The start of the oldest window that it must be shown after a break in its answers. A wait runs only through windows that the rule has
     * seen, so it needs those that became final meanwhile. One that ended as the newest began may not have been final yet.
     * At first it also needs the finals that the hub made between its start and the rule's first turn.
     */
    OptionalLong replayFrom(AnswerFeed feed) {
        LongStream unseen = hasFollowed ? LongStream.empty() : feed.ownFinalsFrom(query).stream();
        LongStream waitedOn = resumesIn.stream()
                .filter(_ -> query.alert().orElseThrow().forMillis() > 0)
                .map(end -> Math.max(
                        query.windows().first(), end - 2 * query.windows().length()));
        return LongStream.concat(unseen, waitedOn).min();
    }

    void onFollowed() {
        hasFollowed = true;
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
        inbox.add(answer);
        schedule();
    }

    /** Has it look at the time, although no answer has come. */
    synchronized void wake() {
        isWoken = true;
        schedule();
    }

    /** The rule is deleted, which resolves its alerts. */
    void close() {
        isClosed = true;
        wake();
    }

    private void schedule() {
        Answer next = isClosed ? null : inbox.peek();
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
                end();
            } else {
                step(answer);
            }
        } catch (RuntimeException failure) {
            // The alerts stay as they were, and the next answer is judged as usual.
            LOG.error("The rule {} failed to judge an answer", name, failure);
            end();
        }
    }

    private synchronized @Nullable Answer begin(@Nullable Answer peeked) {
        isWoken = false;
        return peeked == null ? null : inbox.take(peeked);
    }

    private synchronized void end() {
        isScheduled = false;
        hasRun = true;
        schedule();
    }

    private void step(@Nullable Answer answer) {
        RuleState current = state != null ? state : load();
        RuleEvaluationContext hub = parts.hub().get();
        current.setReturnedAt(hub.returnedAt());
        if (answer != null) {
            boolean isCopy = answer.isFinal() && copied.remove(answer.window());
            current.judge(
                    answer, isCopy ? hub.ofCopiedFinal() : hub, parts.index().room());
        } else {
            current.fireDue(hub.time());
        }
        StoredRuleState stored = current.toStored();
        resumesIn = stored.resumesIn();
        if (stored.fingerprint() == savedFingerprint) {
            publish(current);
        } else {
            // What holds an alert is on disk before anybody hears of it, so no crash lets an older window resolve it.
            savedFingerprint = stored.fingerprint();
            parts.store().saveRule(owner, stored.toBytes(), () -> publish(current));
        }
    }

    private void publish(RuleState current) {
        var alerts = new RuleAlerts(name, current.alerts(), current.more());
        parts.index().put(owner, alerts, current.size(), current.nextFiring());
        parts.outbox()
                .setAlerts(
                        owner,
                        pagesOf(alerts),
                        query.windows().length(),
                        query.windows().slide(),
                        parts.clock().get());
        end();
    }

    private RuleState load() {
        Rule compiled = rule.get();
        state = parts.store()
                .loadRule(owner)
                .map(stored -> new RuleState(compiled, stored))
                .orElseGet(() -> new RuleState(compiled));
        savedFingerprint = state.toStored().fingerprint();
        return state;
    }

    /** Resolves the alerts of a rule that is deleted, and drops all that is kept of it. */
    static void forget(String owner, Parts parts) {
        parts.index().remove(owner);
        parts.outbox().setFiring(owner, List.of(), parts.clock().get());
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
