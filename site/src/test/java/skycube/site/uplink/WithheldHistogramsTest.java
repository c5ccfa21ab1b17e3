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
import skycube.cube.Cells;
import skycube.cube.Coarsener;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Schema;
import skycube.cube.Shape;

final class WithheldHistogramsTest {
    private static final Shape SHAPE = new Shape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 2);
    private static final int NAMES = 30_000;

    private record Bucket(int distribution, Name key) {}

    private final Withholding withholding = new Withholding(SHAPE, new Coarsener(Schema.CDN, List.of()));
    /** By group, the counts that it should be withholding. */
    private final Map<Name, Map<Bucket, Long>> oracle = new HashMap<>();

    @Test
    void theBucketsOfAFloodsSmallGroupsAreNotMergedEither() {
        Partial flood = Partial.empty(SHAPE);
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
                Partial loaded = increment(random);
                note(loaded, oracle);
                var other = new Withholding(SHAPE, new Coarsener(Schema.CDN, List.of()));
                other.beginWith(new IndexedPartial(loaded, SHAPE));
                withholding.addAll(other);
            } else if (random.nextBoolean()) {
                add(increment(random), random.nextBoolean());
            } else {
                take(random.ints(500, 0, NAMES), random.nextInt(2, 9));
            }
        }
        take(IntStream.range(0, NAMES), 1);

        assertThat(oracle).isEmpty();
    }

    private void add(Partial increment, boolean isCrowded) {
        note(increment, oracle);
        withholding.add(new Increment(increment, SHAPE), isCrowded);
    }

    private void take(IntStream names, int rowStep) {
        int[] rows = IntStream.range(0, withholding.cells().size())
                .filter(row -> row % rowStep == 0)
                .toArray();
        Partial taken = withholding.take(
                rows, names.mapToObj(name -> new Name(keyOf(name).toArray())).toList());
        var found = new HashMap<Name, Map<Bucket, Long>>();
        note(taken, found);
        for (int row = 0; row < taken.groups().size(); row++) {
            var group = new Name(taken.groups().keys().get(row));
            assertThat(found.remove(group)).isEqualTo(oracle.remove(group));
        }
        assertThat(found).as("buckets without their group").isEmpty();
    }

    private static void note(Partial partial, Map<Name, Map<Bucket, Long>> counts) {
        for (int distribution = 0; distribution < SHAPE.distributions(); distribution++) {
            Cells histogram = partial.histograms().get(distribution);
            for (int row = 0; row < histogram.size(); row++) {
                byte[] key = histogram.keys().get(row);
                counts.computeIfAbsent(new Name(Arrays.copyOf(key, Key.skip(SHAPE.keys(), key))), _ -> new HashMap<>())
                        .merge(new Bucket(distribution, new Name(key)), histogram.get(row, 0), Long::sum);
            }
        }
    }

    /** A tenth of the records are of one name. Most other names come once, and some come again in other increments. */
    private static Partial increment(SplittableRandom random) {
        Partial increment = Partial.empty(SHAPE);
        for (int record = 0; record < 6_000; record++) {
            count(increment, record % 10 == 0 ? 0 : random.nextInt(NAMES), random.nextInt(5));
        }
        return increment;
    }

    private static void count(Partial partial, int name, int bucket) {
        partial.groups().merge(partial.groups().row(keyOf(name)), 0, 1);
        for (int distribution = 0; distribution < SHAPE.distributions(); distribution++) {
            Cells histogram = partial.histograms().get(distribution);
            histogram.merge(histogram.row(keyOf(name).integer(bucket + distribution)), 0, 1);
        }
    }

    private static Key keyOf(int name) {
        return new Key().text("name" + name);
    }
}
