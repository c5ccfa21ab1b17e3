package skycube.app.answers;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.outer.PartAnswerSource;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.sql.Plan;

class QuotaEnforcerTest {
    private static final Plan COUNT = Plan.compile(Schema.CDN, "SELECT count(*) FROM requests");

    private long elapsedMillis;
    private final QuotaEnforcer quotas = new QuotaEnforcer((_, views) -> 100L * views.size(), () -> elapsedMillis);

    @Test
    void aQuestionCountsForItsOwnerUntilAMinuteAfterItsAnswer() {
        for (Quota quota : List.of(new Quota(0, 1, Quota.NO_LIMIT), new Quota(0, Quota.NO_LIMIT, 99))) {
            ask("ada", quota, () -> elapsedMillis += 30_000);
            elapsedMillis += 59_999;
            assertThatThrownBy(() -> ask("ada", quota, () -> {})).hasMessageContaining("quota is");
            ask("bob", quota, () -> elapsedMillis++);
            ask("ada", quota, () -> {});
            elapsedMillis += 60_000;
        }
    }

    @Test
    void aQuestionThatAsksTheSitesTwiceCountsOnce() {
        var quota = new Quota(0, 2, Quota.NO_LIMIT);
        ask("ada", quota, 2, () -> {});
        ask("ada", quota, 2, () -> {});

        assertThatThrownBy(() -> ask("ada", quota, () -> {})).hasMessageContaining("quota is 2 questions");
    }

    @Test
    void anOwnerCannotTakeAllOfAHubsPlaces() {
        assertThatThrownBy(() -> askAtOnce(9)).hasMessageContaining("8 questions under way");
        askAtOnce(8);
    }

    private void askAtOnce(int questions) {
        if (questions > 0) {
            ask("ada", new Quota(0, 100, Quota.NO_LIMIT), () -> askAtOnce(questions - 1));
        }
    }

    private void ask(String owner, Quota quota, Runnable meanwhile) {
        ask(owner, quota, 1, meanwhile);
    }

    private void ask(String owner, Quota quota, int rounds, Runnable meanwhile) {
        var sites = new PartAnswerSource() {
            @Override
            public long newestSealed() {
                return 0;
            }

            @Override
            public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned) {
                meanwhile.run();
                return List.of();
            }
        };
        try {
            PartAnswerSource source =
                    quotas.limiting(sites, new ReaderScope(owner, Optional.empty(), List.of(), quota));
            for (int round = 0; round < rounds; round++) {
                source.answer(List.of(COUNT), new Span(0, 5_000), 0, () -> false);
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
