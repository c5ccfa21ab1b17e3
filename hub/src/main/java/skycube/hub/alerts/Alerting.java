package skycube.hub.alerts;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubStatus;
import skycube.hub.model.JudgedWindows;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.Store;
import skycube.wire.QueryDefinition;

/**
 * A hub's alerts. It keeps a {@link RuleRunner} for each query that has a rule, and raises the {@link SiteAlerts} and {@link RuleFailureAlerts}. The hub's thread
 * calls {@link #poll} a few times a second; any thread may read.
 */
public final class Alerting {
    private static final long STATUS_MILLIS = 1_000;

    /** To begin following a query reads the disk, so thousands of rules are begun over several turns. */
    private static final int FOLLOWS_AT_ONCE = 200;

    /**
     * None may run a task in place.
     *
     * @param large for answers of very many rows, which must not keep the others waiting
     * @param disk waits for the store
     */
    public record Workers(Executor small, Executor large, Executor disk) {}

    private final AnswerFeed feed;
    private final RuleRunner.Parts parts;
    private final HubReturnDetector returnDetector = new HubReturnDetector();
    private final DeferredTasks deferred;
    private final RuleFailureAlerts failures;
    private final LeadInWindows leadIns;
    private final Map<String, RuleRunner> runners = new TreeMap<>();
    /** The id of each query that has a rule, by its name. */
    private final Map<String, Long> ruleIds = new TreeMap<>();

    private final Queue<RuleRunner> toFollow = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isSaving = new AtomicBoolean();
    /** Owners that the store names, as {@link AlertStore#storedRules} has them, until the catalog has said which of them are left. */
    private final Map<String, OptionalLong> restoredOwners = new TreeMap<>();

    /** By owner, for as long. */
    private final Map<String, Long> restoredProgress;

    private final Map<RuleRunner, Subscription> subscriptions = new HashMap<>();

    private @Nullable SortedMap<String, QueryDefinition> queries;
    private volatile boolean isLoaded;
    private long statusReadAt = Now.LONG_AGO;
    /** Its time is the cluster's less the elapsed time. */
    private volatile RuleEvaluationContext view =
            new RuleEvaluationContext(0, Long.MIN_VALUE, Long.MAX_VALUE, FleetFacts.NONE, false, false);

    /**
     * Recovers from the store.
     *
     * @param receivers how many Alertmanagers there are
     * @param memoryBytes about what all alerts may take of the heap
     * @param clock any thread may ask it
     */
    public Alerting(
            AnswerFeed feed, Store store, Workers workers, int receivers, long memoryBytes, Supplier<Now> clock) {
        this.feed = feed;
        leadIns = new LeadInWindows(feed);
        deferred = new DeferredTasks(() -> returnDetector.isUnsureWhatItMissed(feed.twinPresentSince(), clock.get()));
        parts = new RuleRunner.Parts(
                new Workers(deferred.before(workers.small()), deferred.before(workers.large()), workers.disk()),
                new AlertStore(store, new GroupCommit(store, workers.disk())),
                new AlertOutbox(receivers, clock.get()),
                new AlertIndex(memoryBytes),
                // The other hub's finals follow its announcement within moments, so its uptime must be read afresh.
                () -> view.later(clock.get().elapsed()).withTwinPresentSince(feed.twinPresentSince()),
                clock,
                feed.failures());
        parts.store().loadPages(parts.outbox(), clock.get());
        parts.outbox().owners().forEach(owner -> restoredOwners.put(owner, OptionalLong.empty()));
        restoredProgress = parts.store().loadProgress();
        restoredProgress.keySet().forEach(owner -> restoredOwners.put(owner, OptionalLong.empty()));
        restoredOwners.putAll(parts.store().storedRules());
        restoredOwners.keySet().removeIf(Alerting::isOwnAlert);
        failures = new RuleFailureAlerts(parts.outbox().firingOf(RuleFailureAlerts.NAME));
    }

    /** Whether that is the name of an alert which a hub raises without a rule. */
    public static boolean isOwnAlert(String name) {
        return SiteAlerts.isName(name) || name.equals(RuleFailureAlerts.NAME);
    }

    public AlertOutbox outbox() {
        return parts.outbox();
    }

    /** False from a start until {@link #current} has the alerts that the store held. */
    public boolean isLoaded() {
        return isLoaded;
    }

    /** The rules that have any alert or wait for a site, by name. */
    public List<RuleAlerts> current() {
        return parts.index().all().stream()
                .sorted(Comparator.comparing(RuleAlerts::name))
                .toList();
    }

    /** A hub that does not serve decides nothing, and its fired alerts stay as they are. */
    public void poll(Now now) {
        if (!feed.isServing(now)) {
            feed.setPresentSince(Long.MAX_VALUE);
            return;
        }
        boolean isStatusDue = now.since(statusReadAt) >= STATUS_MILLIS;
        if (isStatusDue) {
            statusReadAt = now.elapsed();
            readStatus(feed.status(now), feed.time(now), now);
        }
        // A rule that could not be begun is tried again with each status.
        queries = isStatusDue && runners.size() < ruleIds.size() ? null : queries;
        readQueries(feed.queries());
        readTwinJudged(feed.takeTwinJudged());
        if (isStatusDue) {
            checkRules(now);
            leadIns.poll(runners.values(), now);

            takeBackFromTwin();
            runners.values().forEach(runner -> runner.leavePagesToTwin(now));
            savePages();
            reportJudged();
        }
        followSome(now);
        deferred.poll();
        isLoaded = isLoaded || runners.values().stream().allMatch(RuleRunner::hasRun);
        for (String owner : parts.index().takeDue(view.later(now.elapsed()).time())) {
            if (runners.get(owner) instanceof RuleRunner runner) {
                runner.wake();
            }
        }
    }

    private void readStatus(HubStatus status, long time, Now now) {
        parts.outbox().onServing(time, returnDetector.onStatus(status, time, now), now);
        parts.outbox().setReach(HubReach.of(status, now));
        var fleet = FleetFacts.of(feed, status, time);
        boolean hasOverdueChanged = !fleet.overdue().equals(view.fleet().overdue());
        view = new RuleEvaluationContext(
                time - now.elapsed(), returnDetector.returnedAt(), feed.twinPresentSince(), fleet, false, false);
        if (hasOverdueChanged) {
            runners.values().forEach(RuleRunner::onOverdueProducers);
        }
        feed.setPresentSince(returnDetector.presentSince());
        parts.outbox().sendRestoredNews(view.hasTwinCaughtUp(), now);
        for (SiteAlerts kind : SiteAlerts.values()) {
            String name = kind.alertName();
            List<Alert> firing = kind.firing(
                    parts.outbox().firingOf(name), status.sites(), returnDetector.hasJustReturned(now), time);
            publishOwn(name, firing, now);
        }
    }

    private void checkRules(Now now) {
        publishOwn(
                RuleFailureAlerts.NAME,
                failures.check(ruleIds.keySet(), rule -> failureOf(rule, now), feed.time(now)),
                now);
    }

    private Optional<String> failureOf(String rule, Now now) {
        return Optional.ofNullable(ruleIds.get(rule))
                .flatMap(feed.failures().rules()::suspensionOf)
                .map(QuerySuspension::reason)
                .or(() -> feed.failures()
                        .confine(FailureBoundary.Kind.RULE, rule, () -> feed.failureOf(rule, now), Optional::empty));
    }

    /** A rule on which the hub's thread fails is marked as failing, and the others go on. */
    private boolean attempt(String name, long queryId, BooleanSupplier work) {
        return feed.failures().confine(FailureBoundary.Kind.RULE, name, work::getAsBoolean, () -> {
            feed.failures().rules().add(queryId);
            return false;
        });
    }

    private void publishOwn(String name, List<Alert> firing, Now now) {
        parts.outbox().setFiring(name, firing, now);
        parts.index().put(name, new RuleAlerts(name, firing, 0, List.of()), 0, Long.MAX_VALUE);
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the entries would be a sweep in every turn.
    private void readQueries(SortedMap<String, QueryDefinition> newest) {
        if (newest == queries) {
            return;
        }
        queries = newest;
        var owners = new HashSet<String>();
        ruleIds.clear();
        newest.forEach((name, query) -> query.alert().ifPresent(_ -> {
            // The owner has the name in it, since a query's name can change, and its alerts' labels with it.
            String owner = query.queryIdText() + " " + name;
            owners.add(owner);
            ruleIds.put(name, query.queryId());
            var _ = attempt(name, query.queryId(), () -> {
                keepRunner(owner, name, query);
                return true;
            });
        }));
        runners.entrySet().stream()
                .filter(known -> !owners.contains(known.getKey()))
                .forEach(gone -> close(gone.getValue()));
        runners.keySet().retainAll(owners);
        restoredOwners.keySet().stream()
                .filter(owner -> !owners.contains(owner))
                .forEach(gone -> RuleRunner.forget(gone, parts));
        restoredOwners.clear();
        restoredProgress.clear();
    }

    private void close(RuleRunner runner) {
        runner.close();
        subscriptions.remove(runner);
    }

    private void keepRunner(String owner, String name, QueryDefinition query) {
        if (runners.get(owner) instanceof RuleRunner runner) {
            runner.followDefinition(query, feed);
        } else {
            var runner = new RuleRunner(
                    owner,
                    name,
                    query,
                    feed,
                    restoredOwners.getOrDefault(owner, OptionalLong.empty()),
                    Stream.ofNullable(restoredProgress.get(owner))
                            .mapToLong(Long::longValue)
                            .findAny(),
                    parts);
            runners.put(owner, runner);
            toFollow.add(runner);
            runner.wake();
        }
    }

    private void followSome(Now now) {
        for (int left = Math.min(FOLLOWS_AT_ONCE, toFollow.size()); left > 0; left--) {
            RuleRunner runner = toFollow.remove();
            if (!runner.isClosed() && !attempt(runner.name(), runner.queryId(), () -> follow(runner, now))) {
                toFollow.add(runner);
            }
        }
    }

    private boolean follow(RuleRunner runner, Now now) {
        var subscription = new Subscription(runner);
        if (subscriptions.put(runner, subscription) instanceof Subscription earlier) {
            earlier.hasEnded = true;
        }
        boolean follows = feed.follow(runner.name(), OptionalLong.empty(), subscription, now);
        if (!follows) {
            subscription.hasEnded = true;
        } else {
            runner.replayMissedFinals(feed, now);
        }
        return follows;
    }

    private void readTwinJudged(Map<Long, JudgedWindows> byRule) {
        if (!byRule.isEmpty()) {
            runners.values()
                    .forEach(runner -> runner.onTwinJudged(byRule.getOrDefault(runner.queryId(), JudgedWindows.NONE)));
        }
    }

    private void reportJudged() {
        var byRule = new LinkedHashMap<Long, JudgedWindows>();
        runners.values().forEach(runner -> byRule.put(runner.queryId(), runner.judgedAndDelivered()));
        feed.setJudged(byRule);
    }

    private void takeBackFromTwin() {
        RuleEvaluationContext hub = parts.hub().get();
        long twinHeardAt = view.later(feed.twinHeardAt()).time();
        for (RuleRunner runner : runners.values()) {
            if (runner.takeBackFromTwin(hub, twinHeardAt)
                    && subscriptions.get(runner) instanceof Subscription subscription) {
                subscription.onEnd();
            }
        }
    }

    private void savePages() {
        if (isSaving.get()) {
            return;
        }
        var progress = new TreeMap<String, Long>();
        runners.forEach(
                (owner, runner) -> runner.takeUnsavedProgress().ifPresent(before -> progress.put(owner, before)));
        if (parts.outbox().hasUnsaved() || !progress.isEmpty()) {
            isSaving.set(true);
            parts.workers()
                    .disk()
                    .execute(() -> parts.store().savePages(parts.outbox(), progress, () -> isSaving.set(false)));
        }
    }

    /** Whatever ends it, the rule is followed again unless it has been deleted by then. */
    private final class Subscription implements AnswerFollower {
        private final RuleRunner runner;
        private volatile boolean hasEnded;

        Subscription(RuleRunner runner) {
            this.runner = runner;
        }

        @Override
        public void onAnswer(Answer answer) {
            runner.offer(answer);
        }

        @Override
        public boolean needsEveryPosition() {
            return false;
        }

        @Override
        public void onSettled(long before) {
            if (!hasEnded) {
                runner.onSettled(before);
            }
        }

        @Override
        public void onCopied(Span window) {
            runner.onCopied(window);
        }

        @Override
        public void onEnd() {
            if (!hasEnded) {
                hasEnded = true;
                toFollow.add(runner);
            }
        }

        @Override
        public void onDisconnect() {
            onEnd();
        }

        @Override
        public void onFailure() {
            feed.failures().rules().add(runner.queryId());
            onEnd();
        }

        @Override
        public boolean isOpen() {
            return !hasEnded && !runner.isClosed();
        }
    }
}
