package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Name;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.asks.Focus.Blur;
import skycube.hub.asks.Steering.Haste;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.model.Capacity;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;
import skycube.wire.Fleet;
import skycube.wire.Layout;
import skycube.wire.Message.Ask;

/** Many windows of a top list each have a few groups with long names. Together those are more than the heap. */
final class EvaluationBudgetTest {
    private static final Plan PLAN = Plan.compile(
            Schema.CDN, "SELECT path, count(*) AS n FROM requests GROUP BY path ORDER BY n DESC LIMIT 100");
    private static final Capacity CAPACITY = Capacity.USUAL.within(16 << 20);
    private static final Now NOW = new Now(0, 0);
    private static final int NAMES = 15;
    private static final int NAME_BYTES = 16_000;

    private final SharedPlan sharedPlan =
            new SharedPlan(PLAN, Fleet.draft(new Layout(Schema.CDN, List.of("east"), List.of()), 1));
    private final WindowStore windowStore = new WindowStore(new MemoryStore(), WorkerPool.NONE, CAPACITY, NOW);
    private final EvaluationBudget budget = new EvaluationBudget(CAPACITY);
    private final List<PendingAnswer> questions = IntStream.range(0, 80)
            .mapToObj(n -> new Span(5_000L * n, 5_000L * (n + 1)))
            .map(window -> sharedPlan.questions().computeIfAbsent(window, _ -> new PendingAnswer(sharedPlan, window)))
            .toList();

    @Test
    void onlyAFewOfThemAreEvaluatedAtOnce() {
        long begun = questions.stream()
                .filter(question -> budget.reserve(question, report(question)))
                .count();

        assertThat(begun).isBetween(1L, 5L);
    }

    @Test
    void answersDoNotKeepTheNamesOfBoardsThatHaveLeftMemory() {
        questions.forEach(this::show);
        budget.trim(List.of(sharedPlan), windowStore, NOW);
        assertThat(shown()).as("while their boards have the same names").isEqualTo(questions.size());

        windowStore.tidy(_ -> true, _ -> List.of(), (_, _) -> false, 0, new Now(15_000, 0));
        budget.trim(List.of(sharedPlan), windowStore, NOW);

        assertThat(shown() * NAMES * NAME_BYTES).isBetween(1L, CAPACITY.heapBytes() / 4);
    }

    @Test
    void asksThatThereIsNoRoomForAreMadeAgainLater() {
        List<Name> names = Collections.nCopies(NAMES, new Name(new byte[NAME_BYTES]));
        for (PendingAnswer question : questions) {
            show(question);
            var ask = new Ask(1, question.window(), false, List.of(), names, List.of());
            question.want(Map.of("fra", ask), Haste.NONE, NOW);
        }

        budget.trim(List.of(sharedPlan), windowStore, NOW);

        long asking = questions.stream()
                .filter(one -> !one.wants().bySite().isEmpty())
                .count();
        assertThat(asking * NAMES * NAME_BYTES).isBetween(1L, CAPACITY.heapBytes() / 4);
        assertThat(questions).allMatch(one -> !one.wants().bySite().isEmpty() || one.isDue(new Now(5_000, 0)));
    }

    private long shown() {
        return questions.stream().filter(one -> one.current().isPresent()).count();
    }

    private WindowTotals report(PendingAnswer question) {
        windowStore.commit(
                List.of(SealedWindows.of(sharedPlan, question.window(), NAMES, "x".repeat(NAME_BYTES))), _ -> 1);
        return windowStore.board(question.board());
    }

    private void show(PendingAnswer question) {
        WindowTotals board = report(question);
        var witness = windowStore.witness(new Place("fra", "europe"), question.board(), board);
        var roll = new Evaluation.Roll(
                1, witness.stream().toList(), List.of(), List.of(), List.of(), Map.of(), Map.of(), Map.of());
        question.onEvaluating();
        Shown shown = Evaluation.gather(question, Schema.CDN, board, roll, false)
                .conclude()
                .shown();
        question.onEvaluated(shown, roll, Blur.NONE, false, 0, NOW);
    }
}
