package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.hub.answers.policy.MadeUpKnowledge.WINDOW;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.Hold.Reason;
import skycube.hub.answers.policy.MadeUpKnowledge;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;

final class PendingAnswerTest {
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT count(*) FROM requests");
    private static final Now NOW = new Now(0, WINDOW.end());

    private final WorkerPool pool = new WorkerPool(Runnable::run);
    private final DueQueue<SharedPlan> dueQueue = new DueQueue<>(pool.hubThread());
    private final SharedPlan plan = new SharedPlan(
            PLAN,
            Optional.empty(),
            MadeUpKnowledge.FLEET,
            new SiteSelection.Pool(new SiteNumbers(pool.hubThread())),
            dueQueue);
    private final PendingAnswer pending = plan.open(WINDOW);
    private final MadeUpKnowledge hub = new MadeUpKnowledge();

    @Test
    void aWindowThatWaitsOnlyForAReturnIsStalledAndIsNotPolled() {
        evaluateUnder(new Hold(Reason.SITES_ABSENT, List.of("gru")));

        assertThat(pending.state()).isEqualTo(WindowState.STALLED);
        assertThat(pending.awaitsKnowledge()).isFalse();
    }

    @Test
    void aDeferredWindowIsPolledAndIsEvaluatedAgainOnceTheHubKnowsEnough() {
        evaluateUnder(new Hold(Reason.FLEET_UNSURE));
        hub.isSureOfFleet = false;
        pending.review(hub.build());
        assertThat(pending.awaitsKnowledge()).isTrue();
        assertThat(takeDue()).isEmpty();

        hub.isSureOfFleet = true;
        pending.review(hub.build());

        assertThat(pending.state()).isEqualTo(WindowState.OPEN);
        assertThat(pending.schedule().hasNews()).isTrue();
        assertThat(takeDue()).containsExactly(plan);
    }

    @Test
    void aReaderWaitsForAHoldThatCanEndAtAnyMomentButNotForOneThatOnlyTheFinalEnds() {
        CompletableFuture<AnswerReply> reply = pending.read(null, NOW);

        pending.onHeld(Reason.CATCHING_UP, NOW);
        assertThat(reply).isNotDone();

        pending.onHeld(Reason.TOO_LARGE, NOW);
        assertThat(reply).isCompletedWithValue(new Hold(Reason.TOO_LARGE).asReply());
    }

    @Test
    void aWindowWhoseLifeHasEndedIsNotRevivedByLateWorkAndLeavesItsSuccessorAlone() {
        pending.drop(new AnswerReply.NotFound("the query has been deleted"));
        assertThat(plan.pendingAnswers()).isEmpty();
        PendingAnswer successor = plan.open(WINDOW);

        pending.onJudged(Optional.empty());
        pending.giveUp();

        assertThat(pending.state()).isEqualTo(WindowState.DROPPED);
        assertThat(plan.pendingAnswers().values()).containsExactly(successor);
    }

    @Test
    void aWorkerCannotChangeAWindowsState() {

        assertThatThrownBy(() -> pool.forEach(List.of(pending), window -> window.onJudged(Optional.empty())))
                .hasMessageContaining("only the hub's thread");
    }

    private void evaluateUnder(Hold holdOnFinal) {
        pending.schedule().onBegun();
        pending.onJudged(Optional.of(holdOnFinal));
        pending.onLeftUnmade(NOW);
        var _ = takeDue();
    }

    private List<SharedPlan> takeDue() {
        return dueQueue.take(0, _ -> 1, NOW);
    }
}
