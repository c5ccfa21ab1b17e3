package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.alerts.MadeUpAnswer.WINDOW_MILLIS;
import static skycube.hub.alerts.MadeUpAnswer.window;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.MemoryStore;
import skycube.hub.answers.policy.MadeUpKnowledge;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubStatus;
import skycube.hub.model.JudgedWindows;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.SiteShares;
import skycube.wire.AlertRule;
import skycube.wire.Fleet;
import skycube.wire.OverdueProducers;
import skycube.wire.QueryDefinition;

/** A hub starts at second 100, and gets two finals, newest first. The first has resolved the alert that the second would raise. */
class AlertingTest implements AnswerFeed {
    private final SortedMap<String, QueryDefinition> queries = new TreeMap<>(Map.of("errors", ruleThatWaits(0)));
    private final FailureBoundary failures = new FailureBoundary();
    private final MemoryStore store = new MemoryStore();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<AnswerFollower> followers = new ArrayList<>();
    private final List<OptionalLong> followedFrom = new ArrayList<>();
    private Map<Long, JudgedWindows> judged = Map.of();
    private Map<Long, JudgedWindows> twinJudged = Map.of();
    private Now clock;
    private String failingCall = "";
    private OptionalLong ownFinalsFrom = OptionalLong.empty();
    private long twinPresentSince = Long.MAX_VALUE;

    @Test
    void aHubOnAnEmptiedDiskThatHasOnlyJustHeardThatTheOtherWasThereRevivesNothing() {
        Alerting alerting = startAt(100);

        twinPresentSince = 0;

        assertThat(alertsAfterOldFinals(alerting)).isEmpty();
    }

    @Test
    void anEmptiedHubRevivesNoAlertThatTheOtherResolvedBeforeItsRestart() {
        twinPresentSince = 70_000;
        Alerting alerting = startAt(100);

        followers.getLast().onCopied(window(4).build().window());
        followers.getLast().onCopied(window(3).build().window());

        assertThat(alertsAfterOldFinals(alerting)).as("the alerts").isEmpty();
    }

    @Test
    void anEmptiedHubRevivesNothingIfBothWereDownAndTheOtherCameBackWellBeforeIt() {
        twinPresentSince = 70_000;

        assertThat(alertsAfterOldFinals(startAt(100))).isEmpty();
    }

    @Test
    void aHubThatWasPausedWhileAnAlertWasPendingRevivesNothing() {
        queries.put("errors", ruleThatWaits(5_000));
        Alerting alerting = startAt(1);
        offer(followers.getFirst(), window(0).with("x"));

        clock = new Now(100_000, 100_000);
        offer(followers.getFirst(), window(0).with("x"));
        alerting.poll(clock);
        runTasks();
        twinPresentSince = 0;
        alerting.poll(clock);
        runTasks();

        assertThat(alerting.outbox().next(0, clock)).isEmpty();
        offer(followers.getFirst(), window(1).asFinal());
        assertThat(alertsOf(alerting)).isEmpty();
    }

    @Test
    void afterAPauseItPagesForWhatItFindsIfTheOtherHubStaysUnheard() {
        Alerting alerting = startAt(1);
        clock = new Now(100_000, 100_000);
        alerting.poll(clock);
        offer(followers.getFirst(), window(3).asFinal().with("x"));

        clock = new Now(105_000, 105_000);
        alerting.poll(clock);
        runTasks();

        assertThat(alertsOf(alerting)).extracting(Alert::state).containsExactly(Alert.State.FIRING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"historyOf", "shapeOf", "follow"})
    void aRuleThatThrowsIsReportedAsFailingAndPagesOnceItNoLongerDoes(String call) {
        failures.listen(_ -> {});
        failingCall = call;
        long rule = queries.get("errors").queryId();
        Alerting alerting = startAt(1);
        for (int second = 2; second < 20; second++) {
            clock = new Now(1_000L * second, 1_000L * second);
            alerting.poll(clock);
            runTasks();
        }

        assertThat(failures.total(FailureBoundary.Kind.RULE)).isPositive();
        assertThat(failures.rules().suspensionOf(rule)).isPresent();
        assertThat(alerting.current()).extracting(RuleAlerts::name).containsExactly(RuleFailureAlerts.NAME);

        failingCall = "";
        clock = new Now(20_000, 20_000);
        alerting.poll(clock);
        offer(followers.getLast(), window(1).with("x"));

        assertThat(failures.rules().suspensionOf(rule)).isEmpty();
        assertThat(alerting.current()).extracting(RuleAlerts::name).contains("errors");
    }

    @Test
    void aHubPagesForOldFinalsThatNoHubIsKnownToHaveSeen() {
        assertThat(alertsAfterOldFinals(startAt(100))).extracting(Alert::state).containsExactly(Alert.State.FIRING);
    }

    @Test
    void aHubPagesForFinalsThatItMadeBeforeItsRulesHadTheirFirstTurn() {
        ownFinalsFrom = OptionalLong.of(30_000);

        Alerting alerting = startAt(100);

        assertThat(followedFrom.getLast()).hasValue(30_000);
        assertThat(alertsAfterOldFinals(alerting)).extracting(Alert::state).containsExactly(Alert.State.FIRING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageThatWasResolvedButNotYetSentOutlastsAKillUnlessTheOtherHubWasThere(boolean wasTwinThere) {
        var _ = startAt(100);
        offer(followers.getLast(), window(3).asFinal().with("x"));
        offer(followers.getLast(), window(4).asFinal());

        twinPresentSince = wasTwinThere ? 0 : Long.MAX_VALUE;
        Alerting restarted = startAt(110);

        assertThat(restarted.outbox().next(0, clock))
                .hasSize(wasTwinThere ? 0 : 1)
                .allMatch(page -> page.endsAt() > 200_000);
    }

    @Test
    void anAlertThatWasStoredWithoutItsPageIsNoNewsIfTheOtherHubWasThere() {
        twinPresentSince = 0;
        var _ = startAt(1);
        offer(followers.getLast(), window(0).with("x"));

        assertThat(startAt(100).outbox().next(0, clock)).isEmpty();
    }

    @Test
    void aWaitRunsOnThroughTheFinalsThatWereMadeDuringARestart() {
        queries.put("errors", ruleThatWaits(45_000));
        var _ = startAt(1);
        offer(followers.getFirst(), window(0).with("x"));

        Alerting restarted = startAt(51);
        offer(followers.get(1), window(5).with("x"));
        assertThat(alertsOf(restarted)).extracting(Alert::state).containsExactly(Alert.State.PENDING);
        assertThat(followedFrom.get(2)).hasValue(0);
        for (int number = 0; number < 5; number++) {
            offer(followers.get(2), window(number).asFinal().with("x"));
        }
        offer(followers.get(2), window(5).with("x"));

        assertThat(alertsOf(restarted)).extracting(Alert::state).containsExactly(Alert.State.FIRING);
        assertThat(followers.get(2).isOpen()).isFalse();
    }

    @Test
    void aLatePageOfASlidingRuleLastsAWindowAndNotASlide() {
        queries.put("errors", rule(0, 1_000));
        Alerting alerting = startAt(100);
        AlertOutbox outbox = alerting.outbox();
        for (long time = 101_000; time <= 200_000; time += 1_000) {
            clock = new Now(time, time);
            alerting.poll(clock);
        }
        offer(followers.getLast(), window(15).asFinal().with("x"));
        offer(followers.getLast(), window(16).asFinal());

        assertThat(outbox.next(0, new Now(209_000, 209_000))).singleElement().matches(page -> page.endsAt() > 209_000);
    }

    @Test
    void aWindowIsReportedAsJudgedOnlyOnceTheAlertmanagerHasTakenItsPage() {
        Alerting alerting = startAt(11);
        offer(followers.getLast(), window(0).asFinal().with("x"));
        followers.getLast().onSettled(10_000);

        pollAt(12, alerting);
        assertThat(judged.get(1L).covers(0, Set.of("a"))).isFalse();

        assertThat(alerting.outbox().next(0, clock)).hasSize(1);
        alerting.outbox().onDelivered(0);
        pollAt(13, alerting);
        assertThat(judged.get(1L).covers(0, Set.of("a"))).isTrue();
    }

    @Test
    void withoutASiteItIsReportedOnlyForTheOthersAndOnlyUpToTheFirstGap() {
        Alerting alerting = startAt(100);
        offer(followers.getLast(), window(0).complete("a").missing("b"));
        offer(followers.getLast(), window(1).missing("b"));
        offer(followers.getLast(), window(2).complete("a").missing("b"));

        pollAt(101, alerting);

        assertThat(judged.get(1L).covers(0, Set.of("a"))).isTrue();
        assertThat(judged.get(1L).covers(0, Set.of("a", "b"))).isFalse();
        assertThat(judged.get(1L).covers(10_000, Set.of("a"))).isFalse();
        assertThat(judged.get(1L).covers(20_000, Set.of("a"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void afterTheOtherHubHasGoneItPagesOnlyForWindowsWithASiteThatThatHubLacked(String lacked) {
        twinJudged = Map.of(1L, new JudgedWindows(0, 90_000, List.of(lacked)));

        assertThat(alertsAfterOldFinals(startAt(100))).hasSize(lacked.equals("b") ? 1 : 0);
    }

    @Test
    void aSlidingWindowIsJudgedOnceItIsTheOldestOpenOneAlthoughNoNewAnswerComes() {
        queries.put("errors", rule(0, 5_000));
        Alerting alerting = startAt(11);

        offer(followers.getLast(), window(1).with("x"));
        pollAt(14, alerting);
        assertThat(alertsOf(alerting)).isEmpty();

        pollAt(15, alerting);
        assertThat(alertsOf(alerting)).extracting(Alert::state).containsExactly(Alert.State.FIRING);
    }

    private void pollAt(int second, Alerting alerting) {
        clock = new Now(1_000L * second, 1_000L * second);
        alerting.poll(clock);
        runTasks();
    }

    private static QueryDefinition ruleThatWaits(long forMillis) {
        return rule(forMillis, WINDOW_MILLIS);
    }

    private static QueryDefinition rule(long forMillis, long slideMillis) {
        return new QueryDefinition(
                1,
                "errors",
                "",
                new WindowSeries(WINDOW_MILLIS, slideMillis, 0),
                1_000,
                false,
                "test",
                0,
                0,
                QueryDefinition.NEVER,
                Optional.of(new AlertRule(forMillis, new TreeMap<>())));
    }

    private void failIn(String call) {
        if (call.equals(failingCall)) {
            throw new IllegalStateException("a bug in " + call);
        }
    }

    private Alerting startAt(int second) {
        clock = new Now(1_000L * second, 1_000L * second);
        var workers = new Alerting.Workers(tasks::add, tasks::add, tasks::add);
        var alerting = new Alerting(this, store, workers, 1, 64 << 20, () -> clock);
        alerting.poll(clock);
        runTasks();
        return alerting;
    }

    private List<Alert> alertsAfterOldFinals(Alerting alerting) {
        offer(followers.getLast(), window(4).asFinal());
        offer(followers.getLast(), window(3).asFinal().with("x"));
        return alertsOf(alerting);
    }

    private void offer(AnswerFollower follower, MadeUpAnswer answer) {
        follower.onAnswer(answer.build());
        runTasks();
    }

    private static List<Alert> alertsOf(Alerting alerting) {
        return alerting.current().stream()
                .flatMap(rule -> rule.alerts().stream())
                .toList();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public FailureBoundary failures() {
        return failures;
    }

    @Override
    public void setPresentSince(long time) {}

    @Override
    public void setJudged(Map<Long, JudgedWindows> byRule) {
        judged = byRule;
    }

    @Override
    public Map<Long, JudgedWindows> takeTwinJudged() {
        return twinJudged;
    }

    @Override
    public long twinPresentSince() {
        return twinPresentSince;
    }

    @Override
    public long twinHeardAt() {
        return clock.elapsed();
    }

    @Override
    public boolean isServing(Now now) {
        return true;
    }

    @Override
    public HubStatus status(Now now) {
        Optional<String> none = Optional.empty();
        return new HubStatus(
                none, 1, List.of(), List.of(), false, true, none, Optional.of("west"), true, 1, 1, List.of());
    }

    @Override
    public long time(Now now) {
        return now.wall();
    }

    @Override
    public SortedMap<String, QueryDefinition> queries() {
        return queries;
    }

    @Override
    public QueryHistory historyOf(QueryDefinition query) {
        failIn("historyOf");
        return QueryHistory.of(Stream.of(query));
    }

    @Override
    public Shape shapeOf(QueryDefinition query) {
        failIn("shapeOf");
        return new Shape(List.of("domain"), false, Map.of());
    }

    @Override
    public Optional<String> failureOf(String name, Now now) {
        return Optional.empty();
    }

    @Override
    public CompletableFuture<Answer> ask(QueryDefinition query, Span window, Now now) {
        throw new AssertionError("no rule was edited");
    }

    @Override
    public boolean readsLaterUpperLimit(QueryDefinition query) {
        return false;
    }

    @Override
    public Fleet fleet() {
        return MadeUpKnowledge.FLEET;
    }

    @Override
    public Map<String, OverdueProducers> overdueProducers() {
        return Map.of();
    }

    @Override
    public SiteShares shares() {
        return SiteShares.UNKNOWN;
    }

    @Override
    public OptionalLong ownFinalsFrom(QueryDefinition query) {
        return ownFinalsFrom;
    }

    @Override
    public boolean follow(String name, OptionalLong from, AnswerFollower follower, Now now) {
        failIn("follow");
        followedFrom.add(from);
        return followers.add(follower);
    }
}
