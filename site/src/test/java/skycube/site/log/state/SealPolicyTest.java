package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.Now;
import skycube.cube.Span;

/** A leader on a virtual clock, polled every 100 ms, and what it seals while producers and nodes misbehave. */
class SealPolicyTest {
    private static final long START = 1_800_000_000_000L;
    private static final long LATENESS = 2_000;

    private long elapsed;
    private long sealed = START - Span.SLICE_MILLIS;
    private int reachable = 2;
    private SealPolicy policy = new SealPolicy(LATENESS, true, now());

    @Test
    void theSealDoesNotLeapWithAClockThatWasFarBehind() {
        long sealed = 7_200_000;
        var leaping = new SealPolicy(2_000, false, new Now(0, sealed));
        for (long elapsed = 0; elapsed <= 100_000; elapsed += 100) {
            boolean isBehind = elapsed < 70_000;
            var now = new Now(elapsed, sealed + elapsed - (isBehind ? 3_600_000 : 0));
            leaping.onClock(isBehind, now);

            assertThat(leaping.poll(sealed, isBehind ? 1 : 2, now) > sealed)
                    .as("at %d", elapsed)
                    .isEqualTo(elapsed >= 95_000);
        }
    }

    @Test
    void withoutTrafficASliceIsSealedJustAfterTheLateness() {
        runTo(7_200);
        assertThat(sealed).isEqualTo(START);
        runTo(7_300);
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aProducerThatKeepsUpDelaysNothing() {
        runTo(7_300, () -> send("p", elapsed - 100));
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aSilentProducerHoldsTheSealForFifteenSeconds() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(18_800);
        assertThat(sealed).isEqualTo(START);
        runTo(19_100);
        assertThat(sealed).isEqualTo(START + 15_000);
    }

    @Test
    void aNewLeaderSealsNothingForTwentyFiveSeconds() {
        policy = new SealPolicy(LATENESS, false, now());
        runTo(24_900);
        assertThat(sealed).isLessThan(START);
        runTo(25_000);
        assertThat(sealed).isEqualTo(START + 20_000);
    }

    @Test
    void aLeaderThatWasPausedCountsAsNew() {
        runTo(3_000);
        elapsed += 10_000;
        runTo(38_000);
        assertThat(sealed).isEqualTo(START);
    }

    @Test
    void aLeaderThatStalledBrieflyHoldsTheSealForFifteenSeconds() {
        runTo(6_000);
        elapsed += 3_000;
        runTo(24_000);
        assertThat(sealed).isEqualTo(START);
        runTo(24_200);
        assertThat(sealed).isEqualTo(START + 20_000);
    }

    @Test
    void aNodeThatBecomesUnreachableHoldsTheSealForFifteenSeconds() {
        runTo(6_000);
        reachable = 1;
        runTo(21_000);
        assertThat(sealed).isEqualTo(START);
        runTo(21_200);
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aQuietProducerMaySpendTenSecondsOnANodeThatIsLongAwayOrHasJustReturned() {
        reachable = 1;
        Runnable isInTime = () -> assertThat(sealed).isLessThanOrEqualTo(START + elapsed - 10_000 - LATENESS);
        runTo(20_000);
        runTo(63_000, isInTime);
        assertThat(sealed).isEqualTo(START + 50_000);

        reachable = 2;
        runTo(73_000, isInTime);
        runTo(74_000);
        assertThat(sealed).isEqualTo(START + 70_000);
    }

    @Test
    void aProducerMaySpendTenSecondsOnEachOfTwoFollowersThatFailInTurn() {
        runTo(9_900);
        runTo(14_000, () -> away("a"));
        runTo(18_500, () -> reachable = 2);
        runTo(22_500, () -> away("b"));
        runTo(30_000, () -> reachable = 2);
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aProducerThatIsRefusedForAMomentMayThenSpendTenSecondsOnANodeThatIsLongAway() {
        runTo(30_000, () -> away("a"));
        runTo(31_000, () -> {
            away("a");
            reachable = 0;
        });
        runTo(51_000, () -> away("a"));

        assertThat(sealed).isLessThanOrEqualTo(START + 31_000 - LATENESS);
    }

    @Test
    void aProducerThatIsSendingABacklogMaySpendTenSecondsOnAFailedFollower() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(60_000, () -> {
            send("p", elapsed / 10 + 4_000);
            keepReceiptsWaiting();
        });
        runTo(64_000, () -> away("a"));
        runTo(68_500, () -> reachable = 2);
        runTo(72_500, () -> away("b"));
        runTo(80_000, () -> reachable = 2);
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aChainOfNewProducersThatAllLagKeepsNoSliceOpenForThirtySeconds() {
        runTo(4_000, () -> send("first", elapsed));
        runTo(120_000, () -> {
            send("p" + elapsed, elapsed - 16_500);
            assertThat(START + elapsed - (sealed + Span.SLICE_MILLIS)).isLessThan(28_000);
        });
    }

    @Test
    void aNodeThatComesAndGoesDelaysSealsButDoesNotStopThem() {
        runTo(300_000, () -> reachable = 1 + (int) (elapsed / 3_000 % 2));
        assertThat(sealed).isGreaterThanOrEqualTo(START + 275_000);
    }

    @Test
    void theBacklogOfALongOutageStaysPunctualWhileItsProducerGains() {
        runTo(4_000, () -> send("p", elapsed));
        elapsed += 1_800_000;
        policy = new SealPolicy(LATENESS, false, now());
        runTo(elapsed + 20_000);
        long[] due = {4_000};
        runTo(12_000_000, () -> {
            due[0] = Math.min(elapsed, due[0] + 120);
            assertThat(START + due[0] - LATENESS).isGreaterThanOrEqualTo(sealed);
            send("p", due[0]);
        });
        assertThat(sealed).isEqualTo(START + 11_995_000);
    }

    @Test
    void aBacklogStaysPunctualWhileReceiptsAreTooSlowForItsProducerToGain() {
        runTo(4_000, () -> send("p", elapsed));
        elapsed += 10_000;
        policy = new SealPolicy(LATENESS, false, now());
        for (long due = 4_000; due < 60_000; due += 500) {
            assertThat(sealed).as("the seal").isLessThanOrEqualTo(START + due);
            send("p", due);
            runTo(elapsed + 700);
        }
    }

    @Test
    void aProducerThatNeverRecoversFromAFailureHoldsTheSealForFiveMinutes() {
        policy = new SealPolicy(LATENESS, false, now());
        runTo(320_000, () -> send("p", elapsed / 2));
        assertThat(sealed).isEqualTo(START + 155_000);
        runTo(345_000, () -> send("p", elapsed / 2));
        assertThat(sealed).isEqualTo(START + 340_000);
    }

    @Test
    void aProducerThatStaysBehindHoldsTheSealForABoundedTime() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(14_000);
        runTo(27_500, () -> send("p", elapsed - 10_000));
        assertThat(sealed).isEqualTo(START + 15_000);
        runTo(62_300, () -> send("p", elapsed - 10_000));
        assertThat(sealed).isEqualTo(START + 60_000);
    }

    @Test
    void aProducerThatWaitsForItsReceiptHoldsTheSealMeanwhile() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(44_000, this::keepReceiptsWaiting);
        runTo(58_800);
        assertThat(sealed).isEqualTo(START);
        runTo(59_100);
        assertThat(sealed).isEqualTo(START + 55_000);
    }

    @Test
    void aProducerThatSlowReceiptsPutEverFurtherBehindHoldsTheSeal() {
        runTo(60_000, () -> {
            send("p", elapsed / 2);
            keepReceiptsWaiting();
        });
        assertThat(sealed).isEqualTo(START + 25_000);
    }

    @Test
    void itKeepsItsHoldForAsLongAsItThenGainsOnTheClock() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(64_000, () -> {
            send("p", 4_000);
            keepReceiptsWaiting();
        });
        runTo(94_000, () -> send("p", 4_000 + 2 * (elapsed - 64_000)));
        assertThat(sealed).isLessThanOrEqualTo(START + 64_000);
    }

    @Test
    void aStrangerWhoseFirstBatchWasKeptWaitingHoldsTheSealToo() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(44_000, this::keepReceiptsWaiting);
        send("stranger", 10_000);
        runTo(54_000, () -> send("p", elapsed));
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void aProducerThatSlowReceiptsPutMinutesBehindStillHoldsTheSeal() {
        runTo(600_000, () -> {
            send("p", elapsed / 2);
            keepReceiptsWaiting();
        });
        assertThat(sealed).isEqualTo(START + 295_000);
    }

    @Test
    void nothingIsSealedPastABatchThatIsCommittedButNotYetApplied() {
        runTo(4_000, () -> policy.onApplied(7, 7, now()));
        runTo(60_000, () -> policy.onApplied(7, 8, now()));
        assertThat(sealed).isEqualTo(START);
        runTo(60_100, () -> policy.onApplied(8, 8, now()));
        assertThat(sealed).isEqualTo(START + 55_000);
    }

    @Test
    void aNewLeaderWaitsForABacklogThatItTakesLongToApply() {
        elapsed = 200_000;
        policy = new SealPolicy(LATENESS, false, now());
        runTo(205_000, () -> policy.onApplied(7, 7, now()));
        runTo(260_000, () -> policy.onApplied(7, 8, now()));
        send("p", 10_000);
        runTo(270_000, () -> policy.onApplied(8, 8, now()));
        assertThat(sealed).isEqualTo(START + 5_000);
    }

    @Test
    void slowReceiptsExcuseNeitherAStoppedNorAStuckProducerForEver() {
        runTo(4_000, () -> send("stopped", elapsed));
        runTo(150_000, () -> {
            send("stuck", 4_000);
            keepReceiptsWaiting();
        });
        assertThat(sealed).isEqualTo(START + 145_000);
    }

    @Test
    void everNewNamesCannotHoldTheSealForEver() {
        runTo(120_000, () -> send("p" + elapsed, sealed - START));
        assertThat(sealed).isGreaterThanOrEqualTo(START + 80_000);
    }

    @Test
    void aFewRecordsFromTheFutureDoNotPassForProgress() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(14_000);
        long[] times = new long[100];
        Arrays.fill(times, START + 4_100);
        times[0] = START + 300_000;
        policy.onBatch("p", new Batch(times.length, times, List.of()), now());
        runTo(15_000);
        assertThat(sealed).isEqualTo(START);
    }

    @Test
    void neitherManyStraysNorAStrayBatchPassForProgress() {
        runTo(4_000, () -> send("p", elapsed));
        runTo(14_000);
        long[] times = new long[100];
        Arrays.setAll(times, i -> START + (i < 40 ? 300_000 : 4_100));
        policy.onBatch("p", new Batch(times.length, times, List.of()), now());
        send("p", 300_000);
        runTo(15_000);
        assertThat(sealed).isEqualTo(START);
    }

    @Test
    void aSteadyLagWithinTheLatenessDelaysNothing() {
        policy.setLateness(60_000);
        sealed = START - 60_000;
        runTo(120_300, () -> send("p", elapsed - 50_000));
        assertThat(sealed).isEqualTo(START + 60_000);
    }

    @Test
    void aBacklogWithinTheLatenessIsNotTakenForASteadyLag() {
        policy.setLateness(60_000);
        sealed = START - 120_000;
        runTo(40_000, () -> send("p", elapsed * 3 / 2 - 50_000));
        assertThat(sealed).isEqualTo(START - 50_000);
    }

    private void away(String follower) {
        reachable = 1;
        policy.onFollowerAway(follower, now());
    }

    private void keepReceiptsWaiting() {
        policy.onReceiptsWaiting(100, now());
    }

    private void send(String producer, long time) {
        policy.onBatch(producer, new Batch(1, new long[] {START + time}, List.of()), now());
    }

    private void runTo(long end) {
        runTo(end, () -> {});
    }

    private void runTo(long end, Runnable eachTick) {
        while (elapsed < end) {
            elapsed += 100;
            eachTick.run();
            sealed = policy.poll(sealed, reachable, now());
        }
    }

    private Now now() {
        return new Now(elapsed, START + elapsed);
    }
}
