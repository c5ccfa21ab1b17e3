package skycube.hub.answers.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.MemoryStore;

final class FinalAnswerStoreTest {
    private static final LongBinaryOperator NOT_RENEWED = (_, _) -> 0;
    private static final long PLAN = 7;
    private static final long DAY = 86_400_000;
    private static final Span WINDOW = new Span(0, 60_000);

    @Test
    void aCopiedAnswerOutlastsACrash() {
        var store = new MemoryStore();
        var finals = new FinalAnswerStore(store);

        finals.putPart(PLAN, WINDOW, 1, new byte[] {42});
        finals.putLastingHeading(PLAN, WINDOW, new byte[] {1});
        store.losePower();

        assertThat(finals.has(PLAN, WINDOW)).isTrue();
        assertThat(finals.part(PLAN, WINDOW, 1)).containsExactly(42);
    }

    @Test
    void answersExpireThatWereOldAtTheFirstRunOrWereWrittenAfterTheirHourHadExpired() {
        var store = new MemoryStore();
        var finals = new FinalAnswerStore(store);
        finals.putLastingHeading(PLAN, WINDOW, new byte[] {1});

        new FinalAnswerStore(store).expire(100 * DAY, 30 * DAY, NOT_RENEWED);
        assertThat(store.size()).isZero();

        finals = new FinalAnswerStore(store);
        finals.putLastingHeading(PLAN, WINDOW, new byte[] {1});
        finals.expire(100 * DAY, 30 * DAY, NOT_RENEWED);
        assertThat(store.size()).isZero();
    }

    @Test
    void aHoldKeepsOnePlansAnswersUntilItEndsAlsoAcrossARestart() {
        var store = new MemoryStore();
        var before = new FinalAnswerStore(store);
        for (long plan = 1; plan <= 2; plan++) {
            before.hold(plan, WINDOW, (100 + plan) * DAY);
            before.putLastingHeading(plan, WINDOW, new byte[] {1});
        }
        var finals = new FinalAnswerStore(store);

        finals.expire(100 * DAY, 30 * DAY, NOT_RENEWED);
        assertThat(finals.has(1, WINDOW)).isTrue();
        finals.expire(101 * DAY, 30 * DAY, NOT_RENEWED);
        assertThat(finals.has(1, WINDOW)).isFalse();
        assertThat(finals.has(2, WINDOW)).isTrue();
        finals.expire(102 * DAY, 30 * DAY, NOT_RENEWED);
        assertThat(store.size()).isZero();
    }

    @Test
    void theEndOfAHoldDeletesNothingThatHasNotExpired() {
        var finals = new FinalAnswerStore(new MemoryStore());
        finals.hold(PLAN, WINDOW, DAY);
        finals.putLastingHeading(PLAN, WINDOW, new byte[] {1});

        finals.expire(30 * DAY, 30 * DAY, NOT_RENEWED);

        assertThat(finals.has(PLAN, WINDOW)).isTrue();
    }
}
