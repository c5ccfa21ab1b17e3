package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.testing.Slow;

/** Nothing is sealed for 15 minutes, whose totals are several times what the cube may keep on the heap. */
class HeldSealTest {
    private static final long MEMORY_BYTES = 4 << 20;
    private static final int SLICES = 180;
    private static final Span HOLD = new Span(START, START + SLICES * Span.SLICE_MILLIS);
    private static final Span LAST_MINUTE = new Span(HOLD.end() - 60_000, HOLD.end());
    private static final List<View> VIEWS =
            List.of(Draws.speedBy(Filter.all(), "domain", "path"), Draws.speedBy(Filter.all(), "path"));

    private final Draws draws = new Draws(new SplittableRandom(1));
    private boolean hasDiskRoom = true;
    private final Rig rig = new Rig(Rig.plain()
            .withLimits(MEMORY_BYTES, 2)
            .withSpill(bytes ->
                    Optional.of(MemorySegment.ofArray(new byte[(int) bytes])).filter(_ -> hasDiskRoom)));

    @Test
    void theOpenSlicesSpillSoNeitherANewLeaderNorTheSealReadsTheirRecordsAgain() {
        hold();

        VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
        rig.seal(HOLD.end(), 0);
        VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
        assertThat(rig.scannedSlices()).isZero();
        assertThat(rig.cube.stats().memoryBytes()).isZero();
    }

    @Test
    void aFollowerThatNeverCutsKeepsOnlyThePresentSlicesUncoded() {
        var follower = new Rig(Rig.plain());
        var leader = new Rig(Rig.plain());
        for (Rig node : List.of(follower, leader)) {
            node.cube.keep(Set.copyOf(VIEWS));
            for (long slice = START; slice < HOLD.end(); slice += Span.SLICE_MILLIS) {
                node.add(draws.flood(300, slice));
                node.runTasks();
            }
        }
        leader.cube.cut();
        leader.runTasks();

        assertThat(follower.cube.stats().memoryBytes())
                .isLessThan(leader.cube.stats().memoryBytes() * 5 / 4);
    }

    @Test
    @Slow
    void withoutRoomOnTheDiskTheOldestAreGivenUpAndThePresentStaysAtHand() {
        hasDiskRoom = false;
        hold();

        VIEWS.forEach(view -> rig.assertLoads(view, LAST_MINUTE));
        assertThat(rig.scannedSlices()).isZero();
        VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
        assertThat(rig.scannedSlices()).isPositive();
        rig.seal(HOLD.end(), 0);
        VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
    }

    @Test
    @Slow
    void aRestartedNodeReportsBeforeItHasScannedTheOldSlicesAndScansEachOnceForAllViews() {
        hold();
        restartUntilReady();
        long through = rig.cube.cut().position();
        assertThat(rig.scannedSlices()).isEqualTo(LiveTotalsSnapshot.PRESENT_SLICES);

        var loads = VIEWS.stream().map(view -> rig.cube.load(view, HOLD)).toList();
        rig.add(draws.flood(100, START));

        IntStream.range(0, 2).forEach(i -> rig.assertTotals(rig.await(loads.get(i)), VIEWS.get(i), HOLD, through));
        VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
        assertThat(rig.scannedSlices()).isEqualTo(SLICES);
    }

    @Test
    void aSealAmidThoseScansGivesRightTotalsWithOrWithoutRoom() {
        hold();
        for (int half = 1; half <= 2; half++) {
            hasDiskRoom = half == 1;
            restartUntilReady();
            rig.add(draws.flood(100, rig.sealedBefore));
            rig.seal(START + half * HOLD.length() / 2, 0);

            VIEWS.forEach(view -> rig.assertLoads(view, HOLD));
        }
        assertThat(rig.cube.stats().memoryBytes()).isZero();
    }

    private void hold() {
        rig.cube.keep(Set.copyOf(VIEWS));
        rig.runTasks();
        for (long slice = START; slice < HOLD.end(); slice += Span.SLICE_MILLIS) {
            rig.add(draws.flood(300, slice));
            rig.runTasks();
            rig.cube.cut();
            assertThat(rig.cube.stats().memoryBytes()).isLessThan(MEMORY_BYTES / 2);
        }
    }

    /** Runs only as many tasks as it takes. The first cut after a stop takes in what those have reported. */
    private void restartUntilReady() {
        rig.restart();
        rig.cube.keep(Set.copyOf(VIEWS));
        do {
            rig.tasks.removeFirst().run();
            rig.cube.stopCutting();
        } while (rig.cube.cut().increments().isEmpty());
    }
}
