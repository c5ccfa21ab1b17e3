package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

final class WithheldHistogramsTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 2);
    private static final int NAMES = 30_000;

    private record Bucket(int distribution, GroupKey key) {}

    private final WithheldTotals withholding = new WithheldTotals(SHAPE, new Coarsener(Schema.CDN, List.of()));
    /** By group, the counts that it should be withholding. */
    private final Map<GroupKey, Map<Bucket, Long>> oracle = new HashMap<>();

    @Test
    void theBucketsOfAFloodsSmallGroupsAreNotMergedEither() {
        PartialTotals flood = PartialTotals.empty(SHAPE);
        IntStream.range(0, 10_000).forEach(name -> count(flood, name, 7));
        IntStream.range(0, 100).forEach(_ -> count(flood, 0, 7));

        add(flood, true);

        assertThat(withholding.cells().size()).isEqualTo(1);
        assertThat(withholding.cellsPerGroup()).as("merged cells").isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aGroupComesOutWithAllItsBucketsWhereverItWasKept(int seed) {
        var random = new SplittableRandom(seed);
        for (int step = 0; step < 40; step++) {
            if (step == 10) {
                PartialTotals loaded = increment(random);
                note(loaded, oracle);
                var other = new WithheldTotals(SHAPE, new Coarsener(Schema.CDN, List.of()));
                other.beginWith(new IndexedPartial(loaded, SHAPE));
                withholding.addAll(other, () -> true);
            } else if (random.nextBoolean()) {
                add(increment(random), random.nextBoolean());
            } else {
                take(random.ints(500, 0, NAMES), random.nextInt(2, 9));
            }
        }
        take(IntStream.range(0, NAMES), 1);

        assertThat(oracle).isEmpty();
    }

    private void add(PartialTotals increment, boolean isCrowded) {
        note(increment, oracle);
        withholding.add(new SharedTotalsDelta(increment, SHAPE), isCrowded);
    }

    private void take(IntStream names, int rowStep) {
        int[] rows = IntStream.range(0, withholding.cells().size())
                .filter(row -> row % rowStep == 0)
                .toArray();
        PartialTotals taken = withholding.take(
                rows,
                names.mapToObj(name -> new GroupKey(keyOf(name).toArray())).toList());
        var found = new HashMap<GroupKey, Map<Bucket, Long>>();
        note(taken, found);
        for (int row = 0; row < taken.groups().size(); row++) {
            var group = new GroupKey(taken.groups().keys().get(row));
            assertThat(found.remove(group)).isEqualTo(oracle.remove(group));
        }
        assertThat(found).as("buckets without their group").isEmpty();
    }

    private static void note(PartialTotals partial, Map<GroupKey, Map<Bucket, Long>> counts) {
        for (int distribution = 0; distribution < SHAPE.distributions(); distribution++) {
            KeyedTotals histogram = partial.histograms().get(distribution);
            for (int row = 0; row < histogram.size(); row++) {
                byte[] key = histogram.keys().get(row);
                counts.computeIfAbsent(
                                new GroupKey(Arrays.copyOf(key, GroupKeyBuilder.skip(SHAPE.keys(), key))),
                                _ -> new HashMap<>())
                        .merge(new Bucket(distribution, new GroupKey(key)), histogram.get(row, 0), Long::sum);
            }
        }
    }

    /** A tenth of the records are of one name. Most other names come once, and some come again in other increments. */
    private static PartialTotals increment(SplittableRandom random) {
        PartialTotals increment = PartialTotals.empty(SHAPE);
        for (int record = 0; record < 6_000; record++) {
            count(increment, record % 10 == 0 ? 0 : random.nextInt(NAMES), random.nextInt(5));
        }
        return increment;
    }

    private static void count(PartialTotals partial, int name, int bucket) {
        partial.groups().merge(partial.groups().row(keyOf(name)), 0, 1);
        for (int distribution = 0; distribution < SHAPE.distributions(); distribution++) {
            KeyedTotals histogram = partial.histograms().get(distribution);
            histogram.merge(histogram.row(keyOf(name).integer(bucket + distribution)), 0, 1);
        }
    }

    private static GroupKeyBuilder keyOf(int name) {
        return new GroupKeyBuilder().text("name" + name);
    }
}
