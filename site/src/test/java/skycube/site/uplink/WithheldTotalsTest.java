package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Coarsener;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.ViewShape;
import skycube.testing.Slow;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

final class WithheldTotalsTest {
    private static final ViewShape SHAPE =
            new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.SUM, Fold.MIN, Fold.MAX), 0);
    private static final int NAMES = 30_000;

    private final WithheldTotals withholding = new WithheldTotals(SHAPE, new Coarsener(Schema.CDN, List.of()));
    /** What it should be withholding. */
    private final KeyedTotals oracle = new KeyedTotals(SHAPE.folds());

    @Test
    void itMergesOnlyTheLargeGroupsOfAFlood() {
        withholding.add(new SharedTotalsDelta(increment(new SplittableRandom(1)), SHAPE), true);

        assertThat(withholding.cells().size()).isLessThan(withholding.groups() / 4);
        assertThat(withholding.cells().keys().find(nameOf(0).bytes())).isNotNegative();
    }

    @Test
    void aLongNameIsDearOnlyUntilItHasCrossed() {
        withholding.add(new SharedTotalsDelta(increment(new SplittableRandom(1)), SHAPE), false);
        var name = new GroupKey(new GroupKeyBuilder().text("x".repeat(600)).toArray());
        assertThat(withholding.cellsOf(name)).isGreaterThan(40);

        withholding.take(new int[0], List.of(name));

        assertThat(withholding.cellsOf(name)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Slow
    void groupsComeOutWholeAndBoundsHoldWhereverTheyAreKept(int seed) {
        var random = new SplittableRandom(seed);
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(3)) {
                case 0 -> add(increment(random), random);
                case 1 -> takeSome(random);
                default -> takeAbove(random);
            }
            assertBoundsHold(random.nextBoolean());
        }
        withholding.summarize();
        assertBoundsHold(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Slow
    void groupsComeOutWholeThoughTheTimeToMergeThemRunsOutAtAnyMoment(int seed) {
        var random = new SplittableRandom(seed);
        int mostDeferred = 0;
        for (int step = 0; step < 80; step++) {
            int[] checksLeft = {random.nextInt(5)};
            BooleanSupplier hasTime = () -> checksLeft[0]-- > 0;
            switch (random.nextInt(4)) {
                case 0 -> takeSome(random);
                case 1 -> withholding.mergeDeferred(random.nextBoolean(), hasTime);
                default -> {
                    PartialTotals more = increment(random);
                    withholding.add(new SharedTotalsDelta(more, SHAPE), random.nextBoolean(), hasTime);
                    oracle.addAll(more.groups());
                }
            }
            mostDeferred = Math.max(mostDeferred, withholding.deferredGroups());
            assertBoundsHold(random.nextBoolean());
        }
        assertThat(mostDeferred).isPositive();

        withholding.mergeDeferred(true, () -> true);
        takeAbove(random);
        withholding.releaseAll();
        take(withholding.cells().allRows().stream().toArray(), List.of());

        assertThat(withholding.groups()).isZero();
        assertBoundsHold(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupsThatAreTakenOverFromOtherTotalsComeOutWhole(boolean hasTime) {
        var random = new SplittableRandom(1);
        var other = new WithheldTotals(SHAPE, new Coarsener(Schema.CDN, List.of()));
        for (boolean isMerged : List.of(true, true, false)) {
            add(increment(random), random);
            PartialTotals more = increment(random);
            other.add(new SharedTotalsDelta(more, SHAPE), true, () -> isMerged);
            oracle.addAll(more.groups());
        }

        withholding.addAll(other, () -> hasTime);

        assertBoundsHold(false);
        takeSome(random);
        assertBoundsHold(false);
    }

    @Test
    void theCapOnAFloodsNamesStaysAtOneRecordHoweverManyIncrementsBringThem() {
        for (int refresh = 0; refresh < 130; refresh++) {
            PartialTotals flood = PartialTotals.empty(SHAPE);
            for (int name = 0; name < 600; name++) {
                flood.groups().set(flood.groups().row(new GroupKeyBuilder().text(refresh + "." + name)), 0, 1);
            }
            withholding.add(new SharedTotalsDelta(flood, SHAPE), true);
        }

        assertThat(withholding.cells().size()).isZero();
        assertThat(withholding.bounds(false, false).caps()[0]).isEqualTo(1);
        assertThat(withholding.bounds(false, false).totals()[0]).isEqualTo(130 * 600);
    }

    @Test
    void coldGroupsHaveTheSameRelativeCapsAsMergedOnes() {
        var merged = new WithheldTotals(SHAPE, new Coarsener(Schema.CDN, List.of()));
        var threshold = new SendThreshold(1, 0, 0, new ProportionalLimit(0, 40, 2));
        var random = new SplittableRandom(1);
        for (int refresh = 0; refresh < 5; refresh++) {
            PartialTotals more = increment(random);
            merged.add(new SharedTotalsDelta(more, SHAPE), false);
            withholding.add(new SharedTotalsDelta(more, SHAPE), true);

            assertThat(relativeCapsAfter(threshold, withholding))
                    .isNotEmpty()
                    .isEqualTo(relativeCapsAfter(threshold, merged));
            assertThat(withholding.groups()).isEqualTo(merged.groups());
        }
        assertThat(withholding.cold().size()).isPositive();
    }

    private static List<RelativeCap> relativeCapsAfter(SendThreshold threshold, WithheldTotals held) {
        BitSet rows = new GroupSelector(held, SHAPE.identities(), false)
                .passing(threshold, () -> held.cells().allRows());
        held.take(rows.stream().toArray(), List.of());
        return held.withRelativeCaps(held.bounds(false, false), List.of(threshold))
                .relativeCaps();
    }

    /** A threshold must leave no greater total behind, and a cap that says so. */
    private void takeAbove(SplittableRandom random) {
        int measure = List.of(0, 1, 3).get(random.nextInt(3));
        var threshold = new SendThreshold(measure, measure == 0 ? random.nextInt(1, 4) : random.nextInt(90, 2_000), 0);
        var selector = new GroupSelector(withholding, SHAPE.identities(), false);
        take(
                selector.passing(threshold, () -> withholding.cells().allRows()).stream()
                        .toArray(),
                List.of());
        if (withholding.bounds(false, false) instanceof Withheld bounds) {
            assertThat(bounds.caps()[measure]).isLessThanOrEqualTo(threshold.floor());
        }
    }

    private void add(PartialTotals increment, SplittableRandom random) {
        withholding.add(new SharedTotalsDelta(increment, SHAPE), random.nextBoolean());
        oracle.addAll(increment.groups());
    }

    private void takeSome(SplittableRandom random) {
        int[] rows = IntStream.range(0, withholding.cells().size())
                .filter(_ -> random.nextInt(4) == 0)
                .toArray();
        take(
                rows,
                random.ints(500, 0, NAMES).mapToObj(WithheldTotalsTest::nameOf).toList());
    }

    private void take(int[] rows, List<GroupKey> names) {
        KeyedTotals taken = withholding.take(rows, names).groups();
        for (int row = 0; row < taken.size(); row++) {
            int expected = oracle.row(taken.keys(), row);
            assertThat(totalsOf(taken, row)).isEqualTo(totalsOf(oracle, expected));
            oracle.clear(expected);
        }
    }

    private void assertBoundsHold(boolean mayBeLoose) {
        long[] totals = IntStream.range(0, SHAPE.width())
                .mapToLong(measure -> IntStream.range(0, oracle.size())
                        .mapToLong(row -> oracle.get(row, measure))
                        .reduce(oracle.fold(measure).identity(), oracle.fold(measure)::merge))
                .toArray();
        Withheld bounds = withholding.bounds(false, mayBeLoose);
        assertThat(bounds == null).isEqualTo(totals[0] == 0);
        for (int measure = 0; totals[0] > 0 && measure < SHAPE.width(); measure++) {
            Fold fold = SHAPE.folds().get(measure);
            long cap = requireNonNull(bounds).caps()[measure];
            long furthest = cap;
            for (int row = 0; row < oracle.size(); row++) {
                furthest = fold.furthest(furthest, oracle.get(row, measure));
            }
            assertThat(cap).isEqualTo(furthest);
            assertThat(bounds.totals()[measure])
                    .isEqualTo(
                            fold.isAdditive()
                                    ? totals[measure]
                                    : fold.merge(bounds.totals()[measure], totals[measure]));
        }
    }

    private static long[] totalsOf(KeyedTotals cells, int row) {
        return IntStream.range(0, cells.width())
                .mapToLong(measure -> cells.get(row, measure))
                .toArray();
    }

    /** A tenth of the records are of one name. Most other names come once, and some come again in other increments. */
    private static PartialTotals increment(SplittableRandom random) {
        PartialTotals increment = PartialTotals.empty(SHAPE);
        KeyedTotals cells = increment.groups();
        for (int record = 0; record < 6_000; record++) {
            byte[] name = nameOf(record % 10 == 0 ? 0 : random.nextInt(NAMES)).bytes();
            int row = cells.row(name, 0, name.length);
            long value = random.nextInt(50) == 0 ? random.nextInt(100_000) : random.nextInt(100);
            IntStream.range(0, SHAPE.width()).forEach(measure -> cells.merge(row, measure, measure == 0 ? 1 : value));
        }
        return increment;
    }

    private static GroupKey nameOf(int number) {
        return new GroupKey(new GroupKeyBuilder().text("name" + number).toArray());
    }
}
