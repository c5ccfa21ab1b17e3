package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.ScanPeer;

/** A leader and a follower each have their own copy of a log of 40 slices. */
class FollowerScansTest {
    private static final int SLICES = 40;
    private static final Span SPAN = new Span(START, START + SLICES * Span.SLICE_MILLIS);
    private static final View BY_STATUS = Draws.speedBy(Filter.all(), "status").withNullCounts();

    private final Rig leader = rigWith(SLICES);
    private final Rig follower = rigWith(SLICES);
    private final SplittableRandom random = new SplittableRandom(2);

    @Test
    void anyViewHasTheSameTotalsWhenAFollowerScansMostOfIt() {
        leader.cube.shareScansWith(() -> List.of(serverOf(follower)));
        var draws = new Draws(random);

        for (int view = 0; view < 100; view++) {
            assertLooks(draws.view());
        }

        assertThat(follower.scannedSlices()).isGreaterThan(leader.scannedSlices());
    }

    @Test
    void eachSliceCountsOnceWhateverBecomesOfTheReplies() {
        var delayed = new ArrayList<Runnable>();
        ScanPeer unreliable = request -> {
            while (!delayed.isEmpty() && random.nextBoolean()) {
                delayed.remove(random.nextInt(delayed.size())).run();
            }
            return switch (random.nextInt(20)) {
                case 0 -> CompletableFuture.failedFuture(new IOException("it was killed"));
                case 1 -> new CompletableFuture<>();
                default ->
                    CompletableFuture.supplyAsync(
                            () -> follower.cube.scanServer().reply(request), delayed::add);
            };
        };
        leader.cube.shareScansWith(() -> List.of(unreliable, unreliable::scan));

        for (int run = 0; run < 100; run++) {
            assertLooks(BY_STATUS);
        }
    }

    @Test
    void aPausedFollowerIsNotWaitedFor() {
        leader.cube.shareScansWith(() -> List.of(_ -> new CompletableFuture<>()));

        assertLooks(BY_STATUS);

        assertThat(leader.scannedSlices()).isEqualTo(SLICES);
    }

    @Test
    void aFollowerThatLacksASealOrHasAnotherScansNothingOfThatSlice() {
        Rig behind = rigWith(10);
        Rig forked = new Rig(Rig.plain());
        forked.add(new Draws(random).batch(5, () -> START));
        forked.fillSlices(SLICES, new Draws(random));
        leader.cube.shareScansWith(() -> List.of(serverOf(behind), serverOf(forked)));

        assertLooks(BY_STATUS);

        assertThat(behind.scannedSlices()).isBetween(1L, 10L);
        assertThat(forked.scannedSlices()).isZero();
    }

    @Test
    void recordsThatHaveExpiredAtAFollowerAreNotTakenForNone() {
        follower.seal(SPAN.end() + 60_000, START + 120_000);
        leader.cube.shareScansWith(() -> List.of(serverOf(follower)));

        assertLooks(BY_STATUS);
    }

    @Test
    void aSliceThatNoNodeCanReadFailsTheScan() {
        leader.cube.shareScansWith(() -> List.of(request -> {
            List.of(leader, follower).forEach(rig -> rig.sealUnheard(rig.sealedBefore + 5_000, START + 120_000));
            return serverOf(follower).scan(request);
        }));

        assertThatThrownBy(() -> assertLooks(BY_STATUS)).hasCauseInstanceOf(ExpiredException.class);
    }

    @Test
    void aHubsQuestionLeavesPanesOfWhatTheFollowerHasScanned() {
        leader.cube.shareScansWith(() -> List.of(serverOf(follower)));
        leader.cube.keepFor(
                List.of(new ViewDemand(BY_STATUS, WindowSeries.once(SPAN), 1_000, true, 0, true).asOneTime()));

        leader.assertLoads(BY_STATUS, SPAN);
        leader.assertLoads(BY_STATUS, SPAN);

        assertThat(follower.scannedSlices()).isGreaterThan(SLICES / 2);
        assertThat(leader.scannedSlices() + follower.scannedSlices()).isEqualTo(SLICES);
    }

    @Test
    void aPercentileIsNarrowedWithoutASecondScan() {
        View view = Draws.speedBy(Filter.all());
        var range = new DistributionValueRange(0, new GroupKey(new byte[0]), 8_000, 8_200);
        SpanSnapshotReader look = leader.cube.look(view, SPAN);
        leader.await(look.load());

        assertThat(leader.await(look.split(List.of(range))))
                .containsExactly(Oracle.split(view, leader.oracle.records(SPAN, 0, leader.position), range));
        assertThat(leader.scannedSlices()).isEqualTo(SLICES);
    }

    private void assertLooks(View view) {
        leader.assertTotals(leader.await(leader.cube.look(view, SPAN).load()), view, SPAN, leader.position);
    }

    private static ScanPeer serverOf(Rig rig) {
        return request ->
                CompletableFuture.supplyAsync(() -> rig.cube.scanServer().reply(request), Runnable::run);
    }

    private static Rig rigWith(int slices) {
        var rig = new Rig(Rig.plain());
        rig.fillSlices(slices, new Draws(new SplittableRandom(1)));
        return rig;
    }
}
