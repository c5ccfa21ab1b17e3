package skycube.hub.answers.evaluating;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.answers.SealedWindows;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.MadeUpKnowledge;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.EvaluationSchedule;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.asks.OpenWindowSteering.Haste;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.OrderMessage.Ask;

/** Many windows of a top list each have a few groups with long names. Together those are more than the heap. */
final class EvaluationBudgetTest {
    private static final Plan PLAN = Plan.compile(
            Schema.CDN, "SELECT path, count(*) AS n FROM requests GROUP BY path ORDER BY n DESC LIMIT 100");
    private static final HubCapacity CAPACITY = HubCapacity.USUAL.within(16 << 20);
    private static final Now NOW = new Now(0, 0);
    private static final int NAMES = 15;
    private static final int NAME_BYTES = 16_000;

    private final SharedPlan sharedPlan =
            new SharedPlan(PLAN, Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 1));
    private final WindowStore windowStore = new WindowStore(new MemoryStore(), WorkerPool.NONE, CAPACITY, NOW);
    private final EvaluationBudget budget = new EvaluationBudget(CAPACITY);
    private final List<PendingAnswer> pendingAnswers = IntStream.range(0, 80)
            .mapToObj(n -> new Span(5_000L * n, 5_000L * (n + 1)))
            .map(window -> sharedPlan.open(window))
            .toList();

    @Test
    void onlyAFewOfThemAreEvaluatedAtOnce() {
        long begun = pendingAnswers.stream()
                .filter(pending -> budget.reserve(pending, report(pending)))
                .count();

        assertThat(begun).isBetween(1L, 5L);
    }

    @Test
    void answersDoNotKeepTheNamesOfWindowsThatHaveLeftMemory() {
        pendingAnswers.forEach(this::show);
        budget.trim(List.of(sharedPlan), windowStore.synced(), NOW);
        assertThat(shown()).as("while their windows have the same names").isEqualTo(pendingAnswers.size());

        windowStore.tidy(_ -> true, _ -> List.of(), (_, _) -> false, 0, new Now(15_000, 0));
        budget.trim(List.of(sharedPlan), windowStore.synced(), NOW);

        assertThat(shown() * NAMES * NAME_BYTES).isBetween(1L, CAPACITY.heapBytes() / 4);
    }

    @Test
    void asksThatThereIsNoRoomForAreMadeAgainLater() {
        List<GroupKey> names = Collections.nCopies(NAMES, new GroupKey(new byte[NAME_BYTES]));
        for (PendingAnswer pending : pendingAnswers) {
            show(pending);
            var ask = new Ask(1, pending.window(), false, List.of(), names, List.of());
            pending.want(Map.of("fra", ask), Haste.NONE, NOW);
        }

        budget.trim(List.of(sharedPlan), windowStore.synced(), NOW);

        long asking = pendingAnswers.stream()
                .filter(one -> !one.asks().bySite().isEmpty())
                .count();
        assertThat(asking * NAMES * NAME_BYTES).isBetween(1L, CAPACITY.heapBytes() / 4);
        assertThat(pendingAnswers)
                .allMatch(one -> !one.asks().bySite().isEmpty()
                        || one.schedule().dueAt(EvaluationSchedule.Urgency.STEERING) <= 5_000);
    }

    private long shown() {
        return pendingAnswers.stream()
                .filter(one -> one.answer().current().isPresent())
                .count();
    }

    private WindowSnapshot report(PendingAnswer pending) {
        windowStore.commit(
                List.of(SealedWindows.of(sharedPlan, pending.window(), NAMES, "x".repeat(NAME_BYTES))), _ -> 1);
        return windowStore.synced().snapshotOf(pending.windowId());
    }

    private void show(PendingAnswer pending) {
        WindowSnapshot snapshot = report(pending);
        var contribution = snapshot.contribution(new SiteLocation("fra", "europe"));
        var windowSites = new WindowSites(1, contribution.stream().toList());
        pending.schedule().onBegun();
        AnswerVersion shown = Evaluation.gather(
                        pending,
                        Schema.CDN,
                        snapshot,
                        Optional.empty(),
                        new SiteSummary(pending, windowSites, 0),
                        Optional.of(new Hold(Hold.Reason.SITES_REPORTING)))
                .conclude()
                .shown();
        pending.onEvaluated(shown, windowSites, Blur.NONE, LinkConditions.UNKNOWN, 0, new MadeUpKnowledge().build());
    }
}
