package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.SliceAccumulator;
import skycube.testing.Slow;

/** Whatever the traffic and whoever fails to listen, the cube holds no more than it was given, and stays right. */
class MemoryTest {
    private static final long MEMORY_BYTES = 4 << 20;
    private static final View EVERY_KEY = Draws.speedBy(Filter.all(), "domain", "path");

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Rig rig = new Rig(Rig.plain().withLimits(MEMORY_BYTES, 2));

    MemoryTest() {
        rig.cube.keep(Set.of(EVERY_KEY));
        rig.runTasks();
    }

    @Test
    void halfAnHourWithoutCutsLeavesNothingInMemory() {
        rig.cube.cut();
        rig.cube.stopCutting();
        rig.fillSlices(360, draws);

        assertThat(rig.cube.stats().memoryBytes()).isZero();
        rig.assertLoads(EVERY_KEY, new Span(START, START + 1_800_000));
    }

    @Test
    @Slow
    void aFloodOfKeysOverTenMinutesOfFutureStaysWithinTheBound() {
        for (int batch = 0; batch < 120; batch++) {
            rig.add(draws.flood(1_000, START + batch % 40 * 15_000));
            rig.runTasks();
            assertThat(rig.cube.stats().memoryBytes()).isLessThan(MEMORY_BYTES);
        }
        var tenMinutes = new Span(START, START + 600_000);
        rig.assertLoads(EVERY_KEY, tenMinutes);
        assertThat(rig.scannedSlices()).as("slices that were given up").isPositive();
        rig.seal(tenMinutes.end(), 0);
        rig.assertLoads(EVERY_KEY, tenMinutes);
    }

    @Test
    void oneBatchUnderManyViewsIsHandedOverBeforeAllOfThemHaveTotalledIt() {
        assertHandedOverInParts(filters(40)
                .map(filter -> Draws.speedBy(filter, "domain", "path"))
                .toList());
    }

    @Test
    @Slow
    void oneBatchIsHandedOverEarlyUnderViewsThatDifferOnlyInTheirMeasures() {
        View plain = Draws.speedBy(Filter.all(), "domain", "path");
        assertHandedOverInParts(filters(80)
                .map(filter -> new View.Distribution(Draws.column("latency_us"), filter))
                .map(speeds -> new View(plain.filter(), plain.keys(), plain.measures(), List.of(speeds)))
                .toList());
    }

    private static Stream<Filter> filters(int count) {
        return IntStream.range(0, count).mapToObj(most -> new Filter.Between(Draws.column("status"), 0, 500 + most));
    }

    private void assertHandedOverInParts(List<View> views) {
        var scanner = new RecordScanner(() -> rig.records, Rig.plain().withLimits(MEMORY_BYTES, 2), Runnable::run);
        var slice = new Span(START, START + 5_000);
        rig.cube.keep(Set.copyOf(views));
        rig.runTasks();
        rig.add(draws.flood(1_000, START));

        scanner.tallies(
                new RecordScanner.Scan(slice, rig.position),
                views.stream()
                        .map(view -> SiteSpecializedView.of(view, Oracle.PLACE))
                        .toList(),
                tallies -> assertThat(Stream.of(tallies.byView())
                                .filter(Objects::nonNull)
                                .mapToLong(SliceAccumulator::memoryBytes)
                                .sum())
                        .isLessThan(MEMORY_BYTES / 2));

        rig.assertLoads(views.getFirst(), slice);
        rig.seal(slice.end(), 0);
        views.forEach(view -> rig.assertLoads(view, slice));
    }

    @Test
    void incrementsBeyondTheirShareOfTheHeapStillReachTheNextCut() {
        rig.cube.cut();
        IntStream.range(0, 10).forEach(_ -> rig.add(draws.flood(1_000, START)));
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).hasEntrySatisfying(EVERY_KEY.id(), bySlice -> {
            var groups = bySlice.get(START).groups();
            assertThat(IntStream.range(0, groups.size())
                            .mapToLong(row -> groups.get(row, 0))
                            .sum())
                    .isEqualTo(10_000);
        });
    }

    @Test
    void incrementsThatNobodyFetchesAreDroppedAndTheCutSaysSo() {
        rig.cube.cut();
        IntStream.range(0, 30).forEach(_ -> rig.add(draws.flood(1_000, START)));
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).isEmpty();
        assertThat(rig.cube.cut().increments()).containsOnlyKeys(EVERY_KEY.id());
    }

    @Test
    void aSmallViewKeepsItsIncrementsWhenALargeOneLosesThem() {
        View byStatus = Draws.speedBy(Filter.all(), "status");
        rig.cube.keep(Set.of(EVERY_KEY, byStatus));
        rig.runTasks();
        rig.cube.cut();
        IntStream.range(0, 30).forEach(_ -> rig.add(draws.flood(1_000, START)));
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).containsOnlyKeys(byStatus.id());
    }

    @Test
    void aLogThatOutrunsTheCubeHasToHelp() {
        for (int batch = 0; batch < 50; batch++) {
            rig.add(draws.flood(1_000, START));
            assertThat(rig.cube.stats().queuedBytes()).isLessThanOrEqualTo(MEMORY_BYTES / 8);
        }
    }
}
