package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.testing.KnownBug;

final class PublishDelayTest {
    private static final long EVALUATED_AT = 100_000;

    @Test
    void aSharpAnswerIsNotHeldAndASlightlyBlurredOneOnlyBriefly() {
        assertThat(millisHeld(Blur.NONE, 5_000)).isZero();
        assertThat(millisHeld(Blur.SLIGHT, 5_000)).isBetween(500L, 1_000L);
    }

    @Test
    void aWideAnswerIsHeldWhileTheOneBeforeItIsFreshEnough() {
        assertThat(5_000 + millisHeld(Blur.WIDE, 5_000)).isEqualTo(13_500);
        assertThat(millisHeld(Blur.WIDE, 13_000)).isLessThanOrEqualTo(1_000);
    }

    @Test
    void noAnswerIsHeldWhileTheOneBeforeItIsAboutToMissTheFifteenSeconds() {
        assertThat(millisHeld(Blur.SLIGHT, 13_200)).isEqualTo(300);
        assertThat(millisHeld(Blur.WIDE, 14_500)).isZero();
    }

    @Test
    @KnownBug("an answer is held for as long as the 15 s allow")
    void noAnswerIsHeldMoreThanTwoSeconds() {
        assertThat(millisHeld(Blur.WIDE, 5_000)).isLessThanOrEqualTo(2_000);
    }

    @Test
    void behindABacklogAWideAnswerIsShownASecondSooner() {
        PublishDelay holding = holding(Blur.WIDE, 5_000);
        holding.onEvaluated(
                Blur.WIDE, true, new LinkConditions(true, false, () -> Now.LONG_AGO), new Now(EVALUATED_AT, 0));

        assertThat(holding.isOver(new Now(EVALUATED_AT + 7_400, 0))).isFalse();
        assertThat(holding.isOver(new Now(EVALUATED_AT + 7_500, 0))).isTrue();
    }

    @Test
    void aWideAnswerIsShownSoonestWhileEverySiteIsBeingHeard() {
        PublishDelay holding = holding(Blur.WIDE, 5_000);
        holding.onEvaluated(
                Blur.WIDE,
                true,
                new LinkConditions(false, false, () -> EVALUATED_AT + 5_000),
                new Now(EVALUATED_AT + 5_200, 0));

        assertThat(holding.isOver(new Now(EVALUATED_AT + 6_400, 0))).isFalse();
        assertThat(holding.isOver(new Now(EVALUATED_AT + 6_500, 0))).isTrue();
    }

    @Test
    void aWideAnswerIsNotShownEarlyOnceALinkHasLackedRoomForItsGroups() {
        PublishDelay holding = holding(Blur.WIDE, 5_000);
        var later = new Now(EVALUATED_AT + 7_000, 0);
        holding.onEvaluated(Blur.WIDE, true, new LinkConditions(true, true, later::elapsed), later);
        holding.onEvaluated(Blur.WIDE, true, new LinkConditions(false, false, later::elapsed), later);

        assertThat(holding.isOver(later)).isFalse();
    }

    @Test
    void aReaderIsNotKeptWaitingForAllThatTime() {
        PublishDelay holding = holding(Blur.WIDE, 1_000);
        var later = new Now(EVALUATED_AT + 2_000, 0);

        assertThat(holding.hasWaited(later)).isTrue();
        assertThat(holding.isOver(later)).isFalse();
    }

    @Test
    void timeRunsOutFromWhenTheNextAnswerIsOverdueUntilAWideOneIsShown() {
        var now = new Now(EVALUATED_AT, 0);

        assertThat(LongStream.of(6_000, 8_000, 12_000, 13_000)
                        .mapToObj(stale -> PublishDelay.isRunningOut(EVALUATED_AT - stale, now)))
                .containsExactly(false, true, true, false);
        assertThat(PublishDelay.isRunningOut(Now.LONG_AGO, now)).isFalse();
    }

    private static long millisHeld(Blur blur, long staleMillis) {
        PublishDelay holding = holding(blur, staleMillis);
        return LongStream.iterate(0, millis -> millis + 100)
                .filter(millis -> holding.isOver(new Now(EVALUATED_AT + millis, 0)))
                .findFirst()
                .orElseThrow();
    }

    private static PublishDelay holding(Blur blur, long staleMillis) {
        var now = new Now(EVALUATED_AT, 0);
        var holding = new PublishDelay(EVALUATED_AT - staleMillis, now);
        holding.onEvaluated(blur, true, LinkConditions.UNKNOWN, now);
        return holding;
    }
}
