package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.outer.UnansweredException;

@Timeout(120)
class QuestionQueueTest {
    private static final Span SPAN = new Span(0, 60_000);
    private static final long HOUR = 3_600_000;
    private static final List<Answer> EXACT = answers(true);

    private record Asked(String sql, BooleanSupplier isAbandoned, CompletableFuture<List<Answer>> reply) {}

    /** One owner alone gets one of its two places. */
    private final QuestionQueue queue = new QuestionQueue(2);

    private final BlockingQueue<Asked> atSites = new LinkedBlockingQueue<>();

    @Test
    void aQuestionBeyondItsOwnersShareWaitsItsTurnAndHoldsUpNoOtherOwner() throws Exception {
        ask("ada", "first");
        Asked first = atSites.take();
        var second = ask("ada", "second");
        ask("bob", "other");
        Asked other = atSites.take();
        assertThat(other.sql()).isEqualTo("other");

        first.reply().complete(EXACT);
        other.reply().complete(EXACT);
        atSites.take().reply().complete(EXACT);

        assertThat(second.get()).isSameAs(EXACT);
    }

    @Test
    void aQuestionThatGetsNoTurnIsRefusedAtItsTimeout() {
        ask("ada", "first");

        assertThatThrownBy(() -> queue.answer(
                        new QuestionQueue.Question("ada", List.of("second"), SPAN, 1, false),
                        () -> false,
                        (_, _) -> EXACT))
                .isInstanceOfSatisfying(
                        UnansweredException.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(UnansweredException.Reason.NOT_YET));
    }

    @Test
    void equalQuestionsAreAskedOnceAndGoOnWhileAnyAskerIsLeft() throws Exception {
        var hasSecondLeft = new AtomicBoolean();
        var hasFirstLeft = new AtomicBoolean();
        ask("ada", "same", hasFirstLeft::get);
        var second = ask("ada", "same", hasSecondLeft::get);
        Asked asked = atSites.take();

        hasFirstLeft.set(true);
        assertThat(asked.isAbandoned().getAsBoolean()).isFalse();
        hasSecondLeft.set(true);
        assertThat(asked.isAbandoned().getAsBoolean()).isTrue();
        asked.reply().complete(EXACT);

        assertThat(second.get()).isSameAs(EXACT);
        assertThat(atSites).isEmpty();
    }

    @Test
    void equalQuestionsOfTwoOwnersAreEachAsked() {
        ask("ada", "same");
        ask("bob", "same");

        assertThat(atSites).hasSize(2);
    }

    @Test
    void aQuestionWithTimeLeftAsksAgainIfTheOneThatItJoinedWasCutShort() throws Exception {
        ask("ada", "same");
        var second = ask("ada", "same");

        atSites.take().reply().complete(answers(false));
        atSites.take().reply().complete(EXACT);

        assertThat(second.get()).isSameAs(EXACT);
    }

    @Test
    void aQuestionAsksAgainIfTheOneThatItJoinedFailed() throws Exception {
        ask("ada", "same");
        var second = ask("ada", "same");

        atSites.take().reply().completeExceptionally(new IllegalStateException("the hub has stopped"));
        atSites.take().reply().complete(EXACT);

        assertThat(second.get()).isSameAs(EXACT);
    }

    private FutureTask<List<Answer>> ask(String owner, String sql) {
        return ask(owner, sql, () -> false);
    }

    /** Returns once the question waits: for the sites, for its turn or for an equal one. */
    private FutureTask<List<Answer>> ask(String owner, String sql, BooleanSupplier isAbandoned) {
        var question = new QuestionQueue.Question(owner, List.of(sql), SPAN, HOUR, false);
        var result = new FutureTask<>(() -> queue.answer(question, isAbandoned, (_, haveAllLeft) -> {
            var asked = new Asked(sql, haveAllLeft, new CompletableFuture<>());
            atSites.add(asked);
            return asked.reply().join();
        }));
        Thread asker = Thread.ofPlatform().daemon().start(result);
        while (asker.getState() != Thread.State.WAITING && asker.getState() != Thread.State.TIMED_WAITING) {
            Thread.yield();
        }
        return result;
    }

    private static List<Answer> answers(boolean isExact) {
        return List.of(new Answer(
                SPAN,
                "r",
                false,
                isExact,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new PartFirstRows(List.of()),
                null,
                List.of(),
                List.of()));
    }
}
