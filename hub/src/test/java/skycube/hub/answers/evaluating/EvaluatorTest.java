package skycube.hub.answers.evaluating;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.SteppedWorkerPool;
import skycube.hub.answers.SealedWindows;
import skycube.hub.answers.UnusedKeys;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.finals.LargeFinalBuilder;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.HubKnowledgeTracker;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.EvaluationSchedule;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.claims.ClaimSender;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.WorkerPool;
import skycube.hub.tails.TailFetcher;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.FrameCodec;
import skycube.wire.vote.FinalWindowClaims;

/** A final answer that is still being worked out in the background while the hub's situation changes. */
final class EvaluatorTest {
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT domain, count(*) FROM requests GROUP BY domain");
    private static final ClusterLayout LAYOUT = new ClusterLayout(
            Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east")));
    private static final Span WINDOW = new Span(0, 60_000);
    private static final Now NOW = new Now(0, WINDOW.end());
    /** Enough for the evaluation to go to the background. */
    private static final int GROUPS = 200_000;

    private final MemoryStore store = new MemoryStore();
    private final SteppedWorkerPool workerPool = new SteppedWorkerPool();
    private final FinalAnswerStore finals = new FinalAnswerStore(store);
    private final Fleet fleet = withoutVoters(Fleet.draft(LAYOUT, 1).founded(0));

    private final SharedPlan sharedPlan = new SharedPlan(PLAN, fleet);
    private final PendingAnswer pending = sharedPlan.open(WINDOW);
    private final WindowStore windowStore;
    private final ClaimSender claims;
    private final HubKnowledgeTracker knowledge;
    private final FinalPublisher publisher;
    private final Evaluator evaluator;
    private final LargeFinalBuilder builder;

    EvaluatorTest() {
        windowStore = new WindowStore(store, workerPool.workerPool(), HubCapacity.USUAL, NOW);
        var parts = new HubDependencies(
                LAYOUT,
                "east",
                store,
                new UnusedKeys(),
                hub -> {
                    throw new AssertionError("there is no other hub to dial");
                },
                FrameCodec.STANDARD,
                Runnable::run,
                new SplittableRandom(1),
                Long.MAX_VALUE,
                HubCapacity.USUAL,
                1);
        var links = new LinkComponents(parts, windowStore, workerPool.workerPool(), NOW);
        links.onFleet(fleet, NOW);
        windowStore.commit(List.of(SealedWindows.of(sharedPlan, WINDOW, GROUPS, "d")), _ -> 1);

        claims = new ClaimSender(parts, links.voters());
        claims.onFleet(fleet);
        knowledge = new HubKnowledgeTracker(fleet, links, claims.sent());
        knowledge.onCaughtUp(NOW);
        knowledge.setCertainty(true, true);
        var lossNotes = new CountedLossNotes(finals);
        publisher = new FinalPublisher(links, finals, claims);
        var sitesFinder =
                new WindowSitesFinder(windowStore.synced(), links.sites().keptFields());
        var plans = new SharedPlans(
                fleet, store, finals, windowStore.synced().siteNumbers(), new WorkerPool(Runnable::run));
        var tails = new TailFetcher(store, links.sites()::knownLog, links.tails(), Long.MAX_VALUE);
        builder = new LargeFinalBuilder(
                tails,
                workerPool.workerPool(),
                finals,
                Long.MAX_VALUE,
                window -> ShowPolicy.vetoOnFinal(window, knowledge.current()).isPresent(),
                publisher::show);
        evaluator = new Evaluator(
                sitesFinder,
                windowStore.synced(),
                links.sites()::ordersTo,
                workerPool.workerPool(),
                new LargeFinals(windowStore.synced(), plans, sitesFinder, publisher, lossNotes, tails, builder),
                publisher,
                lossNotes,
                new EvaluationBudget(HubCapacity.USUAL));
        evaluator.enqueue(pending, WINDOW.end(), new Now(0, 0));
        evaluator.evaluate(nextRound());
    }

    @Test
    void anEvaluatedFinalIsStoredIfNothingHasChangedMeanwhile() {
        finishEvaluation();

        assertThat(finals.get(PLAN, WINDOW, List.of()).orElseThrow().rows().count())
                .isEqualTo(GROUPS);
    }

    @Test
    void anEvaluatedFinalIsDroppedIfTheHubHasDiscardedItsFinals() {
        pending.drop(new AnswerReply.NotFound("the query has been deleted"));
        finals.deleteEndingAfter(Long.MIN_VALUE);
        finishEvaluation();

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
    }

    @Test
    void anEvaluatedFinalIsWorkedOutAgainIfTheFleetHasChanged() {
        FleetSite writtenOff = fleet.site("fra").orElseThrow().with(new FleetSite.WriteOff(0, WINDOW.end()));
        knowledge.onFleet(fleet.with(writtenOff).succeeding(fleet, fleet.version() + 1));
        publisher.onFleetChanged();
        finishEvaluation();

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
        assertThat(pending.schedule().dueAt(EvaluationSchedule.Urgency.ANSWER))
                .isLessThanOrEqualTo(NOW.elapsed() + 2_500);
    }

    @Test
    void itWaitsIfAChangeOfTheFleetHasBeenProposed() {
        workerPool.finish();
        evaluator.act(nextRound());
        claims.poll(false, NOW);
        evaluator.act(nextRound());

        assertThat(finals.get(PLAN, WINDOW, List.of())).isEmpty();
        assertThat(pending.isOpen()).isTrue();
    }

    @Test
    void anExactAnswerWhoseLongKeysAreStoredStepByStepIsNotShownBeforeItIsFinal() {
        finishEvaluation();
        var earlier = new Span(-60_000, 0);
        PendingAnswer large = sharedPlan.open(earlier);
        windowStore.commit(List.of(SealedWindows.of(sharedPlan, earlier, 600, "x".repeat(16_000))), _ -> 1);
        CompletableFuture<AnswerReply> reply = large.read(null, NOW);

        evaluator.enqueue(large, WINDOW.end(), new Now(0, 0));
        evaluator.evaluate(nextRound());
        finishEvaluation();

        assertThat(((AnswerReply.Found) reply.resultNow()).answer().isFinal()).isTrue();
    }

    @Test
    void aReaderGetsAnAnswerOnlyOnceItsTotalsWouldOutlastAPowerCut() {
        var earlier = new Span(-60_000, 0);
        PendingAnswer small = sharedPlan.open(earlier);
        knowledge.setCertainty(false, true);
        var _ = windowStore
                .apply(List.of(SealedWindows.of(sharedPlan, earlier, 1, "d")), List.of(), _ -> 1)
                .syncInBackground(workerPool.workerPool());
        CompletableFuture<AnswerReply> reply = small.read(null, NOW).whenComplete((_, _) -> store.losePower());

        evaluator.enqueue(small, WINDOW.end(), new Now(0, 0));
        evaluator.evaluate(nextRound());

        assertThat(((AnswerReply.Found) reply.resultNow()).answer().isFinal()).isFalse();
        assertThat(new WindowStore(store, WorkerPool.NONE, HubCapacity.USUAL, NOW)
                        .synced()
                        .snapshotOf(small.windowId())
                        .sealedSites())
                .isOne();
    }

    private HubKnowledge nextRound() {
        knowledge.beginTurn(NOW.wall(), NOW);
        return knowledge.beginRound(Stream.of(pending));
    }

    private void finishEvaluation() {
        workerPool.finish();
        evaluator.act(nextRound());
        claims.poll(true, NOW);
        evaluator.act(nextRound());
        builder.poll();
        workerPool.finish();
        builder.poll();
    }

    /** The only site is written off from a later time on, so no claim has to wait for a vote or a witness. */
    private static Fleet withoutVoters(Fleet fleet) {
        var later = new FleetSite.WriteOff(2 * WINDOW.end(), 0);
        return fleet.with(fleet.site("fra").orElseThrow().with(later)).withVoting(List.of(), FinalWindowClaims.NONE);
    }
}
